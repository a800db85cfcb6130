package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Each start of a member registers an incarnation at once, so that its receipts flow. It then waits for the key's lock.

func (s *State) registerIncarnation(request *protocol.Register) Result {
	index := request.Member
	if enrolled := s.Own.GetRoster().GetMember(index); enrolled == nil || enrolled.Removed {
		return Result{Err: protocol.Errorf(protocol.NotFound, "member", "site %s has no member with index %d", s.SiteName, index)}
	}
	member, machineID := &s.Members.States[index], request.Capabilities.MachineID
	if !s.Own.GetRoster().Members[index].AcceptsMachine(machineID) {
		s.RecordRefusedMachine(index, machineID)
		return Result{Err: s.NewRefusedMachineError(index, machineID)}
	}
	isAccepted := member.Nonce != 0 && member.Nonce == request.Nonce
	if !isAccepted && request.Expected == member.Lock.Latest {
		// The prefix keeps two histories from giving one number to two starts.
		event := keylock.Event{
			Kind: keylock.Register, Start: max(member.Lock.Latest, s.GetHistory().Number.BaseIncarnation()) + 1, RequestedAt: member.Applicant.GetRequestTime(request.Nonce),
		}
		if s.History.LossEpoch == 0 { // Otherwise a start of the replaced history may run.
			event.Kind = keylock.RegisterFirst
		}
		s.RecordStart(request, event.Start)
		s.applyLockEvent(index, event, machineID)
		s.RegisterGuarantee(index)
		isAccepted, member.Nonce, member.Applicant = true, request.Nonce, keylock.Applicant{}
	} else if !isAccepted {
		member.Applicant = member.Applicant.RecordRequest(request.Nonce, keylock.Time(s.Stamp.Upper))
	}
	return Result{Registered: &wire.Registered{Accepted: isAccepted, Incarnation: member.Lock.Latest}}
}
