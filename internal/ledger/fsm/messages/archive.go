package messages

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/hashpages"
)

// archive has the messages that are no longer recent, in pages. See journal/decisions/history-on-disk.md.
// A method that reads a page panics with a paging.ReadError if it cannot.
type archive struct {
	// Pages have disjoint ranges of numbers, and ascend.
	Pages []*ArchivePage
	Cache *paging.Cache[[]*archivedMessage]
	store paging.Store
	// Numbers has the number of each message with a key, by the key's prefix.
	Numbers *hashpages.Index
	Totals  archiveTotals
	// deadlines are at most those of each page. groups ascend by key.
	deadlines
	groups []pageGroup
	// RunCount is the number of receipt runs of all streams, and spanCount that of the spans of all senders.
	RunCount, spanCount int
	// uncountedEnd exceeds the numbers of each page without holdsPayloads, and is 0 if there is none.
	uncountedEnd uint64
	// UnverifiedPageCounts has, for each site in the unverifiedSites of any page, the number of those pages.
	UnverifiedPageCounts map[*core.Site]int
	// lastFoundIndex is where findSequence continues, since the reader of a feed asks for messages in order.
	lastFoundIndex int
}

// ArchivePage has messages by ascending number, and a summary of them that stays in memory.
type ArchivePage struct {
	Content                 paging.Page[[]*archivedMessage]
	firstNumber, lastNumber uint64
	totals                  archiveTotals
	deadlines
	pending         pendingMessages
	lastCompletedAt ledgertime.Wall
	// unverifiedSites has each site that has yet to verify the targets of a message.
	unverifiedSites []*core.Site
	// holdsPayloads means that the Observer has a reference to each retained payload. Otherwise it has none.
	holdsPayloads bool
}

type archiveTotals struct {
	MessageCount, retainedCount, payloadBytes int64
	// locationBytes is the memory with which the payload store locates the retained payloads that it never evicts.
	locationBytes int64
}

func (t *archiveTotals) addTotals(other archiveTotals, sign int64) {
	t.MessageCount += sign * other.MessageCount
	t.retainedCount += sign * other.retainedCount
	t.payloadBytes += sign * other.payloadBytes
	t.locationBytes += sign * other.locationBytes
}

// archivedSpan locates the messages of one sender and epoch in one page.
type archivedSpan struct {
	receipts.SerialRange
	page *ArchivePage
	// hasEffects is false if a receipt can neither decide an outcome nor be audited, and so needs no read of the page.
	hasEffects     bool
	lowestPriority message.Priority
}

func (k IdempotencyKey) getPrefix() uint64 { return binary.LittleEndian.Uint64(k[:]) }

func (p *ArchivePage) summarizeMessages(messages []*archivedMessage) {
	p.totals, p.deadlines, p.pending, p.lastCompletedAt = archiveTotals{}, noDeadlines, pendingMessages{}, 0
	for _, m := range messages {
		p.firstNumber, p.lastNumber, p.lastCompletedAt = messages[0].Number, m.Number, max(p.lastCompletedAt, m.completedAt)
		p.totals.MessageCount++
		if m.isExpired {
			p.nextPurge = min(p.nextPurge, m.expiresAt)
			continue
		}
		p.nextExpiry = min(p.nextExpiry, m.expiresAt)
		p.totals.addTotals(archiveTotals{retainedCount: 1, payloadBytes: int64(m.header.Size), locationBytes: estimateLocationBytes(m.header.Size)}, 1)
		if m.outcome == protocol.OutcomePending {
			p.pending[m.header.Priority].addMessages(pendingCount{count: 1, oldestAcceptedAt: m.acceptedAt})
		}
	}
}

func (a *archive) summarizePage(page *ArchivePage, messages []*archivedMessage) {
	if page.totals.MessageCount > 0 {
		a.touchGroup(page)
	}
	a.Totals.addTotals(page.totals, -1)
	page.summarizeMessages(messages)
	a.summarizeUnverifiedSites(page, messages)
	a.Totals.addTotals(page.totals, 1)
	a.touchGroup(page)
}

