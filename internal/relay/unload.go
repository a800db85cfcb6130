package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/relay/transfer"
)

// UnloadedFeed is a feed that no longer changes, and whose payloads are still retained.
type UnloadedFeed struct {
	index           *suspendedIndex
	payloads        *transfer.Payloads
	releasedThrough feed.Position
}

// Unload stops serving the feed from originSite, and releases its payloads.
func (s *Server) Unload(now monotonic.Time, originSite string) {
	unloaded := s.StartUnload(now, originSite)
	for isFinished := unloaded == nil; !isFinished; {
		isFinished = unloaded.ReleasePayloads(now)
	}
}

// StartUnload is Unload, but leaves the payloads to the result. That is nil if the feed has no index.
func (s *Server) StartUnload(now monotonic.Time, originSite string) *UnloadedFeed {
	s.Suspend(now, originSite)
	unloaded := &UnloadedFeed{index: s.suspended[originSite], payloads: s.config.Payloads}
	if unloaded.index == nil {
		return nil
	}
	delete(s.suspended, originSite)
	for _, appended := range unloaded.index.appended {
		for _, record := range appended.purged {
			unloaded.releasePayload(now, record)
		}
	}
	return unloaded
}

// ReleasePayloads releases those of up to maxIndexedRecordCount records, and reports whether they were the last.
func (u *UnloadedFeed) ReleasePayloads(now monotonic.Time) (isFinished bool) {
	count := 0
	for record := range u.index.origin.feed.AllReadableAfter(u.releasedThrough) {
		if count == maxIndexedRecordCount {
			return false
		}
		u.releasePayload(now, record)
		u.releasedThrough, count = record.Position, count+1
	}
	return true
}

// FlushPages returns the pages that ReleasePayloads may read.
func (u *UnloadedFeed) FlushPages() []paging.ID {
	return u.index.flushPages(u.index.origin.feed.FlushPages())
}

func (u *UnloadedFeed) releasePayload(now monotonic.Time, record *feed.Record) {
	if record.Kind != feed.Publish || u.index.streams[record.Header.Sender] == nil {
		return
	}
	indexed := u.index.streams[record.Header.Sender].findEntry(record.Header.GetSerial())
	if indexed != nil && !indexed.isExpired && !indexed.isAssumed() && u.index.origin.dropReference(record.Position) {
		u.payloads.Release(now, record.Header.Digest)
	}
}
