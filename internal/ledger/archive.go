package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/message"
)

// neverDue follows every lowerTime.
const neverDue lowerTime = math.MaxInt64

// archive has the messages that are no longer recent, in pages. See journal/decisions/history-on-disk.md.
// A method that reads a page panics with a paging.ReadError if it cannot.
type archive struct {
	// pages have disjoint ranges of numbers, and ascend.
	pages []*archivePage
	cache *paging.Cache[[]*archivedMessage]
	// numbers has the number of each message with a key, by the key's prefix. No two have the same prefix.
	numbers map[uint64]uint64
	totals  archiveTotals
	// nextExpiry and nextPurge are at most the times of the same name of each page.
	nextExpiry, nextPurge lowerTime
	// runCount is the number of receipt runs of all streams.
	runCount int
	// unverifiedPageCounts has, for each site in the unverifiedSites of any page, the number of those pages.
	unverifiedPageCounts map[*site]int
	// lastFoundIndex is where findSequence continues, since the reader of a feed asks for messages in order.
	lastFoundIndex int
}

// archivePage has messages by ascending number, and a summary of them that stays in memory.
type archivePage struct {
	content                 paging.Page[[]*archivedMessage]
	firstNumber, lastNumber uint64
	totals                  archiveTotals
	// nextExpiry is the earliest end of a retention, and nextPurge the earliest start of a history.
	nextExpiry, nextPurge lowerTime
	pending               pendingMessages
	lastCompletedAt       wallTime
	// unverifiedSites has each site that has yet to verify the targets of a message.
	unverifiedSites []*site
}

type archiveTotals struct{ messageCount, retainedCount, payloadBytes int64 }

func (t *archiveTotals) addTotals(other archiveTotals, sign int64) {
	t.messageCount += sign * other.messageCount
	t.retainedCount += sign * other.retainedCount
	t.payloadBytes += sign * other.payloadBytes
}

// archivedSpan locates the messages of one sender and epoch in one page.
type archivedSpan struct {
	serialRange
	page *archivePage
	// hasEffects is false if a receipt can neither decide an outcome nor be audited, and so needs no read of the page.
	hasEffects     bool
	lowestPriority message.Priority
}

func (k idempotencyKey) getPrefix() uint64 { return binary.LittleEndian.Uint64(k[:]) }

func (p *archivePage) summarizeMessages(messages []*archivedMessage) {
	p.totals, p.nextExpiry, p.nextPurge, p.pending, p.lastCompletedAt = archiveTotals{}, neverDue, neverDue, pendingMessages{}, 0
	for _, m := range messages {
		p.firstNumber, p.lastNumber, p.lastCompletedAt = messages[0].number, m.number, max(p.lastCompletedAt, m.completedAt)
		p.totals.messageCount++
		if m.isExpired {
			p.nextPurge = min(p.nextPurge, m.expiresAt)
			continue
		}
		p.nextExpiry = min(p.nextExpiry, m.expiresAt)
		p.totals.addTotals(archiveTotals{retainedCount: 1, payloadBytes: int64(m.header.Size)}, 1)
		if m.outcome == OutcomePending {
			p.pending[m.header.Priority].addMessages(pendingCount{count: 1, oldestAcceptedAt: m.acceptedAt})
		}
	}
}

func (a *archive) summarizePage(page *archivePage, messages []*archivedMessage) {
	a.totals.addTotals(page.totals, -1)
	page.summarizeMessages(messages)
	a.summarizeUnverifiedSites(page, messages)
	a.totals.addTotals(page.totals, 1)
	a.nextExpiry, a.nextPurge = min(a.nextExpiry, page.nextExpiry), min(a.nextPurge, page.nextPurge)
}

// updateDeadlines makes nextExpiry and nextPurge exact.
func (a *archive) updateDeadlines() {
	a.nextExpiry, a.nextPurge = neverDue, neverDue
	for _, page := range a.pages {
		a.nextExpiry, a.nextPurge = min(a.nextExpiry, page.nextExpiry), min(a.nextPurge, page.nextPurge)
	}
}

// searchPage returns the index of the first page that ends at or after number.
func (a *archive) searchPage(number uint64) int {
	return sort.Search(len(a.pages), func(i int) bool { return a.pages[i].lastNumber >= number })
}

// loadPage reads ahead, because expiry, purges and returning devices all move through the pages in order.
func (a *archive) loadPage(page *archivePage) []*archivedMessage {
	if !page.content.IsCached() {
		if next := a.searchPage(page.lastNumber + 1); next < len(a.pages) {
			a.cache.Prefetch(&a.pages[next].content)
		}
	}
	return a.cache.Load(&page.content)
}

// storePage follows each change of the messages of a page. It removes an empty page.
func (a *archive) storePage(page *archivePage, messages []*archivedMessage) {
	a.summarizePage(page, messages)
	if len(messages) > 0 {
		a.cache.Store(&page.content, messages)
		return
	}
	a.cache.Discard(&page.content)
	index := a.searchPage(page.lastNumber)
	a.pages = slices.Delete(a.pages, index, index+1)
}

