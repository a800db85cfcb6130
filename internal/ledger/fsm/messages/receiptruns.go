package messages

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// serialRange is the sequences first to last, inclusive, of one sender and epoch.
type serialRange struct {
	epoch       message.Epoch
	First, Last uint64
}

func newSerialRange(serial message.Serial) serialRange {
	return serialRange{epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence}
}

func (r serialRange) precedes(other serialRange) bool {
	return r.epoch < other.epoch || r.epoch == other.epoch && r.Last < other.First
}

func (r serialRange) overlaps(other serialRange) bool {
	return !r.precedes(other) && !other.precedes(r)
}

// Intersect requires that the ranges overlap.
func (r serialRange) Intersect(other serialRange) serialRange {
	return serialRange{epoch: r.epoch, First: max(r.First, other.First), Last: min(r.Last, other.Last)}
}

func (r serialRange) getRange() serialRange { return r }

// SearchRanges returns the bounds of the elements that overlap serials. The elements are disjoint and ascend.
func SearchRanges[T interface{ getRange() serialRange }](elements []T, serials serialRange) (start, end int) {
	start = sort.Search(len(elements), func(i int) bool { return !elements[i].getRange().precedes(serials) })
	return start, start + sort.Search(len(elements)-start, func(i int) bool { return serials.precedes(elements[start+i].getRange()) })
}

// receiptRun has the receipts of all archived messages in a range. Each member has the same state in all of
// them that target it, so the receipts of one message are those of the run, restricted to its targets.
type receiptRun struct {
	serialRange
	// targets is a superset of the targets of each message. It is immutable.
	targets  memberset.Set
	Receipts *Receipts
}

// receiptRuns are disjoint and ascend. A run says nothing about a message that was not added to this list.
type receiptRuns []receiptRun

// findReceipts returns the unrestricted receipts of a message that was added.
func (l receiptRuns) findReceipts(serial message.Serial) *Receipts {
	index, _ := SearchRanges(l, newSerialRange(serial))
	return l[index].Receipts
}

func (l *receiptRuns) addMessage(serial message.Serial, targets memberset.Set, current *Receipts) {
	added := receiptRun{serialRange: newSerialRange(serial), targets: targets, Receipts: current}
	index, end := SearchRanges(*l, added.serialRange)
	if index < end {
		index = l.splitRun(index, added.serialRange)
		(*l)[index] = added
	} else {
		*l = slices.Insert(*l, index, added)
	}
	l.mergeRuns(index, index+1)
}

// splitRun separates the part of a run that is within serials from the rest, and returns the index of that part.
func (l *receiptRuns) splitRun(index int, serials serialRange) int {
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

// mergeRuns merges the runs from start to end, exclusive, with each other and with their neighbors where they agree.
func (l *receiptRuns) mergeRuns(start, end int) {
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
func (r *receiptRun) extendRun(next *receiptRun) bool {
	switch {
	case r.epoch != next.epoch:
		return false
	case r.Receipts == next.Receipts && next.targets.IsSubsetOf(r.targets):
	case !r.agreesWith(next):
		return false
	case !next.targets.IsSubsetOf(r.targets):
		union := r.Receipts.unite(next.Receipts)
		if len(union.Refusals) > MaxRefusalCount/2 {
			return false // Each message keeps room for further details.
		}
		r.targets, r.Receipts = r.targets.Union(next.targets), &union
	}
	r.Last = next.Last
	return true
}

func (r *receiptRun) agreesWith(other *receiptRun) bool {
	areEqualInCommon := func(a, b memberset.Set) bool {
		for i := range min(len(r.targets), len(other.targets)) {
			if (getWord(a, i)^getWord(b, i))&r.targets[i]&other.targets[i] != 0 {
				return false
			}
		}
		return true
	}
	hasRefusalsOf := func(a, b *Receipts) bool {
		return !slices.ContainsFunc(b.Refusals, func(refusal protocol.Refusal) bool { return !areEqualInCommon(refusal.Members, a.getRefused(&refusal)) })
	}
	a, b := r.Receipts, other.Receipts
	return areEqualInCommon(a.Awaited[protocol.LevelDelivered], b.Awaited[protocol.LevelDelivered]) && areEqualInCommon(a.Awaited[protocol.LevelApplied], b.Awaited[protocol.LevelApplied]) &&
		hasRefusalsOf(a, b) && hasRefusalsOf(b, a)
}

// getRefused returns the members with the reason and the detail of refusal.
func (r *Receipts) getRefused(refusal *protocol.Refusal) memberset.Set {
	if index := r.searchRefusal(refusal.Reason, refusal.Detail); index >= 0 {
		return r.Refusals[index].Members
	}
	return nil
}

// unite returns the receipts for the targets of both r and other, which agree on their common ones.
func (r *Receipts) unite(other *Receipts) Receipts {
	union := Receipts{Refusals: slices.Clone(r.Refusals)}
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

// restrictTo returns the receipts of a subset of the targets.
func (r *Receipts) restrictTo(targets memberset.Set) *Receipts {
	isOutside := func(refusal protocol.Refusal) bool { return !refusal.Members.IsSubsetOf(targets) }
	if r.Awaited[protocol.LevelApplied].IsSubsetOf(targets) && !slices.ContainsFunc(r.Refusals, isOutside) {
		return r
	}
	restricted := &Receipts{Awaited: LevelSets{r.Awaited[protocol.LevelDelivered].Intersection(targets), r.Awaited[protocol.LevelApplied].Intersection(targets)}}
	for _, refusal := range r.Refusals {
		refusal.Members = refusal.Members.Intersection(targets)
		if !refusal.Members.IsEmpty() {
			restricted.Refusals = append(restricted.Refusals, refusal)
		}
	}
	return restricted
}