// searchPage returns the index of the first page that ends at or after number.
func (a *archive) searchPage(number uint64) int {
	return sort.Search(len(a.Pages), func(i int) bool { return a.Pages[i].lastNumber >= number })
}

// loadPage reads ahead, because expiry, purges and returning devices all move through the pages in order.
func (a *archive) loadPage(page *ArchivePage) []*archivedMessage {
	if !page.Content.IsCached() {
		if next := a.searchPage(page.lastNumber + 1); next < len(a.Pages) {
			a.Cache.Prefetch(&a.Pages[next].Content)
		}
	}
	return a.Cache.Load(&page.Content)
}

// storePage follows each change of the messages of a page. It removes an empty page.
func (a *archive) storePage(page *ArchivePage, messages []*archivedMessage) {
	a.summarizePage(page, messages)
	if len(messages) > 0 {
		a.Cache.Store(&page.Content, messages)
		return
	}
	a.Cache.Discard(&page.Content)
	index := a.searchPage(page.lastNumber)
	a.Pages = replaceElements(a.Pages, index, index+1, nil)
}

// findPageFor returns the page to which number belongs, or nil. The numbers of a new page have the same quotient by pageLength.
func (a *archive) findPageFor(number, pageLength uint64) *ArchivePage {
	index := a.searchPage(number)
	switch {
	case index < len(a.Pages) && a.Pages[index].firstNumber/pageLength <= number/pageLength:
		return a.Pages[index]
	case index > 0 && a.Pages[index-1].firstNumber/pageLength == number/pageLength:
		return a.Pages[index-1]
	default:
		return nil
	}
}

// addEntries adds the first of entries, and those that follow it in the same page. It returns their count.
func (a *archive) addEntries(entries []*Entry, pageLength uint64) (page *ArchivePage, count int) {
	first := entries[0].Number
	page = a.findPageFor(first, pageLength)
	for count < len(entries) && entries[count].Number/pageLength == first/pageLength && a.findPageFor(entries[count].Number, pageLength) == page {
		count++
	}
	var messages []*archivedMessage
	if page == nil {
		page = &ArchivePage{holdsPayloads: true}
		a.Pages = slices.Insert(a.Pages, a.searchPage(first), page)
	} else {
		messages = a.loadPage(page)
	}
	for _, e := range entries[:count] {
		index, _ := searchArchivedNumber(messages, e.Number)
		messages = slices.Insert(messages, index, packMessage(e, messages))
	}
	a.storePage(page, messages)
	for _, e := range entries[:count] {
		a.addKey(&e.acceptance)
	}
	return page, count
}

func searchArchivedNumber(messages []*archivedMessage, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(messages, number, func(m *archivedMessage, target uint64) int { return cmp.Compare(m.Number, target) })
}

func (a *archive) addKey(accepted *acceptance) {
	if accepted.key != (IdempotencyKey{}) {
		a.Numbers.Add(accepted.key.getPrefix(), accepted.Number)
	}
}

func (a *archive) removeKey(accepted *acceptance) {
	if accepted.key != (IdempotencyKey{}) {
		a.Numbers.Remove(accepted.key.getPrefix(), accepted.Number)
	}
}

// hasKeyPrefix is also true if a page is unreadable.
func (a *archive) hasKeyPrefix(key IdempotencyKey) (isPossible bool) {
	defer paging.Recover()
	isPossible = key != IdempotencyKey{}
	return isPossible && len(a.Numbers.Find(key.getPrefix())) > 0
}

// findKey returns the message with key, or nil. A new key needs no page of messages.
func (a *archive) findKey(key IdempotencyKey) *archivedMessage {
	if key == (IdempotencyKey{}) {
		return nil
	}
	for _, number := range a.Numbers.Find(key.getPrefix()) {
		messages := a.loadPage(a.Pages[a.searchPage(number)])
		if index, _ := searchArchivedNumber(messages, number); messages[index].key == key {
			return messages[index]
		}
	}
	return nil
}

