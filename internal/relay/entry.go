package relay

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

const (
	// maxSharedCount bounds the details that the old entries of one origin can share at a time.
	maxSharedCount = 1024
	// maxCurrentAtError is by how much sharing may lower the currentAt of an entry.
	maxCurrentAtError = 10 * time.Second
)

// entry is one message in the index. The zero value is none. An old entry shares its details, and so takes 32 bytes.
type entry struct {
	serial message.Serial
	// position is that of the Publish record.
	position feed.Position
	*details
}

type details struct {
	*feed.Audience
	priority  message.Priority
	isExpired bool
	// currentAt is a time at which the server was current without this message, or 0 if that is unknown.
	currentAt monotonic.Time

	// The next three fields are set only while the message is recent. Its details then belong to it alone, and change in place.
	header *feed.Header
	// blob is also nil while the reference is postponed.
	blob *payload.Blob
	// arrivedAt is also 0 for a message that was old when it reached this relay.
	arrivedAt monotonic.Time
	// expired is the result of getExpired, or nil.
	expired *details
}

func (e entry) exists() bool { return e.details != nil }

// isAssumed reports whether e stands for an entry of an unreadable page.
func (e entry) isAssumed() bool { return e.position == 0 }

// getExpired returns the details that an old entry has after its expiry.
func (d *details) getExpired() *details {
	if d.expired == nil {
		d.expired = &details{Audience: d.Audience, priority: d.priority, currentAt: d.currentAt, isExpired: true}
	}
	return d.expired
}

type sharedKey struct {
	audience *feed.Audience
	priority message.Priority
}

// shareDetails returns the details of an old, retained message.
func (o *origin) shareDetails(key sharedKey, currentAt monotonic.Time) *details {
	shared := o.shared[key]
	if shared == nil || shared.currentAt > currentAt || currentAt.Sub(shared.currentAt) > maxCurrentAtError {
		if len(o.shared) == maxSharedCount {
			clear(o.shared)
		}
		shared = &details{Audience: key.audience, priority: key.priority, currentAt: currentAt}
		o.shared[key] = shared
	}
	return shared
}

// compactEntries drops the headers that the feed has moved to a page, unless their messages are still live.
func (s *Server) compactEntries(now monotonic.Time, feedOrigin *origin) {
	for feedOrigin.recent.Len() > 0 {
		oldest := feedOrigin.recent.Items()[0]
		if !feedOrigin.feed.IsOld(oldest.position) || !oldest.isBacklog(now) {
			return
		}
		feedOrigin.recent.Drop(1)
		shared, source := feedOrigin.shareDetails(sharedKey{oldest.Audience, oldest.priority}, oldest.currentAt), s.streams[oldest.header.Sender]
		if oldest.isExpired {
			shared = shared.getExpired()
		}
		source.setDetails(oldest.serial, shared)
		source.sealOldEntries()
		oldest.header, oldest.blob = nil, nil
	}
}

// refreshEntry returns the present form of a copy of an entry. A purged message has expired.
func (s *stream) refreshEntry(copied entry) entry {
	if !copied.exists() || copied.header != nil {
		return copied
	}
	if indexed := s.findEntry(copied.serial); indexed != nil {
		return *indexed
	}
	copied.details = copied.getExpired()
	return copied
}

// loadEntry returns a copy of e that has the header and the blob if the message is retained.
// It fails if the feed or its index cannot read a page, and then has to be unloaded.
func (s *Server) loadEntry(source *stream, e entry) (loaded entry, isReadable bool) {
	if source.pager.Err() != nil {
		return entry{}, false
	}
	if !e.exists() || e.isExpired || e.blob != nil {
		return e, true
	}
	if e.header != nil {
		e.blob = s.findPayload(source.origin, e.position, e.header)
		return e, true
	}
	defer paging.Recover()
	if source.origin.feed.Err() != nil {
		return entry{}, false
	}
	header := source.origin.feed.FindRecord(e.position).Header
	e.details = &details{Audience: e.Audience, priority: e.priority, header: header, blob: s.findPayload(source.origin, e.position, header)}
	return e, true
}
