package messages

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxBlockerPageCount bounds the pages that one search for blocking messages reads.
const MaxBlockerPageCount = 8

// ListArchivedFrom returns copies of up to limit archived messages of origin, from sequence on.
func (a *archive) ListArchivedFrom(origin *Sender, sequence uint64, limit int) (entries []*Entry) {
	for i := origin.searchSpan(sequence); i < len(origin.Spans) && len(entries) < limit; i++ {
		messages := a.listSpanMessages(origin, &origin.Spans[i], receipts.SerialRange{First: sequence, Last: math.MaxUint64})
		for _, m := range messages[:min(len(messages), limit-len(entries))] {
			entries = append(entries, origin.unpackMessage(m))
		}
	}
	return entries
}

// listPagesBefore returns the pages with a message below number. Unless origin is nil, it omits those without messages of origin.
func (a *archive) listPagesBefore(origin *Sender, number uint64) []*ArchivePage {
	pages := a.Pages
	if origin != nil {
		pages = make([]*ArchivePage, len(origin.Spans))
		for i := range origin.Spans {
			pages[i] = origin.Spans[i].page
		}
		pages = slices.Compact(pages)
	}
	return pages[:sort.Search(len(pages), func(i int) bool { return pages[i].firstNumber >= number })]
}

// allArchivedBefore yields the messages of listPagesBefore that are below number, newest first.
func (a *archive) allArchivedBefore(origin *Sender, number uint64) iter.Seq[*archivedMessage] {
	return func(yield func(*archivedMessage) bool) {
		for _, page := range slices.Backward(a.listPagesBefore(origin, number)) {
			for _, m := range slices.Backward(a.Cache.Load(&page.Content)) {
				if m.Number < number && !yield(m) {
					return
				}
			}
		}
	}
}

// listBlockers is the search of GetStatus among the archived messages. It reads
// a page only if a pending target of e is also pending in a range with a lower priority.
func (a *archive) listBlockers(origin *Sender, e *Entry, limit int) (blockers []message.ID) {
	earlier := receipts.SerialRange{First: e.Header.Sequence - min(e.Header.Sequence, blockerSearchDepth), Last: e.Header.Sequence - 1}
	pageCount := 0
	for i := min(origin.searchSpan(earlier.Last), len(origin.Spans)-1); i >= 0 && origin.Spans[i].Last >= earlier.First; i-- {
		span := &origin.Spans[i]
		if len(blockers) == limit || pageCount == MaxBlockerPageCount {
			break
		}
		if span.lowestPriority <= e.Header.Priority || !origin.hasPendingTargetIn(span.SerialRange, e) {
			continue
		}
		pageCount++
		for _, m := range slices.Backward(a.listSpanMessages(origin, span, earlier)) {
			if len(blockers) < limit && !m.isExpired && m.header.Priority > e.Header.Priority && sharePendingTarget(origin.unpackMessage(m), e) {
				blockers = append(blockers, m.header.GetID())
			}
		}
	}
	return blockers
}

func (s *Sender) hasPendingTargetIn(serials receipts.SerialRange, e *Entry) bool {
	for _, d := range e.AllDeliveries {
		if messages := s.streams[d.Site]; messages != nil && messages.getRuns(false).HasPending(serials, d.Receipts.GetPending()) {
			return true
		}
	}
	return false
}

// findBlockers is Store.findBlockers among the archived messages. It consumes members.
func (a *archive) findBlockers(origin *Sender, e *Entry, target *core.Site, members memberset.Set, blockers blockerTable) {
	pageCount := 0
	for i := 0; i < len(origin.Spans) && origin.Spans[i].First < e.Header.Sequence && pageCount < MaxBlockerPageCount && !members.IsEmpty(); i++ {
		span := &origin.Spans[i]
		if span.page.totals.retainedCount == 0 || !origin.streams[target].getRuns(false).HasPending(span.SerialRange, members) {
			continue
		}
		pageCount++
		for _, m := range a.listSpanMessages(origin, span, receipts.SerialRange{Last: e.Header.Sequence - 1}) {
			if d := m.findDestination(target); d != nil && !m.isExpired {
				blockers.addBlocker(m.header.GetID(), origin.findArchivedReceipts(m, d).GetPending().Intersection(d.Targets), &members)
			}
		}
	}
}
