package ledger

import (
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Each start of a member registers an incarnation. Clearance counts only the claims of the registered one.

func (s *state) registerIncarnation(request *Register) result {
	if enrolled := s.own.getRoster().GetMember(request.Member); enrolled == nil || enrolled.Removed {
		return result{err: errorf(NotFound, "member", "site %s has no member with index %d", s.siteName, request.Member)}
	}
	member := &s.members.states[request.Member]
	isAccepted := member.Incarnation != 0 && member.Nonce != 0 && member.Nonce == request.Nonce
	if !isAccepted && s.isOtherMachine(request) {
		s.recordRefusedMachine(request)
		return result{err: s.newOtherMachineError(request)}
	}
	if !isAccepted && request.Expected == member.Incarnation {
		incarnation := max(member.getHighestIncarnation()+1, member.LostIncarnation+1, s.skipLostIncarnations(member), 1)
		member.IsAtKnownRelayAddress = s.isKnownRelayAddress(request)
		if request.RelayAddress.IsValid() {
			member.HasRoamed = true // The sightings of a relay's own start have no address, so it may have changed.
			s.trackOriginal(member, incarnation, request.RelayAddress)
		} else {
			s.trackOriginal(member, incarnation, request.Address)
		}
		s.setIncarnation(request.Member, incarnation, request.Nonce)
		member.Capabilities, member.RegisteredEpoch = &request.Capabilities, s.Epoch
		member.CompleteIncarnation, member.ReportedAddress = 0, netip.AddrPort{}
		if request.Capabilities.MachineID != 0 {
			member.CompleteIncarnation = incarnation
		}
		s.registerGuarantee(request.Member)
		s.bindMachine(request)
		if request.LacksZoneState {
			member.EmptyStartEpoch = s.Epoch
		}
		isAccepted = true
	}
	return result{registered: &wire.Registered{Accepted: isAccepted, Incarnation: member.Incarnation}}
}

// skipLostIncarnations returns the number for the first registration of member after a declared loss, and otherwise 0.
// A start of the lost history may still run, and two machines with one incarnation are never detected as a duplicate.
// The epoch's random bits keep two losses from giving the same number.
func (s *siteTable) skipLostIncarnations(member *memberState) receipt.Incarnation {
	const minSkippedCount, randomMask = 1 << 10, 1<<16 - 1
	if member.RegisteredEpoch >= s.History.LossEpoch {
		return 0
	}
	return member.getHighestIncarnation() + minSkippedCount + receipt.Incarnation(s.History.LossEpoch&randomMask)
}

// setIncarnation withdraws everything that the member confirmed before, since its disk may be old or empty.
func (s *state) setIncarnation(index memberset.Index, incarnation receipt.Incarnation, nonce uint64) {
	member := &s.members.states[index]
	s.recordRegistration(index)
	member.HighestIncarnation = member.getHighestIncarnation()
	if incarnation > member.HighestIncarnation {
		member.HighestIncarnation, member.RegisteredAt = 0, s.Stamp.Upper
		s.endImmobilization(index, "the robot started again")
	}
	member.Incarnation, member.Nonce, member.Withdrawals = incarnation, nonce, nil
	if member.CompleteIncarnation != incarnation {
		member.CompleteIncarnation, member.ReportedAddress = 0, netip.AddrPort{}
	}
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

// selectCurrentMembers returns the members that made fact with their registered
// incarnation, and those that made it with one whose registration the ledger has lost.
func (s *memberRegistry) selectCurrentMembers(fact *receipt.Fact) (current, adopted memberset.Set) {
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

// adoptLostIncarnations registers those of fact that the ledger has lost, because a device that kept running does not register again.
func (s *state) adoptLostIncarnations(fact *receipt.Fact) {
	_, adopted := s.selectCurrentMembers(fact)
	if adopted.IsEmpty() {
		return
	}
	members, incarnations := slices.Collect(adopted.All()), selectIncarnations(fact, adopted)
	for i, member := range members {
		if found, isFound := s.findStartEvidence(member, incarnations[i]); isFound {
			s.applyHalt(found)
		}
		s.setIncarnation(member, incarnations[i], 0)
	}
}

func (r *Register) hasZoneState(site string) bool {
	return slices.ContainsFunc(r.Resolved, func(id message.ID) bool { return id.Sender == zonestate.GetStateSender(site) && id.Serial.Epoch != 0 })
}
