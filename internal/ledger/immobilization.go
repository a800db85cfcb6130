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

func (s *memberRegistry) immobilizeMember(request *Immobilize, caller string, issuedAt upperTime) *Error {
	index, err := s.findMember("name", request.Name)
	if err != nil {
		return err
	}
	member := &s.members.states[index]
	switch {
	case request.Duration == 0:
		member.Immobilization = nil
	case isOvertaken(issuedAt, max(member.RegisteredAt, member.MovedAt)):
		return errorf(Conflict, "name", "%q may have started or changed zone while the request was delayed; check the robot, then repeat the request", request.Name)
	default:
		deadline := issuedAt + upperTime(request.Duration)
		member.Immobilization = &immobilization{
			Reason: request.Reason, Caller: caller, Deadline: deadline, Until: s.Stamp.Wall + wallTime(deadline-s.Stamp.Upper),
		}
	}
	s.clearanceVersion++
	return nil
}

// endImmobilization withdraws a statement that the robot has contradicted.
func (s *memberRegistry) endImmobilization(index memberset.Index, reason string) {
	member := &s.members.states[index]
	if member.Immobilization.isActive(s.Stamp.Upper) {
		s.recordEvent(audit.Event{Kind: audit.KindImmobilize, Members: memberset.Of(index), Detail: reason})
	}
	member.Immobilization = nil
	member.ActiveAt = s.Stamp.Wall
}
