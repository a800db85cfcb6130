package members

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// immobilization is the audited statement that a robot cannot move. The robot gets no lease while the state has one,
// even after its deadline.
type immobilization struct {
	Reason   string           `cbor:"Reason"`
	Caller   string           `cbor:"Caller"`
	Deadline ledgertime.Upper `cbor:"Deadline"`
	Until    ledgertime.Wall  `cbor:"Until"`
}

func (i *immobilization) IsActive(now ledgertime.Upper) bool { return i != nil && now < i.Deadline }

// DescribeOverride returns the statement about the robot with name.
func (i *immobilization) DescribeOverride(name string) protocol.Override {
	return protocol.Override{Name: name, Reason: i.Reason, Caller: i.Caller, Until: i.Until.ToTime()}
}

// ImmobilizeMember replaces the member's immobilization. Its duration counts from the ticket of envelope.
// The caller must publish the member's lease terms.
func (s *MemberRegistry) ImmobilizeMember(envelope *protocol.Request, request *protocol.Immobilize) (memberset.Index, *protocol.Error) {
	index, err := s.FindMember("name", request.Name)
	if err != nil {
		return 0, err
	}
	member := &s.Members.States[index]
	if request.Duration > 0 && member.Order.findStatementIndex(envelope) < member.Order.ActiveIndex {
		return 0, newActiveRobotError(request.Name)
	}
	member.Immobilization = nil
	if request.Duration > 0 {
		deadline := ComputeTicketDeadline(envelope, request.Duration)
		member.Immobilization = &immobilization{
			Reason: request.Reason, Caller: envelope.Caller, Deadline: deadline, Until: s.Stamp.Wall + ledgertime.Wall(deadline-s.Stamp.Upper),
		}
		s.Members.immobilized.Add(index)
	}
	s.InvalidateClearances()
	return index, nil
}

// TakeEndedImmobilizations ends each command. It deletes those whose deadline has passed, and returns the members whose
// one has ended for any reason. The caller must publish their lease terms.
func (s *MemberRegistry) TakeEndedImmobilizations() (ended memberset.Set) {
	for index := range s.Members.immobilized.All() {
		if member := &s.Members.States[index]; !member.Immobilization.IsActive(s.Stamp.Upper) {
			member.Immobilization = nil
			ended.Add(index)
		}
	}
	s.Members.immobilized.RemoveAll(ended)
	return ended
}

// FindImmobilizationEnd returns the first deadline of an immobilization. A command must follow it.
func (s *MemberRegistry) FindImmobilizationEnd() (deadline ledgertime.Upper, isFound bool) {
	for index := range s.Members.immobilized.All() {
		if stated := s.Members.States[index].Immobilization; stated != nil && (!isFound || stated.Deadline < deadline) {
			deadline, isFound = stated.Deadline, true
		}
	}
	return deadline, isFound
}

// endImmobilization withdraws a statement that the robot has contradicted, and refuses each one with an earlier ticket.
func (s *MemberRegistry) endImmobilization(index memberset.Index, reason string) {
	member := &s.Members.States[index]
	if member.Immobilization.IsActive(s.Stamp.Upper) {
		s.RecordEvent(audit.Event{Kind: audit.KindImmobilize, Members: memberset.Of(index), Detail: reason})
	}
	member.Immobilization = nil
	member.Order.ActiveIndex, member.Order.ActiveAt = s.Tickets.Index, s.Stamp.Upper
}
