package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (s *State) applyEnrollBatch(b *protocol.EnrollBatch, c *Command) Result {
	added, err := s.enrollMembers(b, c.Request)
	outcome := Result{Err: err}
	for _, member := range added {
		outcome = s.recordMemberChange(c, nil, member.Name, audit.Event{Kind: audit.KindEnroll, Zones: member.Zones, Detail: member.Class})
	}
	return outcome
}

func (s *State) enrollMembers(batch *protocol.EnrollBatch, envelope *protocol.Request) (added []*protocol.Enroll, err *protocol.Error) {
	added, err = s.SelectNewMembers(batch)
	if len(added) == 0 {
		return nil, err
	}
	next := s.Own.GetRoster().CloneNextVersion()
	for _, request := range added {
		next.Members = append(next.Members, request.ToMember())
	}
	if err := s.addMembers(next, added, envelope); err != nil {
		return nil, err
	}
	return added, nil
}

// addMembers installs next, the next version of the own roster, whose last members are those of added, a result of SelectNewMembers.
func (s *State) addMembers(next *roster.Roster, added []*protocol.Enroll, envelope *protocol.Request) *protocol.Error {
	firstIndex := len(next.Members) - len(added)
	if err := s.growRoster(next); err != nil {
		return err
	}
	deadline := position.Time(members.ComputeTicketDeadline(envelope, protocol.DefaultPositionTTL))
	for offset, request := range added {
		s.DeclarePosition(memberset.Index(firstIndex+offset), request.Zones, deadline)
		if !s.Phase.IsServing() { // The replaced history may have enrolled the same key.
			s.AssumeLostLeases(memberset.Index(firstIndex+offset), s.Commits.RecordCommit())
		}
	}
	return nil
}
