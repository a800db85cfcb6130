package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/relay/transfer"
)

// suspendedIndex is the index of a feed that is not served while it catches up with a new epoch.
type suspendedIndex struct {
	origin  *origin
	streams map[message.Sender]*stream
	// appended has the arguments of AppendSuspended.
	appended []appendedRecord
}

type appendedRecord struct {
	record *feed.Record
	purged []*feed.Record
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

// resumeIndex installs and updates the suspended index of originSite. It returns nil if there is none.
func (s *Server) resumeIndex(now monotonic.Time, originSite string) *origin {
	suspended := s.suspended[originSite]
	if suspended == nil {
		return nil
	}
	delete(s.suspended, originSite)
	loaded := suspended.origin
	s.origins[originSite] = loaded
	for sender, kept := range suspended.streams {
		*s.streams[sender] = *kept
	}
	for _, appended := range suspended.appended {
		switch appended.record.Kind {
		case feed.Publish:
			s.addOldEntry(loaded, appended.record, false)
		case feed.Expire:
			s.resumeExpiry(now, loaded, appended.record.Reference)
		case feed.Purge:
			s.purgeEntries(now, appended.purged)
		}
	}
	return loaded
}

// resumeExpiry leaves an unreadable page to Load.
func (s *Server) resumeExpiry(now monotonic.Time, loaded *origin, position feed.Position) {
	defer paging.Recover()
	s.expireEntry(now, loaded, position)
}

func (x *suspendedIndex) releasePayloads(now monotonic.Time, payloads *transfer.Payloads) {
	release := func(record *feed.Record) {
		if record.Kind != feed.Publish || x.streams[record.Header.Sender] == nil {
			return
		}
		if indexed := x.streams[record.Header.Sender].findEntry(record.Header.GetSerial()); indexed != nil && !indexed.isExpired {
			payloads.Release(now, record.Header.Digest)
		}
	}
	for record := range x.origin.feed.AllReadableAfter(0) {
		release(record)
	}
	for _, appended := range x.appended {
		for _, record := range appended.purged {
			release(record)
		}
	}
}
