package inbox

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/model/message"
)

// Disposition is what an application states about a range of entries.
type Disposition uint8

const (
	// Handled means that it has acted on the messages. Nothing else makes them applied.
	Handled Disposition = iota
	// Skipped means that it has got the messages, and does not state that it has acted on them.
	Skipped
	// Missed means that it has got a gap notice instead.
	Missed
	// bypassed is derived by the inbox: the application went from one epoch to a later one without an entry there.
	bypassed
	dispositionCount
)

// Range covers the messages of one sender in Epoch, with a sequence in [First, Last], that targeted the node in its Membership.
type Range struct {
	Epoch       message.Epoch
	First, Last uint64
	Disposition Disposition
	// IsSkippedGap marks a Missed range whose notice the application has skipped. Like Skipped, it passes no earlier entry.
	IsSkippedGap bool
	// Membership is zero until a commit has summarized the range.
	Membership Membership
}

// End returns the serial of the last message in the range.
func (r Range) End() message.Serial { return message.Serial{Epoch: r.Epoch, Sequence: r.Last} }

// hasSameKind reports whether r and next differ only in their sequences.
func (r Range) hasSameKind(next Range) bool {
	return r.Epoch == next.Epoch && r.Disposition == next.Disposition && r.IsSkippedGap == next.IsSkippedGap && r.Membership == next.Membership
}

// IsFollowedBy reports whether one range states exactly r and next, which must not end before r.
func (r Range) IsFollowedBy(next Range) bool {
	return r.hasSameKind(next) && next.First-1 <= r.Last
}

func (r Range) containsRange(other Range) bool {
	return r.hasSameKind(other) && r.First <= other.First && other.Last <= r.Last
}

// Ranges is one sender's part of a cursor, in order of End. It is immutable. Each range is a statement
// of the application, and no Handled one overlaps a Skipped one, so dropping one can lose a receipt but cannot invent one.
type Ranges []Range

// Cursor has the ranges of each sender.
type Cursor map[message.Sender]Ranges

// NewRanges sorts and joins ranges. It neither drops a sequence, nor adds one. A sequence that is stated both ways becomes Skipped.
func NewRanges(ranges ...Range) Ranges {
	ranges = subtractSkipped(ranges)
	// All pointer types share one instantiation of SortFunc, which keeps a robot's program small. Equal ends keep their order.
	indexes, order := make([]int, len(ranges)), make([]*int, len(ranges))
	for index := range ranges {
		indexes[index], order[index] = index, &indexes[index]
	}
	slices.SortFunc(order, func(a, b *int) int { return cmp.Or(ranges[*a].End().Compare(ranges[*b].End()), *a-*b) })
	var result Ranges
	for _, index := range order {
		result = result.appendRange(ranges[*index])
	}
	return result
}

// subtractSkipped removes the Skipped sequences from the Handled ranges.
func subtractSkipped(ranges []Range) []Range {
	var skipped serialSet
	for _, stated := range ranges {
		if stated.Disposition == Skipped {
			skipped.addRange(getSerialRange(stated))
		}
	}
	if len(skipped) == 0 {
		return ranges
	}
	result := make([]Range, 0, len(ranges))
	for _, stated := range ranges {
		if stated.Disposition == Handled {
			result = skipped.appendComplement(result, stated)
		} else {
			result = append(result, stated)
		}
	}
	return result
}

// findTrailingSkips returns the index from which r has only skips.
func (r Ranges) findTrailingSkips() int {
	index := len(r)
	for index > 0 && (r[index-1].Disposition == Skipped || r[index-1].IsSkippedGap) {
		index--
	}
	return index
}

// GetPosition returns the last entry that the application has passed, or zero.
func (r Ranges) GetPosition() message.Serial {
	if len(r) == 0 {
		return message.Serial{}
	}
	return r[len(r)-1].End()
}

// appendRange may overwrite r. added must not end before it.
func (r Ranges) appendRange(added Range) Ranges {
	for len(r) > 0 {
		last := r[len(r)-1]
		if !last.IsFollowedBy(added) {
			break
		}
		added.First, r = min(added.First, last.First), r[:len(r)-1]
	}
	return append(r, added)
}

// Extend returns r followed by later, which must be in order and must not end before r. It neither drops a range, nor adds a sequence.
func (r Ranges) Extend(later []Range) Ranges {
	if len(later) == 0 {
		return r
	}
	result := append(make(Ranges, 0, len(r)+min(len(later), 2)), r...)
	for _, next := range later {
		result = result.appendRange(next)
	}
	return result
}

// Add is Extend for one range at any position.
func (r Ranges) Add(added Range) Ranges {
	index := sort.Search(len(r), func(index int) bool { return !added.End().After(r[index].End()) })
	if index < len(r) && r[index].containsRange(added) {
		return r
	}
	if index == len(r) {
		return r.Extend([]Range{added})
	}
	return NewRanges(slices.Concat(r[:index], Ranges{added}, r[index:])...)
}

// GetRange returns the statement that the application has handled the entry: a message as Handled, and a gap notice as Missed.
func (e Entry) GetRange() Range {
	if gap := e.Gap; gap != nil {
		return Range{Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Disposition: Missed}
	}
	serial := e.Header.ID.Serial
	return Range{Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence}
}
