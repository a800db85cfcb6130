package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Each start of a member registers an incarnation at once, so that its receipts flow. It then waits for the key's lock.

func (s *state) registerIncarnation(request *Register) result {
	index := request.Member
	if enrolled := s.own.getRoster().GetMember(index); enrolled == nil || enrolled.Removed {
		return result{err: errorf(NotFound, "member", "site %s has no member with index %d", s.siteName, index)}
	}
	member, machineID := &s.members.states[index], request.Capabilities.MachineID
	if !s.own.getRoster().Members[index].AcceptsMachine(machineID) {
		s.recordRefusedMachine(index, machineID)
		return result{err: s.newRefusedMachineError(index, machineID)}
	}
	isAccepted := member.Nonce != 0 && member.Nonce == request.Nonce
	if !isAccepted && request.Expected == member.Lock.Latest {
		// The prefix keeps two histories from giving one number to two starts.
		event := keylock.Event{Kind: keylock.Register, Start: max(member.Lock.Latest, s.getHistory().Number.BaseIncarnation()) + 1}
		if s.History.LossEpoch == 0 { // Otherwise a start of the replaced history may run.
			event.Kind = keylock.RegisterFirst
		}
		s.applyLockEvent(index, event, machineID)
		s.recordStart(request, event.Start)
		s.registerGuarantee(index)
		isAccepted = true
	}
	return result{registered: &wire.Registered{Accepted: isAccepted, Incarnation: member.Lock.Latest}}
}

// withdrawConfirmations voids everything that the member has confirmed, since another start's disk may be old or empty.
func (s *zoneRegistry) withdrawConfirmations(index memberset.Index) {
	s.resetZoneRobots(memberset.Of(index))
	s.withdrawFromClosures(index)
}

// selectHolders returns the members that made fact with the start that holds their key.
func (s *memberRegistry) selectHolders(fact *receipt.Fact) memberset.Set {
	return s.selectClaimants(fact, false)
}

// selectClaimants is selectHolders, and adds those whose start waits for the key if includesWaiting.
func (s *memberRegistry) selectClaimants(fact *receipt.Fact, includesWaiting bool) (claimants memberset.Set) {
	position := 0
	for index := range fact.Members.All() {
		if int(index) >= len(s.members.states) {
			break
		}
		start := s.members.states[index].Lock.GetHolder()
		if includesWaiting {
			start = s.members.states[index].Lock.Start
		}
		if start != 0 && start == fact.Incarnations[position] {
			claimants.Add(index)
		}
		position++
	}
	return claimants
}

func (r *Register) hasZoneState(site string) bool {
	return slices.ContainsFunc(r.Resolved, func(id message.ID) bool { return id.Sender == zonestate.GetStateSender(site) && id.Serial.Epoch != 0 })
}

// recordStart keeps what the accepted request says about the incarnation start.
func (s *memberRegistry) recordStart(request *Register, start receipt.Incarnation) {
	member := &s.members.states[request.Member]
	member.Nonce, member.RefusedMachineIDs = request.Nonce, nil
	member.Capabilities, member.CapabilitiesIncarnation = &request.Capabilities, start
	if request.LacksZoneState {
		member.EmptyStartEpoch = s.Epoch
	}
}
