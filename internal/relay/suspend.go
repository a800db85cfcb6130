package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// maxIndexedRecordCount bounds the time for which one Load occupies the core, to a few milliseconds.
const maxIndexedRecordCount = 4096

// suspendedIndex is the index of a feed that is not served, while the index is built or the feed catches up with a new epoch.
type suspendedIndex struct {
	origin  *origin
	streams map[message.Sender]*stream
	// cursor has the records above indexedThrough that the index lacks, or is nil. expired has those of them that had expired.
	cursor         *feed.Cursor
	indexedThrough feed.Position
	expired        []feed.Position
	// appended has the arguments of AppendSuspended.
	appended []appendedRecord
}

type appendedRecord struct {
	record *feed.Record
	purged []*feed.Record
}

func startIndex(key wire.FeedKey, source *feed.Feed, pager *IndexPager) *suspendedIndex {
	return &suspendedIndex{
		origin: newOrigin(key, source, pager), streams: map[message.Sender]*stream{}, cursor: source.NewCursor(),
		expired: source.ListExpired(),
	}
}

// extendIndex adds some records, and reports whether they were the last.
func (s *Server) extendIndex(x *suspendedIndex) (isComplete bool) {
	for count := 0; x.cursor.HasRecordsAfter(x.origin.feed, x.indexedThrough); {
		if count >= maxIndexedRecordCount || x.origin.feed.Err() != nil {
			return false
		}
		for _, record := range x.cursor.GetRecordsAfter(x.indexedThrough) {
			x.indexedThrough, count = record.Position, count+1
			if record.Kind == feed.Publish {
				s.indexRecord(x, record)
			}
		}
	}
	return true
}

func (s *Server) indexRecord(x *suspendedIndex, record *feed.Record) {
	extended := x.streams[record.Header.Sender]
	if extended == nil {
		extended = &stream{sender: s.getStream(record.Header.Sender).sender, origin: x.origin}
		x.streams[extended.sender] = extended
	}
	for len(x.expired) > 0 && x.expired[0] < record.Position {
		x.expired = x.expired[1:]
	}
	s.addOldEntry(extended, record, len(x.expired) > 0 && x.expired[0] == record.Position)
}

// Suspend stops serving the feed from originSite, but keeps its index for a Load of the same feed.
func (s *Server) Suspend(now monotonic.Time, originSite string) {
	unloaded := s.origins[originSite]
	if unloaded == nil {
		return
	}
	delete(s.origins, originSite)
	// Without the feed, the server cannot tell which of its messages a device lacks.
	if originSite == s.config.Site {
		s.currentAt = 0
	}
	s.withholdSummary(unloaded)
	suspended := &suspendedIndex{origin: unloaded, streams: map[message.Sender]*stream{}}
	s.suspended[originSite] = suspended
	for _, emptied := range s.streamList {
		if emptied.origin == unloaded {
			suspended.streams[emptied.sender] = new(*emptied)
			*emptied = stream{sender: emptied.sender}
		}
	}
	for _, session := range s.sessions {
		session.closeCursors(now, originSite)
	}
}

// AppendSuspended is Append for a feed that is not loaded.
func (s *Server) AppendSuspended(originSite string, record *feed.Record, purged []*feed.Record) {
	if suspended := s.suspended[originSite]; suspended != nil {
		suspended.appended = append(suspended.appended, appendedRecord{record: record, purged: purged})
	}
}

// resumeIndex installs a complete index, and adds the appended records.
func (s *Server) resumeIndex(now monotonic.Time, suspended *suspendedIndex) *origin {
	loaded := suspended.origin
	delete(s.suspended, loaded.key.Origin)
	s.origins[loaded.key.Origin], loaded.members = loaded, s.feedMembers[loaded.key.Origin]
	loaded.leaseFloors.recordLoad(now)
	loaded.countedAt = now
	for sender, kept := range suspended.streams {
		*s.streams[sender] = *kept
	}
	for _, appended := range suspended.appended {
		switch appended.record.Kind {
		case feed.Publish:
			s.addOldEntry(s.getStream(appended.record.Header.Sender), appended.record, false)
		case feed.Expire:
			s.resumeExpiry(now, loaded, appended.record.Reference)
		case feed.Purge:
			s.purgeEntries(now, appended.purged)
		case feed.Lease: // The feed's base has it, and all claims are repeated after a load.
			loaded.leaseFloors.recordChange(now, appended.record.Lease)
		}
	}
	return loaded
}

// resumeExpiry leaves an unreadable page to Load.
func (s *Server) resumeExpiry(now monotonic.Time, feedOrigin *origin, position feed.Position) {
	defer paging.Recover()
	s.expireEntry(now, feedOrigin, position)
}
