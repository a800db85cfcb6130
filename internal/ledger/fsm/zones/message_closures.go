package zones

import (
	"iter"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// RecordReconfirmations precedes the receipts of fact. It records the members that had
// already confirmed a closure, and whose new incarnation now confirms it too.
func (s *ZoneRegistry) RecordReconfirmations(origin *messages.Sender, target *core.Site, fact *receipt.Fact) {
	if target != s.Own || !HasIncarnations(fact) {
		return
	}
	for tracked, members := range s.FindNewConfirmations(origin, fact) {
		local, _ := tracked.Entry.FindDelivery(s.Own)
		repeated := members.Intersection(local.Receipts.GetDelivered(local.Record.Targets))
		repeated.RemoveAll(tracked.Confirmed[protocol.LevelDelivered])
		s.RecordReceipt(tracked.Entry.GetID(), s.Own, audit.StateReconfirmed, "", repeated)
	}
}

// GetFactLevel returns the level that fact confirms, if it is a confirmation.
func GetFactLevel(fact *receipt.Fact) protocol.Level {
	if fact.Outcome == receipt.Applied {
		return protocol.LevelApplied
	}
	return protocol.LevelDelivered
}

// HasIncarnations reports whether fact is no refusal and names the start of each member, as clearance requires.
func HasIncarnations(fact *receipt.Fact) bool {
	return fact.Outcome != receipt.Refused && NamesEveryStart(fact)
}

// NamesEveryStart reports whether fact has one incarnation for each member.
func NamesEveryStart(fact *receipt.Fact) bool {
	return len(fact.Incarnations) > 0 && len(fact.Incarnations) == fact.Members.Len()
}

// WithdrawConfirmations voids everything that the member has confirmed, since another start's disk may be old or empty.
func (s *ZoneRegistry) WithdrawConfirmations(index memberset.Index) {
	s.resetZoneRobots(memberset.Of(index))
	s.WithdrawFromClosures(index)
}

// FindNewConfirmations yields each closure in the range of fact, with the members that newly confirm it.
func (s *ZoneRegistry) FindNewConfirmations(origin *messages.Sender, fact *receipt.Fact) iter.Seq2[*messages.Closure, memberset.Set] {
	return func(yield func(*messages.Closure, memberset.Set) bool) {
		var holders memberset.Set
		isSelected := false
		for i := range origin.Closures {
			tracked := &origin.Closures[i]
			if !tracked.IsCoveredBy(fact) {
				continue
			}
			local, isTargeted := tracked.Entry.FindDelivery(s.Own)
			// Most facts are repetitions, and cover the closures of many zones.
			if !isTargeted || !fact.Members.IntersectsExcept(local.Record.Targets, tracked.Confirmed[GetFactLevel(fact)]) {
				continue
			}
			if !isSelected {
				holders = s.SelectHolders(fact)
				isSelected = true
			}
			members := holders.Difference(tracked.Confirmed[GetFactLevel(fact)]).Intersection(local.Record.Targets)
			if !members.IsEmpty() && !yield(tracked, members) {
				return
			}
		}
	}
}

// ConfirmMessageClosures records the confirmations that FindNewConfirmations yields.
func (s *ZoneRegistry) ConfirmMessageClosures(origin *messages.Sender, fact *receipt.Fact) {
	for tracked, members := range s.FindNewConfirmations(origin, fact) {
		s.ConfirmClosure(tracked, GetFactLevel(fact), members)
	}
}
