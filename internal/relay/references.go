package relay

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

const (
	// maxCountedRecordCount bounds the time for which one CountReferences occupies the core, to under a millisecond.
	maxCountedRecordCount = 256
	// CountingTimeout is how long a relay keeps unreferenced payloads for a feed that makes no progress. It can pull them again.
	CountingTimeout = time.Minute
)

// positionRange is inclusive.
type positionRange struct{ first, last feed.Position }

// references says for which of the retained messages of a feed the server holds a reference to the payload.
// A missing payload takes memory, and a start finds the stored ones only gradually, so a long backlog gets them later.
type references struct {
	// uncounted has the positions without a reference, in order, except those in earlyCounted.
	uncounted    []positionRange
	earlyCounted map[feed.Position]bool
	// isLastRangeOpen means that no message after the last of uncounted has a reference.
	isLastRangeOpen bool
	// countedAt is the time of the last progress, or of the load.
	countedAt monotonic.Time
}

func (r *references) holdsPayload(position feed.Position) bool {
	index := sort.Search(len(r.uncounted), func(i int) bool { return r.uncounted[i].last >= position })
	return index == len(r.uncounted) || r.uncounted[index].first > position || r.earlyCounted[position]
}

// dropReference reports whether the message at position, whose retention has ended, had a reference.
func (r *references) dropReference(position feed.Position) bool {
	isHeld := r.holdsPayload(position)
	delete(r.earlyCounted, position)
	return isHeld
}

// retainPayload accounts for the last retained message. It returns nil if it postpones the reference, which it may unless isUrgent.
func (s *Server) retainPayload(feedOrigin *origin, record *feed.Record, isUrgent bool) *payload.Blob {
	feedOrigin.retainedCount, feedOrigin.locationBytes = feedOrigin.retainedCount+1, feedOrigin.locationBytes+estimateLocationBytes(record.Header)
	r := &feedOrigin.references
	switch {
	case isUrgent || len(r.uncounted) == 0 && s.config.Payloads.CanRetainBacklog():
		r.isLastRangeOpen = false
		return s.config.Payloads.Store().Retain(record.Header.Digest, record.Header.Size)
	case r.isLastRangeOpen && len(r.uncounted) > 0:
		r.uncounted[len(r.uncounted)-1].last = record.Position
	default:
		r.uncounted, r.isLastRangeOpen = append(r.uncounted, positionRange{record.Position, record.Position}), true
	}
	return nil
}

// findPayload returns the payload of the retained message at position, with a reference.
func (s *Server) findPayload(feedOrigin *origin, position feed.Position, header *feed.Header) *payload.Blob {
	payloads := s.config.Payloads.Store()
	if !feedOrigin.holdsPayload(position) {
		feedOrigin.earlyCounted[position] = true
	} else if blob := payloads.Find(header.Digest); blob != nil {
		return blob
	}
	// If the store cannot read where the payload is, it is pulled again, and the earlier reference lasts until a restart.
	return payloads.Retain(header.Digest, header.Size)
}

// CountReferences retains and prefetches the payloads of some postponed messages. It returns now while it can continue.
func (s *Server) CountReferences(now monotonic.Time) monotonic.Time {
	var next *origin
	for _, loaded := range s.origins {
		if len(loaded.uncounted) > 0 && loaded.feed.Err() == nil && (next == nil || loaded.key.Origin < next.key.Origin) {
			next = loaded
		}
	}
	if next == nil || !s.config.Payloads.CanRetainBacklog() {
		return monotonic.Never
	}
	next.countedAt = now
	for count := 0; count < maxCountedRecordCount && len(next.uncounted) > 0 && next.feed.Err() == nil; {
		remaining := &next.uncounted[0]
		records := next.feed.GetRecordsAfter(remaining.first - 1)
		for _, record := range records[:min(len(records), maxCountedRecordCount)] {
			if record.Position <= remaining.last {
				s.countReference(next, record)
			}
			remaining.first, count = record.Position+1, count+1
		}
		if remaining.first > remaining.last || len(records) == 0 && next.feed.Err() == nil {
			next.uncounted = next.uncounted[1:]
		}
	}
	return now
}

func (s *Server) countReference(feedOrigin *origin, record *feed.Record) {
	if feedOrigin.earlyCounted[record.Position] {
		delete(feedOrigin.earlyCounted, record.Position)
	} else if record.Kind == feed.Publish && s.streams[record.Header.Sender] != nil {
		if indexed := s.streams[record.Header.Sender].findEntry(record.Header.GetSerial()); indexed != nil && !indexed.isExpired {
			s.prefetchPayload(s.config.Payloads.Store().Retain(record.Header.Digest, record.Header.Size), feedOrigin)
		}
	}
}

// IsCountingReferences reports whether a stored payload may lack the reference of a message of a loaded feed.
func (s *Server) IsCountingReferences(now monotonic.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.origins)), func(loaded *origin) bool {
		return len(loaded.uncounted) > 0 && (now.Sub(loaded.countedAt) < CountingTimeout || s.config.Payloads.CanRetainBacklog())
	})
}
