package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

// maxSplitCount bounds the facts that are split against each other, which takes quadratic time.
const maxSplitCount = 128

// splitOverlaps returns facts that state the same, and reorders its argument. Devices confirm in bursts that end at
// different messages, so many facts overlap. After the split, every voter updates a message once and not once for each.
func splitOverlaps(facts []receipt.Fact) (split []receipt.Fact) {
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
		if count == 1 {
			split = append(split, facts[0])
		} else {
			split = appendDisjointFacts(split, facts[:count])
		}
		facts = facts[count:]
	}
	return split
}

// isSplittable excludes a fact whose detail or incarnations each part would have to repeat.
func isSplittable(fact *receipt.Fact) bool {
	return fact.Outcome != receipt.Refused && len(fact.Incarnations) == 0
}

func compareFactKinds(a, b receipt.Fact) int {
	return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Outcome, b.Outcome),
		cmp.Compare(min(len(a.Incarnations), 1), min(len(b.Incarnations), 1)))
}

// appendDisjointFacts appends one fact for each range between two bounds of facts, which differ only in range and members.
func appendDisjointFacts(split, facts []receipt.Fact) []receipt.Fact {
	starts := make([]uint64, 0, 2*len(facts))
	for i := range facts {
		starts = append(starts, facts[i].First, facts[i].Last+1)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for i, start := range starts[:len(starts)-1] {
		part := receipt.Fact{Claim: facts[0].Claim}
		part.First, part.Last = start, starts[i+1]-1
		for j := range facts {
			if facts[j].First <= start && start <= facts[j].Last {
				part.Members.AddAll(facts[j].Members)
			}
		}
		if !part.Members.IsEmpty() {
			split = append(split, part)
		}
	}
	return split
}