// findSequence returns the message of origin with sequence, or nil.
func (a *archive) findSequence(origin *Sender, sequence uint64) *archivedMessage {
	span := origin.findSpan(sequence)
	if span == nil {
		return nil
	}
	messages := a.loadPage(span.page)
	for range messages {
		a.lastFoundIndex = (a.lastFoundIndex + 1) % len(messages)
		if m := messages[a.lastFoundIndex]; m.header.Sequence == sequence && m.header.Sender == origin.name {
			return m
		}
	}
	return nil
}

// listSpanMessages returns the messages of origin in the page of span that are within serials.
func (a *archive) listSpanMessages(origin *Sender, span *archivedSpan, serials receipts.SerialRange) (selected []*archivedMessage) {
	serials = span.Intersect(serials)
	for _, m := range a.loadPage(span.page) {
		if serials.First <= m.header.Sequence && m.header.Sequence <= serials.Last && m.header.Sender == origin.name {
			selected = append(selected, m)
		}
	}
	return selected
}

// searchSpan returns the index of the first span that ends at or after sequence.
func (s *Sender) searchSpan(sequence uint64) int {
	return sort.Search(len(s.Spans), func(i int) bool { return s.Spans[i].Last >= sequence })
}

// HasArchivedFrom reports whether an archived message has at least sequence.
func (s *Sender) HasArchivedFrom(sequence uint64) bool {
	return len(s.Spans) > 0 && s.Spans[len(s.Spans)-1].Last >= sequence
}

// findSpan returns the span that covers sequence, or nil. The message itself may be recent or purged.
func (s *Sender) findSpan(sequence uint64) *archivedSpan {
	if index := s.searchSpan(sequence); index < len(s.Spans) && s.Spans[index].First <= sequence {
		return &s.Spans[index]
	}
	return nil
}

// replaceSpans sets the sender's spans in page, to which sequence belongs or belonged.
func (a *archive) replaceSpans(s *Sender, page *ArchivePage, sequence uint64, spans []archivedSpan) {
	start := s.searchSpan(sequence)
	end := start
	for start > 0 && s.Spans[start-1].page == page {
		start--
	}
	for end < len(s.Spans) && s.Spans[end].page == page {
		end++
	}
	a.spanCount += len(spans) - (end - start)
	s.Spans = replaceElements(s.Spans, start, end, spans)
}

// replaceElements is slices.Replace, but moves the shorter side of a list that shrinks. Purges work at the start of long ones.
func replaceElements[T any](list []T, start, end int, replacement []T) []T {
	removedCount := end - start - len(replacement)
	if removedCount <= 0 || start > len(list)-end {
		return slices.Replace(list, start, end, replacement...)
	}
	copy(list[end-len(replacement):], replacement)
	copy(list[removedCount:], list[:start])
	clear(list[:removedCount])
	return list[removedCount:]
}

// computeSpans returns the spans of each sender of messages, which are those of page.
func computeSpans(page *ArchivePage, messages []*archivedMessage) map[message.Sender][]archivedSpan {
	bySender := map[message.Sender][]archivedSpan{}
	for _, m := range messages {
		spans := bySender[m.header.Sender]
		if len(spans) == 0 || spans[len(spans)-1].Epoch != m.header.Epoch {
			spans = append(spans, archivedSpan{SerialRange: receipts.NewSerialRange(m.header.GetSerial()), page: page})
			bySender[m.header.Sender] = spans
		}
		span := &spans[len(spans)-1]
		span.Last, span.lowestPriority = m.header.Sequence, max(span.lowestPriority, m.header.Priority)
		span.hasEffects = span.hasEffects || m.outcome == protocol.OutcomePending || mayBeAudited(&m.header, &m.terms)
	}
	return bySender
}
