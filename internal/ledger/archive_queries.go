package ledger

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxBlockerPageCount bounds the pages that one search for blocking messages reads.
const maxBlockerPageCount = 8

// listArchivedFrom returns copies of up to limit archived messages of origin, from sequence on.
func (a *archive) listArchivedFrom(origin *sender, sequence uint64, limit int) (entries []*entry) {
	for i := origin.searchSpan(sequence); i < len(origin.spans) && len(entries) < limit; i++ {
		messages := a.listSpanMessages(origin, &origin.spans[i], serialRange{first: sequence, last: math.MaxUint64})
		for _, m := range messages[:min(len(messages), limit-len(entries))] {
			entries = append(entries, origin.unpackMessage(m))
		}
	}
	return entries
}

// listPagesBefore returns the pages with a message below number. Unless origin is nil, it omits those without messages of origin.
func (a *archive) listPagesBefore(origin *sender, number uint64) []*archivePage {
	pages := a.pages
	if origin != nil {
		pages = make([]*archivePage, len(origin.spans))
		for i := range origin.spans {
			pages[i] = origin.spans[i].page
		}
		pages = slices.Compact(pages)
	}
	return pages[:sort.Search(len(pages), func(i int) bool { return pages[i].firstNumber >= number })]
}

// allArchivedBefore yields the messages of listPagesBefore that are below number, newest first.
func (a *archive) allArchivedBefore(origin *sender, number uint64) iter.Seq[*archivedMessage] {
	return func(yield func(*archivedMessage) bool) {
		for _, page := range slices.Backward(a.listPagesBefore(origin, number)) {
			for _, m := range slices.Backward(a.cache.Load(&page.content)) {
				if m.number < number && !yield(m) {
					return
				}
			}
		}
	}
}

// listBlockers is the search of getStatus among the archived messages. It reads
// a page only if a pending target of e is also pending in a range with a lower priority.
func (a *archive) listBlockers(origin *sender, e *entry, limit int) (blockers []message.ID) {
	earlier := serialRange{first: e.header.Sequence - min(e.header.Sequence, blockerSearchDepth), last: e.header.Sequence - 1}
	pageCount := 0
	for i := min(origin.searchSpan(earlier.last), len(origin.spans)-1); i >= 0 && origin.spans[i].last >= earlier.first; i-- {
		span := &origin.spans[i]
		if len(blockers) == limit || pageCount == maxBlockerPageCount {
			break
		}
		if span.lowestPriority <= e.header.Priority || !origin.hasPendingTargetIn(span.serialRange, e) {
			continue
		}
		pageCount++
		for _, m := range slices.Backward(a.listSpanMessages(origin, span, earlier)) {
			if len(blockers) < limit && !m.isExpired && m.header.Priority > e.header.Priority && sharePendingTarget(origin.unpackMessage(m), e) {
				blockers = append(blockers, m.header.GetID())
			}
		}
	}
	return blockers
}

func (s *sender) hasPendingTargetIn(serials serialRange, e *entry) bool {
	for _, d := range e.allDeliveries {
		if messages := s.streams[d.site]; messages != nil && messages.getRuns(false).hasPending(serials, d.receipts.getPending()) {
			return true
		}
	}
	return false
}

func (l receiptRuns) hasPending(serials serialRange, members memberset.Set) bool {
	start, end := searchRanges(l, serials)
	return slices.ContainsFunc(l[start:end], func(run receiptRun) bool { return run.receipts.getPending().Intersects(members) })
}

// findBlockers is state.findBlockers among the archived messages. It consumes members.
func (a *archive) findBlockers(origin *sender, e *entry, target *site, members memberset.Set, blockers blockerTable) {
	pageCount := 0
	for i := 0; i < len(origin.spans) && origin.spans[i].first < e.header.Sequence && pageCount < maxBlockerPageCount && !members.IsEmpty(); i++ {
		span := &origin.spans[i]
		if span.page.totals.retainedCount == 0 || !origin.streams[target].getRuns(false).hasPending(span.serialRange, members) {
			continue
		}
		pageCount++
		for _, m := range a.listSpanMessages(origin, span, serialRange{last: e.header.Sequence - 1}) {
			if d := m.findDestination(target); d != nil && !m.isExpired {
				blockers.addBlocker(m.header.GetID(), origin.findArchivedReceipts(m, d).getPending().Intersection(d.Targets), &members)
			}
		}
	}
}
