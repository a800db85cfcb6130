package ledger

import (
	"iter"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/message"
)

// blockLength is the number of messages that one summary covers.
const blockLength = 64

// lastSerial follows every message.
var lastSerial = message.Serial{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// openKind selects a set of targets whose state can still change.
type openKind uint8

const (
	awaitingDelivered openKind = iota
	awaitingApplied
	stillPending
	openKindCount
)

func (r *receipts) getOpen(kind openKind) memberset.Set {
	if kind == stillPending {
		return r.getPending()
	}
	return r.awaited[kind]
}

// stream has the messages of one sender to one site, in order. Claims are
// cumulative and repeat, so a search skips each block in which none of the
// claiming members is open. A member that never answers is open everywhere, but
// is in no claim and so costs nothing.
type stream struct {
	blocks []block
}

type block struct {
	// items is never empty.
	items []streamItem
	// open has, for each kind, a superset of the union over items. A search tightens it.
	open [openKindCount]memberset.Set
}

// streamItem refers to the delivery of entry at slot.
type streamItem struct {
	entry *entry
	slot  int
}

func (i streamItem) getReceipts() *receipts { return i.entry.progress.getReceipts(i.slot) }

func (s *stream) append(item streamItem, current *receipts) {
	if len(s.blocks) == 0 || len(s.blocks[len(s.blocks)-1].items) == blockLength {
		s.blocks = append(s.blocks, block{})
	}
	last := &s.blocks[len(s.blocks)-1]
	last.items = append(last.items, item)
	for kind := range openKindCount {
		last.open[kind].AddAll(current.getOpen(kind))
	}
}

// findOpen yields the messages in [first, last] in which one of *members is open.
// The loop body may replace their receipts, and may shrink *members.
func (s *stream) findOpen(kind openKind, first, last message.Serial, members *memberset.Set) iter.Seq[streamItem] {
	return func(yield func(streamItem) bool) {
		for i, end := s.searchBlock(first), min(s.searchBlock(last)+1, len(s.blocks)); i < end && !members.IsEmpty(); i++ {
			if current := &s.blocks[i]; current.open[kind].Intersects(*members) && !current.scan(kind, first, last, members, yield) {
				return
			}
		}
	}
}

// searchBlock returns the position of the first block that ends at or after serial.
func (s *stream) searchBlock(serial message.Serial) int {
	position, _ := slices.BinarySearchFunc(s.blocks, serial, func(b block, target message.Serial) int {
		return b.items[len(b.items)-1].entry.getSerial().Compare(target)
	})
	return position
}

func (b *block) scan(kind openKind, first, last message.Serial, members *memberset.Set, yield func(streamItem) bool) (keepGoing bool) {
	start, _ := slices.BinarySearchFunc(b.items, first, compareItem)
	end, includesLast := slices.BinarySearchFunc(b.items, last, compareItem)
	if includesLast {
		end++
	}
	hasMatch := false
	for _, item := range b.items[start:max(start, end)] {
		if item.getReceipts().getOpen(kind).Intersects(*members) {
			if hasMatch = true; !yield(item) {
				return false
			}
		}
	}
	if !hasMatch && end-start == len(b.items) {
		// No member is open in any item, so the summary can drop them all.
		b.open[kind] = b.open[kind].Difference(*members)
	}
	return true
}

func compareItem(item streamItem, serial message.Serial) int {
	return item.entry.getSerial().Compare(serial)
}

// dropPurged removes the purged messages, of which none follows through.
func (s *stream) dropPurged(through message.Serial) {
	for i := range min(s.searchBlock(through)+1, len(s.blocks)) {
		s.blocks[i].items = slices.DeleteFunc(s.blocks[i].items, func(item streamItem) bool { return item.entry.progress.isPurged })
	}
	s.blocks = slices.DeleteFunc(s.blocks, func(b block) bool { return len(b.items) == 0 })
}
