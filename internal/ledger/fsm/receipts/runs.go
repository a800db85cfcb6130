package receipts

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// SerialRange is the sequences first to last, inclusive, of one sender and epoch.
type SerialRange struct {
	Epoch       message.Epoch
	First, Last uint64
}

// NewSerialRange returns the range that has only serial.
func NewSerialRange(serial message.Serial) SerialRange {
	return SerialRange{Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence}
}

func (r SerialRange) precedes(other SerialRange) bool {
	return r.Epoch < other.Epoch || r.Epoch == other.Epoch && r.Last < other.First
}

// Overlaps reports whether the ranges have a serial in common.
func (r SerialRange) Overlaps(other SerialRange) bool {
	return !r.precedes(other) && !other.precedes(r)
}

// Intersect requires that the ranges overlap.
func (r SerialRange) Intersect(other SerialRange) SerialRange {
	return SerialRange{Epoch: r.Epoch, First: max(r.First, other.First), Last: min(r.Last, other.Last)}
}

func (r SerialRange) getRange() SerialRange { return r }

// SearchRanges returns the bounds of the elements that overlap serials. The elements are disjoint and ascend.
func SearchRanges[T interface{ getRange() SerialRange }](elements []T, serials SerialRange) (start, end int) {
	start = sort.Search(len(elements), func(i int) bool { return !elements[i].getRange().precedes(serials) })
	return start, start + sort.Search(len(elements)-start, func(i int) bool { return serials.precedes(elements[start+i].getRange()) })
}

// Run has the receipts of all archived messages in a range. Each member has the same state in all of
// them that target it, so the receipts of one message are those of the run, restricted to its targets.
type Run struct {
	SerialRange
	// Targets is a superset of the targets of each message. It is immutable.
	Targets  memberset.Set
	Receipts *State
}

// Runs are disjoint and ascend. A run says nothing about a message that was not added to this list.
type Runs []Run

// FindReceipts returns the unrestricted receipts of a message that was added.
func (l Runs) FindReceipts(serial message.Serial) *State {
	index, _ := SearchRanges(l, NewSerialRange(serial))
	return l[index].Receipts
}

// AddMessage sets the receipts of the message with serial, in place of any run that covers it.
func (l *Runs) AddMessage(serial message.Serial, targets memberset.Set, current *State) {
	added := Run{SerialRange: NewSerialRange(serial), Targets: targets, Receipts: current}
	index, end := SearchRanges(*l, added.SerialRange)
	if index < end {
		index = l.SplitRun(index, added.SerialRange)
		(*l)[index] = added
	} else {
		*l = slices.Insert(*l, index, added)
	}
	l.MergeRuns(index, index+1)
}

// SplitRun separates the part of a run that is within serials from the rest, and returns the index of that part.
func (l *Runs) SplitRun(index int, serials SerialRange) int {
	if later := (*l)[index]; later.Last > serials.Last {
		later.First, (*l)[index].Last = serials.Last+1, serials.Last
		*l = slices.Insert(*l, index+1, later)
	}
	if earlier := (*l)[index]; earlier.First < serials.First {
		earlier.Last, (*l)[index].First = serials.First-1, serials.First
		*l = slices.Insert(*l, index, earlier)
		index++
	}
	return index
}

// MergeRuns merges the runs from start to end, exclusive, with each other and with their neighbors where they agree.
func (l *Runs) MergeRuns(start, end int) {
	runs, kept := *l, max(start-1, 0)
	end = min(end+1, len(runs))
	for i := kept + 1; i < end; i++ {
		if !runs[kept].extendRun(&runs[i]) {
			kept++
			runs[kept] = runs[i]
		}
	}
	*l = slices.Delete(runs, kept+1, end)
}

// extendRun extends r through next, unless a common target has different states in them.
func (r *Run) extendRun(next *Run) bool {
	switch {
	case r.Epoch != next.Epoch:
		return false
	case r.Receipts == next.Receipts && next.Targets.IsSubsetOf(r.Targets):
	case !r.agreesWith(next):
		return false
	case !next.Targets.IsSubsetOf(r.Targets):
		union := r.Receipts.unite(next.Receipts)
		if len(union.Refusals) > MaxRefusalCount/2 {
			return false // Each message keeps room for further details.
		}
		r.Targets, r.Receipts = r.Targets.Union(next.Targets), &union
	}
	r.Last = next.Last
	return true
}

func (r *Run) agreesWith(other *Run) bool {
	areEqualInCommon := func(a, b memberset.Set) bool {
		for i := range min(len(r.Targets), len(other.Targets)) {
			if (getWord(a, i)^getWord(b, i))&r.Targets[i]&other.Targets[i] != 0 {
				return false
			}
		}
		return true
	}
	hasRefusalsOf := func(a, b *State) bool {
		return !slices.ContainsFunc(b.Refusals, func(refusal protocol.Refusal) bool { return !areEqualInCommon(refusal.Members, a.getRefused(&refusal)) })
	}
	a, b := r.Receipts, other.Receipts
	return areEqualInCommon(a.Awaited[protocol.LevelDelivered], b.Awaited[protocol.LevelDelivered]) && areEqualInCommon(a.Awaited[protocol.LevelApplied], b.Awaited[protocol.LevelApplied]) &&
		hasRefusalsOf(a, b) && hasRefusalsOf(b, a)
}

// getRefused returns the members with the reason and the detail of refusal.
func (r *State) getRefused(refusal *protocol.Refusal) memberset.Set {
	if index := r.searchRefusal(refusal.Reason, refusal.Detail); index >= 0 {
		return r.Refusals[index].Members
	}
	return nil
}

// unite returns the receipts for the targets of both r and other, which agree on their common ones.
func (r *State) unite(other *State) State {
	union := State{Refusals: slices.Clone(r.Refusals)}
	for level := range union.Awaited {
		union.Awaited[level] = r.Awaited[level].Union(other.Awaited[level])
	}
	for _, refusal := range other.Refusals {
		switch index := union.searchRefusal(refusal.Reason, refusal.Detail); {
		case index >= 0:
			union.Refusals[index].Members = union.Refusals[index].Members.Union(refusal.Members)
		case union.getExpired().IsEmpty():
			union.Refusals = append(union.Refusals, refusal)
		default:
			union.Refusals = slices.Insert(union.Refusals, len(union.Refusals)-1, refusal)
		}
	}
	return union
}

// RestrictTo returns the receipts of a subset of the targets.
func (r *State) RestrictTo(targets memberset.Set) *State {
	isOutside := func(refusal protocol.Refusal) bool { return !refusal.Members.IsSubsetOf(targets) }
	if r.Awaited[protocol.LevelApplied].IsSubsetOf(targets) && !slices.ContainsFunc(r.Refusals, isOutside) {
		return r
	}
	restricted := &State{Awaited: LevelSets{r.Awaited[protocol.LevelDelivered].Intersection(targets), r.Awaited[protocol.LevelApplied].Intersection(targets)}}
	for _, refusal := range r.Refusals {
		refusal.Members = refusal.Members.Intersection(targets)
		if !refusal.Members.IsEmpty() {
			restricted.Refusals = append(restricted.Refusals, refusal)
		}
	}
	return restricted
}

// HasPending reports whether one of members is pending in a run that overlaps serials.
func (l Runs) HasPending(serials SerialRange, members memberset.Set) bool {
	start, end := SearchRanges(l, serials)
	return slices.ContainsFunc(l[start:end], func(run Run) bool { return run.Receipts.GetPending().Intersects(members) })
}
