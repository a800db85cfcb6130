package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// immobilization is the audited statement that a robot cannot move.
type immobilization struct {
	Reason   string    `cbor:"Reason"`
	Caller   string    `cbor:"Caller"`
	Deadline upperTime `cbor:"Deadline"`
	Until    wallTime  `cbor:"Until"`
}

func (i *immobilization) isActive(now upperTime) bool { return i != nil && now < i.Deadline }

func (i *immobilization) describeOverride(name string) Override {
	return Override{Name: name, Reason: i.Reason, Caller: i.Caller, Until: i.Until.toTime()}
}

func (s *memberRegistry) immobilizeMember(envelope *Request, request *Immobilize) *Error {
	index, err := s.findMember("name", request.Name)
	if err != nil {
		return err
	}
	member := &s.members.states[index]
	member.Immobilization = nil
	if request.Duration > 0 {
		deadline := computeTicketDeadline(envelope, request.Duration)
		member.Immobilization = &immobilization{
			Reason: request.Reason, Caller: envelope.Caller, Deadline: deadline, Until: s.Stamp.Wall + wallTime(deadline-s.Stamp.Upper),
		}
	}
	s.invalidateClearances()
	return nil
}

// endImmobilization withdraws a statement that the robot has contradicted, and refuses each one with an earlier ticket.
func (s *memberRegistry) endImmobilization(index memberset.Index, reason string) {
	member := &s.members.states[index]
	if member.Immobilization.isActive(s.Stamp.Upper) {
		s.recordEvent(audit.Event{Kind: audit.KindImmobilize, Members: memberset.Of(index), Detail: reason})
	}
	member.Immobilization = nil
	member.Order.ActiveIndex = s.Tickets.Index
}
