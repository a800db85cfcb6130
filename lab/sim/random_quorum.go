package sim

import (
	"slices"

	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// wholeLedger is a weight that no ledger tolerates beside another failure.
	wholeLedger = -1
)

// voterSet is the voters that a ledger may have at some time, and how many of them may fail.
type voterSet struct {
	voters         []int
	maxFailedCount int
}

// failureBudget admits faults while every ledger keeps a majority.
type failureBudget struct {
	scenario *scenario.Scenario
	sets     []voterSet
	admitted []scenario.FaultEvent
}

func (g *generator) newFailureBudget(voters [][]int, changes []scenario.VoterChange) *failureBudget {
	budget := &failureBudget{scenario: g.scenario}
	countMinority := func(set []int) int { return (len(set) - 1) / 2 }
	for _, set := range voters {
		budget.sets = append(budget.sets, voterSet{set, countMinority(set)})
	}
	for _, change := range changes {
		previous := voters[change.Site]
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, change.Voters))))
		budget.sets = append(budget.sets, voterSet{change.Voters, countMinority(change.Voters)},
			voterSet{union, min(countMinority(previous), countMinority(change.Voters))})
		if change.NextFault != nil {
			// It may start at any time after the change.
			reserved := *change.NextFault
			reserved.At, reserved.For = change.At, randomDuration+randomDrain
			budget.admitted = append(budget.admitted, reserved)
		}
	}
	return budget
}

func (b *failureBudget) admitFault(candidate scenario.FaultEvent) (isAdmitted bool) {
	if slices.ContainsFunc(b.sets, func(set voterSet) bool { return !b.keepsQuorum(set, &candidate) }) {
		return false
	}
	b.admitted = append(b.admitted, candidate)
	return true
}

// admitSequence counts a sequence as one long fault of the node of its first event.
func (b *failureBudget) admitSequence(sequence []scenario.FaultEvent) (isAdmitted bool) {
	whole := sequence[0]
	for _, event := range sequence {
		whole.For = max(whole.For, event.At+event.For-whole.At)
	}
	return b.admitFault(whole)
}

// keepsQuorum reports whether set keeps a majority if candidate is admitted.
// It assumes that all the faults that overlap candidate also overlap each other.
func (b *failureBudget) keepsQuorum(set voterSet, candidate *scenario.FaultEvent) bool {
	weight := b.countFailedVoters(set.voters, candidate)
	if weight == 0 {
		return true
	}
	for index := range b.admitted {
		event := &b.admitted[index]
		other := b.countFailedVoters(set.voters, event)
		if other == 0 || event.At > candidate.At+candidate.For+recoveryTime || candidate.At > event.At+event.For+recoveryTime {
			continue
		}
		if weight == wholeLedger || other == wholeLedger {
			return false
		}
		weight += other
	}
	return weight <= set.maxFailedCount
}

// countFailedVoters returns how many of a ledger's voters a fault can take from its majority.
func (b *failureBudget) countFailedVoters(ledger []int, event *scenario.FaultEvent) int {
	count := 0
	for _, voter := range ledger {
		site := b.scenario.Nodes[voter].SiteIndex
		if slices.Contains(event.Nodes, voter) || slices.Contains(event.Sites, site) {
			count++
		}
	}
	switch {
	case event.Action == scenario.ActionClockSkew:
		return 0
	case len(event.LeaderSites) > 0:
		// The leader is not known in advance, and may vote in any ledger that borrows voters.
		return 1
	case event.Action == scenario.ActionPartitionSite:
		return min(count, len(ledger)-count)
	case event.Action == scenario.ActionPowerLoss && len(event.Nodes) > 1 && count > 0:
		return wholeLedger
	}
	return min(count, 1)
}
