package messages

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// BlockLength is the number of messages that one summary covers.
	BlockLength = 32
	// RecentBlockCount or more blocks stay out of the common summary, because receipts for them are still arriving.
	// As many join it at once, since each addition can cost every member one pass over all blocks.
	RecentBlockCount = 12
)

// lastSerial follows every message.
var lastSerial = message.Serial{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// stream has the messages of one sender to one site, in order. Claims are
// cumulative and repeat, so a search skips each block in which none of the
// claiming members is open, and usually all old blocks at once. A member that
// never answers is open everywhere, but is in no claim and so costs nothing.
type stream struct {
	blocks []block
	// oldOpen summarizes the first oldCount blocks, as block.open does its items.
	oldOpen  [receipts.OpenKindCount]memberset.Set
	oldCount int
	// Runs has the receipts of the archived messages, and blocks the recent messages.
	Runs [2]receipts.Runs
}

type block struct {
	// items is never empty. No item follows last, or precedes first.
	items       []StreamItem
	first, last message.Serial
	// open has, for each kind, a superset of the union over items. A search tightens it.
	open [receipts.OpenKindCount]memberset.Set
}

// StreamItem refers to the delivery of entry at slot.
type StreamItem struct {
	Entry *Entry
	Slot  int
}

// GetReceipts returns the current receipts of the delivery.
func (i StreamItem) GetReceipts() *receipts.State { return i.Entry.Progress.GetReceipts(i.Slot) }

func (s *stream) appendItem(item StreamItem, current *receipts.State) {
	serial := item.Entry.GetSerial()
	if len(s.blocks) == s.oldCount || len(s.blocks[len(s.blocks)-1].items) == BlockLength {
		// Many streams never fill their first block.
		s.blocks = append(s.blocks, block{first: serial, items: make([]StreamItem, 0, min(len(s.blocks), 1)*BlockLength)})
	}
	if len(s.blocks)-s.oldCount > 2*RecentBlockCount {
		for range RecentBlockCount {
			for kind := range receipts.OpenKindCount {
				s.oldOpen[kind].AddAll(s.blocks[s.oldCount].open[kind])
			}
			s.oldCount++
		}
	}
	newest := &s.blocks[len(s.blocks)-1]
	newest.items, newest.last = append(newest.items, item), serial
	for kind := range receipts.OpenKindCount {
		newest.open[kind].AddAll(current.GetOpen(kind))
	}
}

// memberProbe tests many sets against one that can only shrink. Most facts have one member, and so one word that is not zero.
type memberProbe struct {
	members   *memberset.Set
	firstWord int
}

func newMemberProbe(members *memberset.Set) memberProbe {
	return memberProbe{members: members, firstWord: max(slices.IndexFunc(*members, func(word uint64) bool { return word != 0 }), 0)}
}

func (p memberProbe) intersects(other memberset.Set) bool {
	return min(len(other), len(*p.members)) > p.firstWord && other[p.firstWord:].Intersects((*p.members)[p.firstWord:])
}

// FindOpen yields the messages in [first, last] in which one of *members is open.
// The loop body may replace their receipts, and may shrink *members.
func (s *stream) FindOpen(kind receipts.OpenKind, first, last message.Serial, members *memberset.Set) iter.Seq[StreamItem] {
	return func(yield func(StreamItem) bool) {
		start, probe := s.oldCount, newMemberProbe(members)
		if probe.intersects(s.oldOpen[kind]) {
			start = 0
			defer s.tightenOldSummary(kind, members)
		}
		for i := s.searchBlock(start, first); i < len(s.blocks) && !s.blocks[i].first.After(last) && !members.IsEmpty(); i++ {
			if current := &s.blocks[i]; probe.intersects(current.open[kind]) && !current.scanItems(kind, first, last, probe, yield) {
				return
			}
		}
	}
}

// tightenOldSummary drops those of *members that no old block has in its summary.
func (s *stream) tightenOldSummary(kind receipts.OpenKind, members *memberset.Set) {
	closed := s.oldOpen[kind].Intersection(*members)
	for i := s.oldCount - 1; i >= 0 && !closed.IsEmpty(); i-- {
		closed.RemoveAll(s.blocks[i].open[kind])
	}
	s.oldOpen[kind].RemoveAll(closed)
}

// searchBlock returns the position of the first block from start on that ends at or after serial.
func (s *stream) searchBlock(start int, serial message.Serial) int {
	return start + sort.Search(len(s.blocks)-start, func(i int) bool { return !serial.After(s.blocks[start+i].last) })
}

func (b *block) scanItems(kind receipts.OpenKind, first, last message.Serial, probe memberProbe, yield func(StreamItem) bool) (keepGoing bool) {
	start, end := 0, len(b.items)
	if first.After(b.first) {
		start, _ = slices.BinarySearchFunc(b.items, first, compareItem)
	}
	if b.last.After(last) {
		end = sort.Search(end, func(i int) bool { return b.items[i].Entry.GetSerial().After(last) })
	}
	// Consecutive messages often share their receipts.
	var closed *receipts.State
	hasMatch := false
	for _, item := range b.items[start:max(start, end)] {
		current := item.GetReceipts()
		if current == closed || !probe.intersects(current.GetOpen(kind)) {
			closed = current
			continue
		}
		hasMatch = true
		if !yield(item) {
			return false
		}
	}
	if !hasMatch && end-start == len(b.items) {
		// No member is open in any item, so the summary can drop them all.
		b.open[kind].RemoveAll(*probe.members)
	}
	return true
}

func compareItem(item StreamItem, serial message.Serial) int {
	return item.Entry.GetSerial().Compare(serial)
}

// dropRemoved removes the archived and purged messages, of which none follows through.
func (s *stream) dropRemoved(through message.Serial) {
	for i := range min(s.searchBlock(0, through)+1, len(s.blocks)) {
		s.blocks[i].items = slices.DeleteFunc(s.blocks[i].items, func(item StreamItem) bool { return item.Entry.Progress.Location != InMemory })
	}
	for _, old := range s.blocks[:s.oldCount] {
		if len(old.items) == 0 {
			s.oldCount--
		}
	}
	s.blocks = slices.DeleteFunc(s.blocks, func(b block) bool { return len(b.items) == 0 })
}
