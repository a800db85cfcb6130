package ledger

import (
	"iter"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// isWithdrawal reports whether fact is a refusal that names the start of each member. A device refuses a message that
// it has confirmed when a cursor shows that the application got it only as a gap notice. The peer's state stays
// delivered, but that start no longer counts for the message's clearance. See journal/decisions/cursor-gaps.md.
func isWithdrawal(fact *receipt.Fact) bool {
	return fact.Outcome == receipt.Refused && namesEveryStart(fact)
}

// findNewWithdrawals yields each closure in the range of fact, with the members that newly withdraw their confirmation of it.
func (s *memberRegistry) findNewWithdrawals(origin *sender, target *site, fact *receipt.Fact) iter.Seq2[*entry, memberset.Set] {
	return func(yield func(*entry, memberset.Set) bool) {
		if target != s.own || !isWithdrawal(fact) {
			return
		}
		// A start that waits for its key counts, so that its withdrawal precedes its lease and its repeated confirmation.
		claimants := s.selectClaimants(fact, true)
		for _, tracked := range origin.closures {
			local, isTargeted := tracked.entry.findDelivery(s.own)
			if !isTargeted || !tracked.isCoveredBy(fact) {
				continue
			}
			// Pending members count too, since a confirmation may be committed between the proposal of fact and its commit.
			var members memberset.Set
			for index := range claimants.Intersection(local.record.Targets).All() {
				if !s.members.states[index].hasWithdrawn(tracked.entry.number) {
					members.Add(index)
				}
			}
			if !members.IsEmpty() && !yield(tracked.entry, members) {
				return
			}
		}
	}
}

// applyWithdrawals records each withdrawal that findNewWithdrawals yields.
func (s *zoneRegistry) applyWithdrawals(origin *sender, target *site, fact *receipt.Fact) {
	for e, members := range s.findNewWithdrawals(origin, target, fact) {
		s.addWithdrawals(members, e.number, s.isClosureUntracked)
	}
}

// addWithdrawals records that members have refused the closure with number, and forgets the closures that isUntracked selects.
func (s *memberRegistry) addWithdrawals(members memberset.Set, number uint64, isUntracked func(number uint64) bool) {
	for index := range members.All() {
		member := &s.members.states[index]
		member.Withdrawals = append(slices.DeleteFunc(slices.Clone(member.Withdrawals), isUntracked), number)
	}
	s.invalidateClearances()
}

func (s *recentMessages) isClosureUntracked(number uint64) bool {
	e := s.findNumberedEntry(number)
	return e == nil || s.senders[e.header.Sender].searchClosure(e) < 0
}

func (m *memberState) hasWithdrawn(number uint64) bool { return slices.Contains(m.Withdrawals, number) }
