package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (s *State) applyRecordConnections(r *protocol.RecordConnections) Result {
	s.RecordConnection(r.Unreachable, protocol.Unreachable)
	s.RecordConnection(r.Connected, protocol.Connected)
	return Result{}
}

func (s *State) applyReportLostMembers(o *protocol.ReportLostMembers) Result {
	if s.Phase.Current == protocol.PhaseHeld {
		s.Phase.Hold.LostMembers = s.MergeLostMembers(o.Names)
	}
	return Result{}
}

func (s *State) applyEnroll(e *protocol.Enroll, c *Command) Result {
	_, err := s.enrollMembers(&protocol.EnrollBatch{Members: []protocol.Enroll{*e}}, c.Request)
	return s.recordMemberChange(c, err, e.Name, audit.Event{Kind: audit.KindEnroll, Zones: e.Zones, Detail: e.Class})
}

func (s *State) applySetLabels(l *protocol.SetLabels, c *Command) Result {
	return s.recordMemberChange(c, s.setLabels(l), l.Name, audit.Event{Kind: audit.KindLabels, Detail: formatLabelChange(l)})
}

func (s *State) applyRemove(r *protocol.Remove, c *Command) Result {
	event := audit.Event{Kind: audit.KindRemove}
	if r.IsOffSite {
		event.Detail = "off site"
	}
	if index, found := s.Own.Index.FindLatest(r.Name); found && r.IsWithdrawal {
		// A withdrawal erases the name from the roster, so it cannot be looked up afterwards.
		event.Members, event.Detail = memberset.Of(index), "enrollment of "+r.Name+" withdrawn"
		return s.recordChange(c, s.removeMember(r), event)
	}
	return s.recordMemberChange(c, s.removeMember(r), r.Name, event)
}
