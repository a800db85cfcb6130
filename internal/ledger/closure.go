package ledger

import (
	"iter"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// closure is a retained message that is its sender's latest on a subject that names a zone.
type closure struct {
	entry *entry
	// confirmed has, for each level, the targets in the own site that have
	// confirmed the message with their current incarnation. The sets are immutable.
	confirmed levelSets
}

func (c *closure) isCoveredBy(fact *receipt.Fact) bool {
	serial := c.entry.getSerial()
	return !getFirstSerial(fact).After(serial) && !serial.After(fact.End())
}

func (s *sender) searchClosure(e *entry) int {
	return slices.IndexFunc(s.closures, func(tracked closure) bool { return tracked.entry == e })
}

// trackClosure starts to record confirmations of e if its subject is a zone.
func (s *state) trackClosure(origin *sender, e *entry) {
	if !e.progress.isExpired() && !e.isZoneMessage() && slices.Contains(s.own.getRoster().Zones, e.header.Subject) && origin.searchClosure(e) < 0 {
		origin.closures = append(origin.closures, closure{entry: e})
	}
}

func (s *state) untrackClosure(origin *sender, e *entry) {
	if position := origin.searchClosure(e); position >= 0 {
		origin.closures = slices.Delete(origin.closures, position, position+1)
		s.clearanceVersion++
	}
}

// findNewConfirmations yields each closure in the range of fact, with the members that newly confirm it.
func (s *state) findNewConfirmations(origin *sender, fact *receipt.Fact) iter.Seq2[*closure, memberset.Set] {
	return func(yield func(*closure, memberset.Set) bool) {
		var current, adopted memberset.Set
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
				current, adopted = s.selectCurrentMembers(fact)
				isSelected = true
			}
			members := current.Difference(tracked.confirmed[getFactLevel(fact)])
			members.AddAll(adopted)
			if members = members.Intersection(local.record.Targets); !members.IsEmpty() && !yield(tracked, members) {
				return
			}
		}
	}
}

// selectCurrentMembers returns the members that made fact with their registered
// incarnation, and those that made it with one whose registration the ledger has lost.
func (s *state) selectCurrentMembers(fact *receipt.Fact) (current, adopted memberset.Set) {
	position := 0
	for index := range fact.Members.All() {
		if int(index) >= len(s.members.states) {
			break
		}
		switch member, claimed := &s.members.states[index], fact.Incarnations[position]; {
		case claimed != 0 && claimed == member.Incarnation:
			current.Add(index)
		case s.isRegistrationLost(member, claimed):
			adopted.Add(index)
		}
		position++
	}
	return current, adopted
}

func (s *state) confirmClosures(origin *sender, fact *receipt.Fact) {
	// A device that kept running while the ledger lost state does not register again.
	if _, adopted := s.selectCurrentMembers(fact); !adopted.IsEmpty() {
		s.voidInheritance()
		incarnations := selectIncarnations(fact, adopted)
		for position, index := range slices.Collect(adopted.All()) {
			s.setIncarnation(index, incarnations[position], 0)
		}
	}
	for tracked, members := range s.findNewConfirmations(origin, fact) {
		for level := range getFactLevel(fact) + 1 {
			union := tracked.confirmed[level].Clone()
			union.AddAll(members)
			tracked.confirmed[level] = union
		}
		s.clearanceVersion++
	}
}

func (s *state) registerIncarnation(request *Register) result {
	if enrolled := s.own.getRoster().GetMember(request.Member); enrolled == nil || enrolled.Removed {
		return result{err: errorf(NotFound, "member", "site %s has no member with index %d", s.siteName, request.Member)}
	}
	member := &s.members.states[request.Member]
	isAccepted := member.Incarnation != 0 && member.Nonce != 0 && member.Nonce == request.Nonce
	if !isAccepted && request.Expected == member.Incarnation {
		incarnation := max(member.getHighestIncarnation()+1, 1)
		if s.isUpgraded() {
			s.trackOriginal(member, incarnation, request.Address)
		}
		s.setIncarnation(request.Member, incarnation, request.Nonce)
		member.Capabilities, member.RegisteredEpoch = &request.Capabilities, s.Epoch
		s.registerGuarantee(request.Member)
		isAccepted = true
	}
	return result{registered: &wire.Registered{Accepted: isAccepted, Incarnation: member.Incarnation}}
}

// setIncarnation withdraws everything that the member confirmed before, since its disk may be old or empty.
func (s *state) setIncarnation(index memberset.Index, incarnation receipt.Incarnation, nonce uint64) {
	member := &s.members.states[index]
	s.recordRegistration(index)
	if s.isUpgraded() {
		if member.HighestIncarnation = member.getHighestIncarnation(); incarnation > member.HighestIncarnation {
			member.HighestIncarnation, member.RegisteredAt = 0, s.Stamp.Upper
			s.endImmobilization(index, "the robot started again")
		}
	}
	member.Incarnation, member.Nonce, member.Withdrawals = incarnation, nonce, nil
	restarted := memberset.Of(index)
	s.resetZoneRobots(restarted)
	for _, origin := range s.senders {
		for i := range origin.closures {
			for level, confirmed := range origin.closures[i].confirmed {
				if confirmed.Contains(index) {
					origin.closures[i].confirmed[level] = confirmed.Difference(restarted)
				}
			}
		}
	}
	s.clearanceVersion++
}
