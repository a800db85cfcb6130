package inbox

import (
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// entryReader reads confirmed entries for the application, and rewinds the stream of one that is corrupt.
type entryReader struct {
	log        *store.Log
	subscriber *subscriber
	resolver   *resolver
	failures   readFailures
}

func (r *entryReader) readNextEntry(s *stream) (_ Entry, isIntact bool) {
	if s.deleted.After(s.position) {
		return s.newGapNotice(1, s.deleted, GapDeleted, ""), true
	}
	index := countThrough(s.backlog, s.position)
	next := s.backlog[index]
	next.isRead = true
	switch {
	case next.cached != nil:
		cached := r.subscriber.takeCachedMessage(next)
		return Entry{Header: &cached.header, Payload: cached.payload, cached: cached}, true
	case next.gap == nil:
		offer, err := r.readMessage(s, index)
		return Entry{Header: offer.Header, Payload: offer.Payload}, err == nil
	case next.gap.Reason == wire.GapExpired && next.gap.Detail == committedDetail:
		return s.newGapNotice(next.gap.First, next.serial, GapDeleted, ""), true
	case next.gap.Reason == wire.GapExpired:
		return s.newGapNotice(next.gap.First, next.serial, GapExpired, ""), true
	default:
		return s.newGapNotice(next.gap.First, next.serial, GapVersion, next.gap.Detail), true
	}
}

// readMessage reads the record of the message at index of the backlog.
func (r *entryReader) readMessage(s *stream, index int) (offer wire.Offer, err error) {
	body, err := r.log.Read(s.backlog[index].record, nil)
	if err == nil {
		offer, err = parseMessage(body)
	}
	if err != nil {
		r.handleReadError(s, index, err)
	} else if offer.Encoding == wire.Absent {
		offer.Payload = nil
	}
	return offer, err
}

func (r *entryReader) copyPayload(s *stream, index int, offset int64, buffer []byte) (int, error) {
	blob := s.backlog[index].blob
	if blob == nil {
		offer, err := r.readMessage(s, index)
		return copy(buffer, offer.Payload[min(offset, int64(len(offer.Payload))):]), err
	}
	count := blob.CopyTo(buffer, uint32(min(offset, int64(blob.Size()))))
	if !blob.IsComplete() {
		cause := store.ErrCorrupt
		if len(blob.ListUnreadableRecords()) > 0 {
			cause = store.ErrUnreadable
		}
		r.handleReadError(s, index, cause)
		return 0, store.ErrCorrupt
	}
	return count, nil
}
