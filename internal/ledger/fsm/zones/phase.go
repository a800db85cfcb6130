package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// EnterPhase replaces the phase. event has the operator's part of the audit record.
func (s *ZoneRegistry) EnterPhase(next core.PhaseState, event audit.Event) {
	next.Since = s.Stamp.Wall
	s.Phase = next
	event.Kind, event.State, event.Detail = audit.KindPhase, next.Current.String(), next.Reason
	s.RecordEvent(event)
	if !next.IsServing() {
		for i := range s.Zones.Zones {
			s.endClearPeriod(&s.Zones.Zones[i], next.Current.GetCause())
		}
	}
	s.SetSiteHold(!next.IsServing())
	// The state's max_staleness depends on the phase.
	s.RepeatState()
	s.InvalidateClearances()
}

// ApplyHalt keeps the first evidence, unless later evidence names a higher history, above which a recovery must begin.
func (s *ZoneRegistry) ApplyHalt(found core.Evidence) {
	if s.Phase.AcceptsEvidence(found) {
		s.EnterPhase(core.PhaseState{Current: protocol.PhaseHalted, Reason: found.String(), Evidence: found}, audit.Event{})
	}
}

// DescribePhaseAt returns the phase, and what a Resume still needs at now.
func (s *ZoneRegistry) DescribePhaseAt(now ledgertime.Lower) protocol.PhaseStatus {
	status := protocol.PhaseStatus{Phase: s.Phase.Current, Reason: s.Phase.Reason, Since: s.Phase.Since.ToTime()}
	switch s.Phase.Current {
	case protocol.PhaseServing:
	case protocol.PhaseHeld:
		unmarked, unpositioned := s.selectAwaitedRobots()
		status.Unmarked, status.Unpositioned = s.ListNames(unmarked), s.ListNames(unpositioned)
		status.Unmarked = append(status.Unmarked, s.ListLostMembers()...)
		status.RemainingWait = s.Phase.Hold.ComputeRemainingWait(now)
	case protocol.PhaseHalted:
		// A faulty device must not use up the site's history numbers.
		if index, isMember := s.Own.Index.FindLatest(s.Phase.Evidence.Witness); !isMember || s.Own.Index.Live().Contains(index) {
			status.WitnessedHistory = s.Phase.Evidence.History
		}
	}
	return status
}
