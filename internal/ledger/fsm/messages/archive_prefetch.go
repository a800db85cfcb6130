package messages

import (
	"cmp"
	"math"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// FindPagesOf returns the page that may have the message id, unless the message is recent.
func (s *RecentMessages) FindPagesOf(id message.ID) []*ArchivePage {
	origin := s.Senders[id.Sender]
	if origin == nil {
		return nil
	}
	_, isRecent := origin.SearchSequence(id.Serial.Sequence)
	if span := origin.findSpan(id.Serial.Sequence); span != nil && !isRecent {
		return []*ArchivePage{span.page}
	}
	return nil
}

// FindListedPages returns the pages that ListMessages may read.
func (s *Store) FindListedPages(query *protocol.ListQuery) []*ArchivePage {
	pages := s.Archive.listPagesBefore(s.Senders[query.Sender], cmp.Or(query.Before, math.MaxUint64))
	return pages[max(len(pages)-maxListScanCount/max(s.PageLength, 1)-1, 0):]
}

// PrefetchEffects starts to read the first page that a change of the receipts within serials needs.
func (a *archive) PrefetchEffects(origin *Sender, serials receipts.SerialRange) {
	if start, end := receipts.SearchRanges(origin.Spans, serials); start < end && origin.Spans[start].hasEffects {
		a.Cache.Prefetch(&origin.Spans[start].page.Content)
	}
}
