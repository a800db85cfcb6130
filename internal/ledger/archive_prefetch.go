package ledger

import (
	"cmp"
	"math"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/message"
)

// submitAfterPrefetch calls submit once a job has read the pages that are not cached, so that the core need not wait for the disk.
func (s submission) submitAfterPrefetch(pages []*archivePage, submit func() *Error) *Error {
	var ids []paging.ID
	for _, page := range pages {
		if !page.content.IsCached() {
			ids = append(ids, s.state.archive.cache.Flush(&page.content))
		}
	}
	if len(ids) == 0 {
		return submit()
	}
	lead := s.leadership
	// A failed read fails again in the core.
	s.pages.ReadPages(ids, func([]byte) bool { return true }, func(monotonic.Time, error) {
		if s.leadership != lead {
			s.call.sendError(s.newNotLeaderError())
		} else if err := submit(); err != nil {
			s.call.sendError(err)
		}
	})
	return nil
}

func (s submission) answerFromPages(pages []*archivePage, answer responseWriter) *Error {
	return s.submitAfterPrefetch(pages, func() *Error { return s.answerQuery(answer) })
}

// findPagesOf returns the page that may have the message id, unless the message is recent.
func (s *recentMessages) findPagesOf(id message.ID) []*archivePage {
	origin := s.senders[id.Sender]
	if origin == nil {
		return nil
	}
	_, isRecent := origin.searchSequence(id.Serial.Sequence)
	if span := origin.findSpan(id.Serial.Sequence); span != nil && !isRecent {
		return []*archivePage{span.page}
	}
	return nil
}

// findListedPages returns the pages that listMessages may read.
func (s *messageStore) findListedPages(query *ListQuery) []*archivePage {
	pages := s.archive.listPagesBefore(s.senders[query.Sender], cmp.Or(query.Before, math.MaxUint64))
	return pages[max(len(pages)-maxListScanCount/max(s.PageLength, 1)-1, 0):]
}

// prefetchEffects starts to read the first page that a change of the receipts within serials needs.
func (a *archive) prefetchEffects(origin *sender, serials serialRange) {
	if start, end := searchRanges(origin.spans, serials); start < end && origin.spans[start].hasEffects {
		a.cache.Prefetch(&origin.spans[start].page.content)
	}
}
