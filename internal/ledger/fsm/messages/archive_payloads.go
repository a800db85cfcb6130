package messages

import (
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A restore reads no page of messages, so the Observer gets the references to their payloads afterwards, page by page.

// maxListedPageCount bounds the memory of ListRetainedPayloads, to 32 MiB.
const maxListedPageCount = 4096

// IsCountingReferences reports whether the Observer lacks references to retained payloads. It must delete none meanwhile.
func (s *Store) IsCountingReferences() bool { return s.Archive.uncountedEnd > 0 }

// CountReferences passes those of up to pageCount pages to the Observer, from the newest. It takes a page out of
// inherited instead, which has those whose references the Observer still holds from an earlier state.
func (s *Store) CountReferences(pageCount int, inherited map[paging.ID]bool) {
	a := &s.Archive
	index := min(a.searchPage(a.uncountedEnd), len(a.Pages)-1)
	for ; index >= 0 && pageCount > 0 && a.uncountedEnd > 0; index-- {
		page := a.Pages[index]
		if page.holdsPayloads {
			continue
		}
		if index > 0 {
			a.Cache.Prefetch(&a.Pages[index-1].Content)
		}
		if id := a.Cache.Flush(&page.Content); inherited[id] {
			delete(inherited, id)
			page.holdsPayloads = true
		}
		s.retainPage(page)
		a.uncountedEnd, pageCount = page.firstNumber, pageCount-1
	}
	if index < 0 {
		a.uncountedEnd = 0
	}
}

func (s *Store) retainPage(page *ArchivePage) {
	if !page.holdsPayloads && page.totals.retainedCount > 0 {
		visitRetainedHeaders(s.Archive.Cache.Load(&page.Content), func(header *feed.Header) { s.messageObserver.RetainPayload(header, nil) })
	}
	page.holdsPayloads = true
}

func visitRetainedHeaders(messages []*archivedMessage, visit func(*feed.Header)) {
	for _, m := range messages {
		if !m.isExpired {
			visit(&m.header)
		}
	}
}

// visitHeldHeaders skips a page that it cannot read, which the cache then reports.
func (a *archive) visitHeldHeaders(page *ArchivePage, visit func(*feed.Header)) {
	defer paging.Recover()
	if page.holdsPayloads && page.totals.retainedCount > 0 {
		visitRetainedHeaders(a.Cache.Load(&page.Content), visit)
	}
}

// ListRetainedPayloads returns a digest for each reference of the Observer to a recent message or one of the oldest pages, and the IDs
// of the other pages with references. It omits the payloads of unreadable pages, which therefore stay on the disk until the node restarts.
func (s *Store) ListRetainedPayloads() (digests []message.Digest, otherPageIDs []paging.ID) {
	for index, page := range s.Archive.Pages {
		if index >= maxListedPageCount {
			if page.holdsPayloads {
				otherPageIDs = append(otherPageIDs, s.Archive.Cache.Flush(&page.Content))
			}
			continue
		}
		s.Archive.visitHeldHeaders(page, func(header *feed.Header) {
			// An interrupted archival leaves a message in both places.
			if _, isRecent := s.Senders[header.Sender].SearchSequence(header.Sequence); !isRecent {
				digests = append(digests, header.Digest)
			}
		})
	}
	for _, e := range s.Entries {
		if !e.Progress.IsExpired() {
			digests = append(digests, e.Header.Digest)
		}
	}
	return digests, otherPageIDs
}

// transferPages leaves the references of each equal page to next, and releases the others.
func (s *Store) transferPages(next *archive) {
	for _, page := range s.Archive.Pages {
		index := next.searchPage(page.lastNumber)
		if index < len(next.Pages) && next.Cache.Flush(&next.Pages[index].Content) == s.Archive.Cache.Flush(&page.Content) {
			next.Pages[index].holdsPayloads = page.holdsPayloads
		} else {
			s.Archive.visitHeldHeaders(page, s.messageObserver.ReleasePayload)
		}
	}
}
