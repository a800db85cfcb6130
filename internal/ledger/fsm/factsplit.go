package fsm

import (
	"cmp"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// maxSplitCount bounds the facts that are split against each other, which takes quadratic time.
const maxSplitCount = 128

// SplitOverlaps returns facts that state the same, and reorders its argument. Devices confirm in bursts that end at
// different messages, so many facts overlap. After the split, every voter updates a message once and not once for each.
func SplitOverlaps(facts []receipt.Fact) (split []receipt.Fact) {
	// Confirmations commute with each other, but not with a refusal of the same message.
	for start, end := 0, 0; end <= len(facts); end++ {
		if end == len(facts) || facts[end].Outcome == receipt.Refused {
			slices.SortStableFunc(facts[start:end], compareFactKinds)
			start = end + 1
		}
	}
	for len(facts) > 0 {
		count := 1
		for count < min(len(facts), maxSplitCount) && isSplittable(&facts[0]) && compareFactKinds(facts[0], facts[count]) == 0 {
			count++
		}
		if areDisjoint(facts[:count]) {
			split = append(split, facts[:count]...)
		} else {
			split = appendDisjointFacts(split, facts[:count])
		}
		facts = facts[count:]
	}
	return split
}

// isSplittable excludes a refusal, whose detail each part would have to repeat. Repeating incarnations is worthwhile
// only for the long ranges of Applied facts. The last message of a fact about the zones' state has a meaning of its own.
func isSplittable(fact *receipt.Fact) bool {
	if len(fact.Incarnations) > 0 {
		return fact.Outcome == receipt.Applied && !zonestate.IsReserved(fact.Sender)
	}
	return fact.Outcome != receipt.Refused
}

// areDisjoint reports whether each range follows the one before it.
func areDisjoint(facts []receipt.Fact) bool {
	for i := range len(facts) - 1 {
		if facts[i+1].First <= facts[i].Last {
			return false
		}
	}
	return true
}

func compareFactKinds(a, b receipt.Fact) int {
	return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Outcome, b.Outcome),
		cmp.Compare(min(len(a.Incarnations), 1), min(len(b.Incarnations), 1)))
}

// appendDisjointFacts appends one fact for each range between two bounds of facts, which differ only in range and members.
func appendDisjointFacts(split, facts []receipt.Fact) []receipt.Fact {
	starts := make([]uint64, 0, 2*len(facts))
	for i := range facts {
		starts = append(starts, facts[i].First, min(facts[i].Last, math.MaxUint64-1)+1)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	var parts receipt.Batch
	for i, start := range starts[:len(starts)-1] {
		for _, part := range facts {
			if part.First <= start && start <= part.Last {
				part.First, part.Last = start, starts[i+1]-1
				parts.AddFact(&part)
			}
		}
	}
	return append(split, parts.Take()...)
}
