package inbox

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxRangeCount bounds the ranges of one sender that Ranges.Add keeps.
const MaxRangeCount = 32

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

// Range covers the messages of one sender in Epoch, with a sequence in [First, Last], that targeted this node.
type Range struct {
	Epoch       message.Epoch
	First, Last uint64
	Disposition Disposition
	// IsContinuation means that the preceding range is Handled like this one, in the same epoch, and that the application
	// added this one next. It must state each entry that it gets, so the sequences between them targeted other nodes.
	IsContinuation bool
}

// End returns the serial of the last message in the range.
func (r Range) End() message.Serial { return message.Serial{Epoch: r.Epoch, Sequence: r.Last} }

func (r Range) containsRange(other Range) bool {
	return r.Epoch == other.Epoch && r.Disposition == other.Disposition && r.First <= other.First && other.Last <= r.Last
}

// Ranges is one sender's part of a cursor, in order of End. It is immutable. Each range is a statement
// of the application, so dropping one can lose a receipt but cannot invent one.
type Ranges []Range

// Cursor has the ranges of each sender.
type Cursor map[message.Sender]Ranges

// NewRanges sorts and joins ranges, which it overwrites. It neither drops one, nor adds a sequence.
func NewRanges(ranges ...Range) Ranges {
	sort.SliceStable(ranges, func(a, b int) bool { return ranges[b].End().After(ranges[a].End()) })
	result := Ranges(ranges[:0])
	for _, next := range ranges {
		result = result.appendRange(next)
	}
	return result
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
		isAlike := last.Epoch == added.Epoch && last.Disposition == added.Disposition
		if !isAlike || added.First-1 > last.Last {
			added.IsContinuation = added.IsContinuation && isAlike
			return append(r, added)
		}
		added.IsContinuation = last.IsContinuation && last.First <= added.First
		added.First, r = min(added.First, last.First), r[:len(r)-1]
	}
	added.IsContinuation = false
	return append(r, added)
}

// Add returns r with the application's next statement. Beyond MaxRangeCount,
// it joins the oldest continuation to its predecessor, or else drops the oldest range.
func (r Ranges) Add(added Range) Ranges {
	index := sort.Search(len(r), func(index int) bool { return !added.End().After(r[index].End()) })
	if index < len(r) && r[index].containsRange(added) {
		return r
	}
	isLast := index == len(r)
	added.IsContinuation = isLast && added.Disposition == Handled
	if isLast && index > 0 && added.Disposition == Skipped && r[index-1].Disposition == Skipped && r[index-1].Epoch == added.Epoch {
		added.First = min(added.First, r[index-1].Last+1) // Neither range makes a message applied, so exactness gains nothing.
	}
	result := append(make(Ranges, 0, len(r)+1), r[:index]...).appendRange(added)
	for _, later := range r[index:] {
		result = result.appendRange(later)
	}
	for count := len(result); count > max(MaxRangeCount, len(r)); count-- {
		if index := slices.IndexFunc(result, func(r Range) bool { return r.IsContinuation }); index > 0 {
			result[index-1].Last = result[index].Last
			result = append(result[:index], result[index+1:]...)
		} else {
			result = result[1:]
		}
	}
	return result
}

// GetRange returns the statement that the application has handled the entry: a message as Handled, and a gap notice as Missed.
func (e Entry) GetRange() Range {
	if gap := e.Gap; gap != nil {
		return Range{Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Disposition: Missed}
	}
	serial := e.Header.ID.Serial
	return Range{Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence}
}