// findPageFor returns the page to which number belongs, or nil. The numbers of a new page have the same quotient by pageLength.
func (a *archive) findPageFor(number, pageLength uint64) *archivePage {
	index := a.searchPage(number)
	switch {
	case index < len(a.pages) && a.pages[index].firstNumber/pageLength <= number/pageLength:
		return a.pages[index]
	case index > 0 && a.pages[index-1].firstNumber/pageLength == number/pageLength:
		return a.pages[index-1]
	default:
		return nil
	}
}

// addEntries adds the first of entries, and those that follow it in the same page. It returns their count.
func (a *archive) addEntries(entries []*entry, pageLength uint64) (page *archivePage, count int) {
	first := entries[0].number
	page = a.findPageFor(first, pageLength)
	for count < len(entries) && entries[count].number/pageLength == first/pageLength && a.findPageFor(entries[count].number, pageLength) == page {
		count++
	}
	var messages []*archivedMessage
	if page == nil {
		page = &archivePage{}
		a.pages = slices.Insert(a.pages, a.searchPage(first), page)
	} else {
		messages = a.loadPage(page)
	}
	for _, e := range entries[:count] {
		index, _ := searchArchivedNumber(messages, e.number)
		messages = slices.Insert(messages, index, packMessage(e, messages))
		a.addKey(&e.acceptance)
	}
	a.storePage(page, messages)
	return page, count
}

func searchArchivedNumber(messages []*archivedMessage, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(messages, number, func(m *archivedMessage, target uint64) int { return cmp.Compare(m.number, target) })
}

func (a *archive) addKey(accepted *acceptance) {
	if accepted.key != (idempotencyKey{}) {
		a.numbers[accepted.key.getPrefix()] = accepted.number
	}
}

func (a *archive) removeKey(key idempotencyKey) {
	if key != (idempotencyKey{}) {
		delete(a.numbers, key.getPrefix())
	}
}

func (a *archive) hasKeyPrefix(key idempotencyKey) bool {
	return key != idempotencyKey{} && a.numbers[key.getPrefix()] != 0
}

// findKey returns the message with key, or nil. A new key needs no read.
func (a *archive) findKey(key idempotencyKey) *archivedMessage {
	if !a.hasKeyPrefix(key) {
		return nil
	}
	number := a.numbers[key.getPrefix()]
	messages := a.loadPage(a.pages[a.searchPage(number)])
	if index, _ := searchArchivedNumber(messages, number); messages[index].key == key {
		return messages[index]
	}
	return nil
}

// findSequence returns the message of origin with sequence, or nil.
func (a *archive) findSequence(origin *sender, sequence uint64) *archivedMessage {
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
func (a *archive) listSpanMessages(origin *sender, span *archivedSpan, serials serialRange) (selected []*archivedMessage) {
	serials = span.intersect(serials)
	for _, m := range a.loadPage(span.page) {
		if serials.first <= m.header.Sequence && m.header.Sequence <= serials.last && m.header.Sender == origin.name {
			selected = append(selected, m)
		}
	}
	return selected
}

// searchSpan returns the index of the first span that ends at or after sequence.
func (s *sender) searchSpan(sequence uint64) int {
	return sort.Search(len(s.spans), func(i int) bool { return s.spans[i].last >= sequence })
}

func (s *sender) hasArchivedFrom(sequence uint64) bool {
	return len(s.spans) > 0 && s.spans[len(s.spans)-1].last >= sequence
}

// findSpan returns the span that covers sequence, or nil. The message itself may be recent or purged.
func (s *sender) findSpan(sequence uint64) *archivedSpan {
	if index := s.searchSpan(sequence); index < len(s.spans) && s.spans[index].first <= sequence {
		return &s.spans[index]
	}
	return nil
}

// replaceSpans sets the sender's spans in page, to which sequence belongs or belonged.
func (s *sender) replaceSpans(page *archivePage, sequence uint64, spans []archivedSpan) {
	start := s.searchSpan(sequence)
	end := start
	for start > 0 && s.spans[start-1].page == page {
		start--
	}
	for end < len(s.spans) && s.spans[end].page == page {
		end++
	}
	s.spans = slices.Replace(s.spans, start, end, spans...)
}

// computeSpans returns the spans of each sender of messages, which are those of page.
func computeSpans(page *archivePage, messages []*archivedMessage) map[message.Sender][]archivedSpan {
	bySender := map[message.Sender][]archivedSpan{}
	for _, m := range messages {
		spans := bySender[m.header.Sender]
		if len(spans) == 0 || spans[len(spans)-1].epoch != m.header.Epoch {
			spans = append(spans, archivedSpan{serialRange: newSerialRange(m.header.GetSerial()), page: page})
			bySender[m.header.Sender] = spans
		}
		span := &spans[len(spans)-1]
		span.last, span.lowestPriority = m.header.Sequence, max(span.lowestPriority, m.header.Priority)
		span.hasEffects = span.hasEffects || m.outcome == OutcomePending || mayBeAudited(&m.header, &m.terms)
	}
	return bySender
}
