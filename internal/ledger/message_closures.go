package ledger

import (
	"iter"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// closure is a retained message that is its sender's latest on a subject that names a zone.
// A holder's closure of a zone is a zoneClosure.
type closure struct {
	entry *entry
	// confirmed has, for each level, the targets in the own site that have
	// confirmed the message with their current incarnation. The sets are immutable.
	confirmed levelSets
	// appliedAt is a time on this replica's clock that is not before the commit of entry.
	appliedAt monotonic.Time
}

func (c *closure) isCoveredBy(fact *receipt.Fact) bool {
	serial := c.entry.getSerial()
	return !getFirstSerial(fact).After(serial) && !serial.After(fact.End())
}

func (s *sender) searchClosure(e *entry) int {
	return slices.IndexFunc(s.closures, func(candidate closure) bool { return candidate.entry == e })
}

// trackClosure starts to record confirmations of e if its subject is a zone.
func (s *siteTable) trackClosure(origin *sender, e *entry) {
	if !e.progress.isExpired() && !e.isZoneMessage() && slices.Contains(s.own.getRoster().Zones, e.header.Subject) && origin.searchClosure(e) < 0 {
		origin.closures = append(origin.closures, closure{entry: e, appliedAt: s.appliedAt})
	}
}

// setClosuresAppliedAt follows a restore, after which this replica knows only that everything was committed before now.
func (s *recentMessages) setClosuresAppliedAt(now monotonic.Time) {
	for _, origin := range s.senders {
		for i := range origin.closures {
			origin.closures[i].appliedAt = now
		}
	}
}

func (s *stateCore) untrackClosure(origin *sender, e *entry) {
	if index := origin.searchClosure(e); index >= 0 {
		origin.closures = slices.Delete(origin.closures, index, index+1)
		s.invalidateClearances()
	}
}

// findNewConfirmations yields each closure in the range of fact, with the members that newly confirm it.
func (s *memberRegistry) findNewConfirmations(origin *sender, fact *receipt.Fact) iter.Seq2[*closure, memberset.Set] {
	return func(yield func(*closure, memberset.Set) bool) {
		var holders memberset.Set
		isSelected := false
		for i := range origin.closures {
			tracked := &origin.closures[i]
			if !tracked.isCoveredBy(fact) {
				continue
			}
			local, isTargeted := tracked.entry.findDelivery(s.own)
			if !isTargeted {
				continue
			}
			if !isSelected {
				holders = s.selectHolders(fact)
				isSelected = true
			}
			members := holders.Difference(tracked.confirmed[getFactLevel(fact)]).Intersection(local.record.Targets)
			if !members.IsEmpty() && !yield(tracked, members) {
				return
			}
		}
	}
}

func (s *zoneRegistry) confirmMessageClosures(origin *sender, fact *receipt.Fact) {
	for tracked, members := range s.findNewConfirmations(origin, fact) {
		s.confirmClosure(tracked, getFactLevel(fact), members)
	}
}

// confirmClosure records that the holders of the keys of members have confirmed tracked at highest and the levels below it.
func (s *recentMessages) confirmClosure(tracked *closure, highest Level, members memberset.Set) {
	for level := range highest + 1 {
		union := tracked.confirmed[level].Clone()
		union.AddAll(members)
		tracked.confirmed[level] = union
	}
	s.invalidateClearances()
}

// withdrawFromClosures voids the member's confirmations of all closures.
func (s *recentMessages) withdrawFromClosures(index memberset.Index) {
	for _, origin := range s.senders {
		for i := range origin.closures {
			for level, confirmed := range origin.closures[i].confirmed {
				if confirmed.Contains(index) {
					origin.closures[i].confirmed[level] = confirmed.Difference(memberset.Of(index))
				}
			}
		}
	}
}
