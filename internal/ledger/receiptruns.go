package ledger

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// serialRange is the sequences first to last, inclusive, of one sender and epoch.
type serialRange struct {
	epoch       message.Epoch
	first, last uint64
}

func newSerialRange(serial message.Serial) serialRange {
	return serialRange{epoch: serial.Epoch, first: serial.Sequence, last: serial.Sequence}
}

func (r serialRange) precedes(other serialRange) bool {
	return r.epoch < other.epoch || r.epoch == other.epoch && r.last < other.first
}

func (r serialRange) overlaps(other serialRange) bool {
	return !r.precedes(other) && !other.precedes(r)
}

// intersect requires that the ranges overlap.
func (r serialRange) intersect(other serialRange) serialRange {
	return serialRange{epoch: r.epoch, first: max(r.first, other.first), last: min(r.last, other.last)}
}

func (r serialRange) getRange() serialRange { return r }

// searchRanges returns the bounds of the elements that overlap serials. The elements are disjoint and ascend.
func searchRanges[T interface{ getRange() serialRange }](elements []T, serials serialRange) (start, end int) {
	start = sort.Search(len(elements), func(i int) bool { return !elements[i].getRange().precedes(serials) })
	return start, start + sort.Search(len(elements)-start, func(i int) bool { return serials.precedes(elements[start+i].getRange()) })
}

// receiptRun has the receipts of all archived messages in a range. Each member has the same state in all of
// them that target it, so the receipts of one message are those of the run, restricted to its targets.
type receiptRun struct {
	serialRange
	// targets is a superset of the targets of each message. It is immutable.
	targets  memberset.Set
	receipts *receipts
}

// receiptRuns are disjoint and ascend. A run says nothing about a message that was not added to this list.
type receiptRuns []receiptRun

// findReceipts returns the unrestricted receipts of a message that was added.
func (l receiptRuns) findReceipts(serial message.Serial) *receipts {
	index, _ := searchRanges(l, newSerialRange(serial))
	return l[index].receipts
}

func (l *receiptRuns) addMessage(serial message.Serial, targets memberset.Set, current *receipts) {
	added := receiptRun{serialRange: newSerialRange(serial), targets: targets, receipts: current}
	index, end := searchRanges(*l, added.serialRange)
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
	if later := (*l)[index]; later.last > serials.last {
		later.first, (*l)[index].last = serials.last+1, serials.last
		*l = slices.Insert(*l, index+1, later)
	}
	if earlier := (*l)[index]; earlier.first < serials.first {
		earlier.last, (*l)[index].first = serials.first-1, serials.first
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
	case r.receipts == next.receipts && next.targets.IsSubsetOf(r.targets):
	case !r.agreesWith(next):
		return false
	case !next.targets.IsSubsetOf(r.targets):
		union := r.receipts.unite(next.receipts)
		if len(union.refusals) > maxRefusalCount/2 {
			return false // Each message keeps room for further details.
		}
		r.targets, r.receipts = r.targets.Union(next.targets), &union
	}
	r.last = next.last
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
	hasRefusalsOf := func(a, b *receipts) bool {
		return !slices.ContainsFunc(b.refusals, func(refusal Refusal) bool { return !areEqualInCommon(refusal.Members, a.getRefused(&refusal)) })
	}
	a, b := r.receipts, other.receipts
	return areEqualInCommon(a.awaited[LevelDelivered], b.awaited[LevelDelivered]) && areEqualInCommon(a.awaited[LevelApplied], b.awaited[LevelApplied]) &&
		hasRefusalsOf(a, b) && hasRefusalsOf(b, a)
}

// getRefused returns the members with the reason and the detail of refusal.
func (r *receipts) getRefused(refusal *Refusal) memberset.Set {
	if index := r.searchRefusal(refusal.Reason, refusal.Detail); index >= 0 {
		return r.refusals[index].Members
	}
	return nil
}

// unite returns the receipts for the targets of both r and other, which agree on their common ones.
func (r *receipts) unite(other *receipts) receipts {
	union := receipts{refusals: slices.Clone(r.refusals)}
	for level := range union.awaited {
		union.awaited[level] = r.awaited[level].Union(other.awaited[level])
	}
	for _, refusal := range other.refusals {
		switch index := union.searchRefusal(refusal.Reason, refusal.Detail); {
		case index >= 0:
			union.refusals[index].Members = union.refusals[index].Members.Union(refusal.Members)
		case union.getExpired().IsEmpty():
			union.refusals = append(union.refusals, refusal)
		default:
			union.refusals = slices.Insert(union.refusals, len(union.refusals)-1, refusal)
		}
	}
	return union
}

// restrictTo returns the receipts of a subset of the targets.
func (r *receipts) restrictTo(targets memberset.Set) *receipts {
	isOutside := func(refusal Refusal) bool { return !refusal.Members.IsSubsetOf(targets) }
	if r.awaited[LevelApplied].IsSubsetOf(targets) && !slices.ContainsFunc(r.refusals, isOutside) {
		return r
	}
	restricted := &receipts{awaited: levelSets{r.awaited[LevelDelivered].Intersection(targets), r.awaited[LevelApplied].Intersection(targets)}}
	for _, refusal := range r.refusals {
		refusal.Members = refusal.Members.Intersection(targets)
		if !refusal.Members.IsEmpty() {
			restricted.refusals = append(restricted.refusals, refusal)
		}
	}
	return restricted
}
