package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// submitAfterPrefetch calls submit once a job has read the pages that are not cached, so that the core need not wait for the disk.
func (s submission) submitAfterPrefetch(pages []*messages.ArchivePage, submit func() *protocol.Error) *protocol.Error {
	var ids []paging.ID
	for _, page := range pages {
		if !page.Content.IsCached() {
			ids = append(ids, s.state.Archive.Cache.Flush(&page.Content))
		}
	}
	if len(ids) == 0 {
		return submit()
	}
	lead := s.leadership
	// A failed read fails again in the core.
	s.pages.ReadPages(ids, func([]byte) bool { return true }, func(monotonic.Time, error) {
		if s.leadership != lead {
			s.call.SendError(s.newNotLeaderError())
		} else if err := submit(); err != nil {
			s.call.SendError(err)
		}
	})
	return nil
}

func (s submission) answerFromPages(pages []*messages.ArchivePage, answer responseWriter) *protocol.Error {
	return s.submitAfterPrefetch(pages, func() *protocol.Error { return s.answerQuery(answer) })
}
