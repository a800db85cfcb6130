package messages

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// groupBits is the low part of a message number that does not select its pageGroup.
const groupBits = 14

// deadlines has the earliest end of a retention, and the earliest start of a history.
type deadlines struct{ nextExpiry, nextPurge ledgertime.Lower }

var noDeadlines = deadlines{nextExpiry: ledgertime.NeverDue, nextPurge: ledgertime.NeverDue}

func (d *deadlines) addDeadlines(other deadlines) {
	d.nextExpiry, d.nextPurge = min(d.nextExpiry, other.nextExpiry), min(d.nextPurge, other.nextPurge)
}

// pageGroup stands for the pages whose first numbers have the same high bits, so that neither an expiry nor a restore visits all pages.
type pageGroup struct {
	key uint64
	// deadlines are at most those of each page, and exact unless hasChanged.
	deadlines
	hasChanged bool
	// summaryID is zero, or names a page with the present summaries and spans of the group's pages.
	summaryID paging.ID
}

// touchGroup must accompany each change of page or of its spans.
func (a *archive) touchGroup(page *ArchivePage) *pageGroup {
	key := page.firstNumber >> groupBits
	index, found := slices.BinarySearchFunc(a.groups, key, func(g pageGroup, target uint64) int { return cmp.Compare(g.key, target) })
	if !found {
		a.groups = slices.Insert(a.groups, index, pageGroup{key: key, deadlines: noDeadlines})
	}
	group := &a.groups[index]
	group.addDeadlines(page.deadlines)
	a.addDeadlines(page.deadlines)
	group.hasChanged, group.summaryID = true, paging.ID{}
	return group
}

func (a *archive) listGroupPages(group *pageGroup) []*ArchivePage {
	searchKey := func(key uint64) int {
		return sort.Search(len(a.Pages), func(i int) bool { return a.Pages[i].firstNumber>>groupBits >= key })
	}
	return a.Pages[searchKey(group.key):searchKey(group.key+1)]
}

// updateDeadlines makes all deadlines exact, and drops the groups without pages.
func (a *archive) updateDeadlines() {
	a.deadlines = noDeadlines
	kept := a.groups[:0]
	for _, group := range a.groups {
		if group.hasChanged {
			pages := a.listGroupPages(&group)
			if len(pages) == 0 {
				continue
			}
			group.deadlines, group.hasChanged = noDeadlines, false
			for _, page := range pages {
				group.addDeadlines(page.deadlines)
			}
		}
		a.addDeadlines(group.deadlines)
		kept = append(kept, group)
	}
	a.groups = kept
}

// allDuePages yields, in order, the pages for which isDue is true. The loop may change a page, but not its numbers.
func (a *archive) allDuePages(isDue func(deadlines) bool) iter.Seq[*ArchivePage] {
	return func(yield func(*ArchivePage) bool) {
		for i := 0; isDue(a.deadlines) && i < len(a.groups); i++ {
			if !isDue(a.groups[i].deadlines) {
				continue
			}
			for _, page := range a.listGroupPages(&a.groups[i]) {
				if isDue(page.deadlines) && !yield(page) {
					return
				}
			}
		}
	}
}

// flushSummaries puts the summary of each changed group in the store, and returns the IDs of all.
func (s *Store) flushSummaries() (ids []paging.ID) {
	a := &s.Archive
	a.updateDeadlines()
	senders := s.listSenders()
	for i := range a.groups {
		group := &a.groups[i]
		if group.summaryID == (paging.ID{}) {
			group.summaryID = a.store.PutPage(encodeSummary(a.listGroupPages(group), senders))
		}
		ids = append(ids, group.summaryID)
	}
	return ids
}

func encodeSummary(pages []*ArchivePage, senders []*Sender) []byte {
	buffer := codec.AppendUint(nil, len(pages))
	for _, p := range pages {
		for _, field := range p.listSummaryFields() {
			buffer = codec.AppendUint(buffer, *field)
		}
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, p.firstNumber), p.lastNumber), len(p.unverifiedSites))
		for _, target := range p.unverifiedSites {
			buffer = codec.AppendBytes(buffer, target.Name)
		}
	}
	for _, origin := range senders {
		searchNumber := func(number uint64) int {
			return sort.Search(len(origin.Spans), func(i int) bool { return origin.Spans[i].page.firstNumber >= number })
		}
		spans := origin.Spans[searchNumber(pages[0].firstNumber):searchNumber(pages[len(pages)-1].firstNumber+1)]
		if len(spans) == 0 {
			continue
		}
		buffer = codec.AppendUint(codec.AppendBytes(buffer, origin.name), len(spans))
		pageIndex := 0
		for _, span := range spans {
			pageIndex += slices.Index(pages[pageIndex:], span.page)
			buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, pageIndex), span.Epoch), span.First), span.Last-span.First)
			buffer = codec.AppendUint(codec.AppendBool(buffer, span.hasEffects), span.lowestPriority)
		}
	}
	return buffer
}

func (p *ArchivePage) listSummaryFields() []*int64 {
	fields := []*int64{
		&p.totals.MessageCount, &p.totals.retainedCount, &p.totals.payloadBytes, &p.totals.locationBytes,
		(*int64)(&p.nextExpiry), (*int64)(&p.nextPurge), (*int64)(&p.lastCompletedAt),
	}
	for priority := range p.pending {
		fields = append(fields, &p.pending[priority].count, (*int64)(&p.pending[priority].oldestAcceptedAt))
	}
	return fields
}

// readSummary appends the pages of one group. pageIDs has those of the whole archive.
func (s *Store) readSummary(reader *codec.Reader, summaryID paging.ID, pageIDs []paging.ID) {
	a, start := &s.Archive, len(s.Archive.Pages)
	for range reader.Bounded(uint64(len(pageIDs) - start)) {
		page := &ArchivePage{Content: paging.NewPage[[]*archivedMessage](pageIDs[len(a.Pages)])}
		for _, field := range page.listSummaryFields() {
			*field = int64(reader.Uint())
		}
		page.firstNumber, page.lastNumber = reader.Uint(), reader.Uint()
		for range reader.Count() {
			target := s.FindSite(string(reader.Bytes()))
			if target == nil {
				reader.Fail("a page waits for an unknown site")
				return
			}
			a.addUnverifiedSite(page, target)
		}
		a.Pages = append(a.Pages, page)
		a.Totals.addTotals(page.totals, 1)
		a.touchGroup(page).summaryID = summaryID
	}
	for pages := a.Pages[start:]; reader.Len() > 0 && reader.Err() == nil; {
		origin := s.Senders[message.ReadSender(reader)]
		if origin == nil || len(pages) == 0 {
			reader.Fail("a span has an unknown sender or no page")
			return
		}
		for range reader.Count() {
			span := archivedSpan{page: pages[reader.Bounded(uint64(len(pages)-1))]}
			span.Epoch, span.First = message.Epoch(reader.Uint()), reader.Uint()
			span.Last, span.hasEffects, span.lowestPriority = span.First+reader.Uint(), reader.Bool(), message.Priority(reader.Byte())
			origin.Spans, a.spanCount = append(origin.Spans, span), a.spanCount+1
		}
	}
}
