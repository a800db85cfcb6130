package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// immobilization is the audited statement that a robot cannot move.
type immobilization struct {
	Reason, Caller string
	Deadline       upperTime
	Until          wallTime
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
	case s.isUpgraded() && isOvertaken(issuedAt, max(member.RegisteredAt, member.MovedAt)):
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

// mayHaveUncheckedImmobilization reports whether m has an immobilization, and last started and moved under the first release, which ended none for that.
func (m *memberState) mayHaveUncheckedImmobilization() bool {
	return m.Immobilization != nil && m.Incarnation != 0 && m.RegisteredAt == 0 && m.MovedAt == 0
}

func (s *memberRegistry) isOverrideUnchecked(override Override) bool {
	index, found := s.own.index.FindLatest(override.Name)
	return found && s.members.states[index].mayHaveUncheckedImmobilization()
}

func (s *memberRegistry) endUncheckedImmobilizations() {
	for i := range s.members.states {
		if s.members.states[i].mayHaveUncheckedImmobilization() {
			s.endImmobilization(memberset.Index(i), "the first release kept no record of a later start or move")
		}
	}
}

// endImmobilization withdraws a statement that the robot has contradicted.
func (s *memberRegistry) endImmobilization(index memberset.Index, reason string) {
	member := &s.members.states[index]
	if member.Immobilization.isActive(s.Stamp.Upper) {
		s.recordEvent(audit.Event{Kind: audit.KindImmobilize, Members: memberset.Of(index), Detail: reason})
	}
	member.Immobilization = nil
	if s.hasRevisedRules() {
		member.ActiveAt = s.Stamp.Wall
	}
}
