package zones

import (
	"iter"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// isWithdrawal reports whether fact is a refusal that names the start of each member. A device refuses a message that
// it has confirmed when a cursor shows that the application got it only as a gap notice. The peer's state stays
// delivered, but that start no longer counts for the message's clearance. See journal/decisions/cursor-gaps.md.
func isWithdrawal(fact *receipt.Fact) bool {
	return fact.Outcome == receipt.Refused && NamesEveryStart(fact)
}

// FindNewWithdrawals yields each closure in the range of fact, with the members that newly withdraw their confirmation of it.
func (s *ZoneRegistry) FindNewWithdrawals(origin *messages.Sender, target *core.Site, fact *receipt.Fact) iter.Seq2[*messages.Entry, memberset.Set] {
	return func(yield func(*messages.Entry, memberset.Set) bool) {
		if target != s.Own || !isWithdrawal(fact) {
			return
		}
		// A start that waits for its key counts, so that its withdrawal precedes its lease and its repeated confirmation.
		claimants := s.SelectClaimants(fact, true)
		for _, tracked := range origin.Closures {
			local, isTargeted := tracked.Entry.FindDelivery(s.Own)
			if !isTargeted || !tracked.IsCoveredBy(fact) {
				continue
			}
			// Pending members count too, since a confirmation may be committed between the proposal of fact and its commit.
			var members memberset.Set
			for index := range claimants.Intersection(local.Record.Targets).All() {
				if !s.Members.States[index].HasWithdrawn(tracked.Entry.Number) {
					members.Add(index)
				}
			}
			if !members.IsEmpty() && !yield(tracked.Entry, members) {
				return
			}
		}
	}
}

// ApplyWithdrawals records each withdrawal that FindNewWithdrawals yields.
func (s *ZoneRegistry) ApplyWithdrawals(origin *messages.Sender, target *core.Site, fact *receipt.Fact) {
	for e, members := range s.FindNewWithdrawals(origin, target, fact) {
		s.AddWithdrawals(members, e.Number, s.IsClosureUntracked)
	}
}
