package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The operations on members.

func (*Register) validate(string, *Limits) *Error { return nil }

func (s submission) submitRegister(r *Register) *Error {
	machineID := r.Capabilities.MachineID
	if enrolled := s.Roster().GetMember(r.Member); enrolled != nil && !enrolled.Removed && !enrolled.AcceptsMachine(machineID) {
		s.leadership.locks.editKey(r.Member).machineRefusedAt = s.now
		if !s.state.members.states[r.Member].isNewRefusedMachine(machineID) {
			return s.state.newRefusedMachineError(r.Member, machineID)
		}
		r = &Register{Member: r.Member, Nonce: r.Nonce, Expected: r.Expected, Capabilities: r.Capabilities} // It is no witness.
	} else {
		s.recordRestart(r)
	}
	registration := *r
	registration.LacksZoneState = !r.hasZoneState(s.config.Site)
	for _, id := range r.Resolved {
		s.checkWitnessedMessage(s.now, id, memberset.Of(r.Member))
	}
	registration.Resolved = nil
	s.request.Operation = &registration
	return s.proposeRequest(nil)
}

func (e *Enroll) validate(string, *Limits) *Error {
	return newError(Invalid, "member", new(e.toMember()).Validate())
}

func (e *Enroll) describeOrder() callOrder {
	return (&EnrollBatch{Members: []Enroll{*e}}).describeOrder()
}

func (s submission) submitEnroll(e *Enroll) *Error {
	return s.proposeRequest(func(now monotonic.Time, response *Response) {
		if members := s.describeEnrolledMembers(now, []Enroll{*e}); len(members) > 0 {
			response.Member = &members[0]
		} else {
			response.Err = errorf(Conflict, "name", "name %q was enrolled in another site at the same time", e.Name)
		}
	})
}

func (s *state) applyEnroll(e *Enroll, c *command) result {
	_, err := s.enrollMembers(&EnrollBatch{Members: []Enroll{*e}}, c.Request)
	return s.recordMemberChange(c, err, e.Name, audit.Event{Kind: audit.KindEnroll, Zones: e.Zones, Detail: e.Class})
}

func (*SetLabels) validate(string, *Limits) *Error { return nil }

func (l *SetLabels) describeOrder() callOrder {
	keys := slices.Concat(slices.Sorted(maps.Keys(l.Set)), l.Delete)
	return callOrder{members: []string{l.Name}, memberRule: changesLabels, labels: keys}
}

func (s *state) applySetLabels(l *SetLabels, c *command) result {
	return s.recordMemberChange(c, s.setLabels(l), l.Name, audit.Event{Kind: audit.KindLabels, Detail: formatLabelChange(l)})
}

func (*Remove) validate(string, *Limits) *Error { return nil }

func (r *Remove) describeOrder() callOrder {
	switch {
	case r.IsWithdrawal: // It is part of its enrollment's call.
		return callOrder{}
	case r.IsOffSite:
		return callOrder{requiresTicket: true, members: []string{r.Name}, memberRule: removesMemberOffSite}
	}
	return callOrder{members: []string{r.Name}, memberRule: removesMember}
}

func (s submission) submitRemove(r *Remove) *Error {
	if err := cmp.Or(s.checkWorkingQuorumWithout(s.now, r.Name), s.checkVoterRemoval(s.now, r.Name)); err != nil {
		return err
	}
	lead, respond := s.leadership, s.makeResultHandler(s.makeMemberWriter(r.Name))
	err := s.proposeCommand(s.now, &command{Request: s.request}, func(now monotonic.Time, outcome result) {
		lead.removalsInFlight = lead.removalsInFlight[1:]
		respond(now, outcome)
	})
	if err == nil {
		lead.removalsInFlight = append(lead.removalsInFlight, r.Name)
	}
	return err
}

func (s *state) applyRemove(r *Remove, c *command) result {
	event := audit.Event{Kind: audit.KindRemove}
	if r.IsOffSite {
		event.Detail = "off site"
	}
	if index, found := s.own.index.FindLatest(r.Name); found && r.IsWithdrawal {
		// A withdrawal erases the name from the roster, so it cannot be looked up afterwards.
		event.Members, event.Detail = memberset.Of(index), "enrollment of "+r.Name+" withdrawn"
		return s.recordChange(c, s.removeMember(r), event)
	}
	return s.recordMemberChange(c, s.removeMember(r), r.Name, event)
}

// proposeMemberChange answers with the latest member of that name.
func (s submission) proposeMemberChange(name string) *Error {
	return s.proposeRequest(s.makeMemberWriter(name))
}

func (s submission) makeMemberWriter(name string) responseWriter {
	return func(now monotonic.Time, response *Response) {
		if index, found := s.state.own.index.FindLatest(name); found {
			response.Member = new(s.state.describeMember(index, s.clock.getUpper(now)))
			s.addPresence(now, response.Member)
		}
	}
}

func (s submission) submitMembersQuery(q *MembersQuery) *Error {
	list := func(now monotonic.Time, response *Response) { response.Members, response.Err = s.listMembers(now, q) }
	if !q.PresenceOnly {
		return s.answerQuery(list)
	}
	s.sendAnswer(s.now, list)
	return nil
}
