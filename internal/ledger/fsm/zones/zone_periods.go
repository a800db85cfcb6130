package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// causeStopped marks, in the audit log, a robot of Clearance.Stopped.
const causeStopped = "stopped"

// DescribeDecision returns the form of clearance in the audit log.
func DescribeDecision(clearance *protocol.Clearance, level protocol.Level) *audit.Decision {
	decision := &audit.Decision{IsClear: clearance.Clear, Level: level.String(), Cause: string(clearance.Cause)}
	for _, robot := range clearance.Blocking {
		decision.Blockers = append(decision.Blockers, audit.Blocker{Member: robot.Index, Cause: string(robot.Cause)})
	}
	for _, override := range clearance.Overrides {
		decision.Overrides = append(decision.Overrides,
			audit.Override{Name: override.Name, Reason: override.Reason, Caller: override.Caller, Until: audit.ConvertTime(override.Until)})
	}
	for _, parked := range clearance.Parked {
		decision.Overrides = append(decision.Overrides, audit.Override{Name: parked.Name, Reason: parked.Reason, Caller: parked.Caller})
	}
	return decision
}

// ZoneDecision is the start or the end of a clear period, or a change of its exceptions.
type ZoneDecision struct {
	// Period is the zone.Period that the leader evaluated.
	Period uint64
	Event  audit.Event
	Level  protocol.Level `cbor:",omitempty"`
}

// GetPeriodFlag returns the field which says that the audit log has the start of a clear period at level, and not its end.
func (z *Zone) GetPeriodFlag(level protocol.Level) *bool {
	if level == protocol.LevelApplied {
		return &z.IsInAppliedPeriod
	}
	return &z.IsInClearPeriod
}

// ApplyZoneDecision audits a decision of the leader, unless the closed period that it evaluated has ended.
func (s *ZoneRegistry) ApplyZoneDecision(decision *ZoneDecision) {
	if len(decision.Event.Zones) != 1 {
		return
	}
	z, isStart := s.Zones.FindZone(decision.Event.Zones[0]), decision.Event.Kind == audit.KindZoneClear
	if z.IsClosed() && z.Period == decision.Period && (isStart || *z.GetPeriodFlag(decision.Level)) {
		*z.GetPeriodFlag(decision.Level) = isStart
		s.RecordEvent(decision.Event)
	}
}

func (s *ZoneRegistry) endClearPeriod(z *Zone, cause protocol.Cause) {
	for _, level := range []protocol.Level{protocol.LevelApplied, protocol.LevelDelivered} {
		if isInPeriod := z.GetPeriodFlag(level); *isInPeriod {
			*isInPeriod = false
			s.RecordEvent(DescribeZoneDecision(&protocol.Clearance{Zone: z.Name, Cause: cause}, level))
		}
	}
}

// DescribeZoneDecision returns the event for the start or the end of a clear period.
func DescribeZoneDecision(clearance *protocol.Clearance, level protocol.Level) audit.Event {
	event := audit.Event{
		Kind: audit.KindZoneClearEnd, Members: clearance.Robots, Zones: []string{clearance.Zone}, Decision: DescribeDecision(clearance, level),
	}
	if clearance.Clear {
		event.Kind = audit.KindZoneClear
	}
	for _, robot := range clearance.Stopped {
		event.Decision.Blockers = append(event.Decision.Blockers, audit.Blocker{Member: robot.Index, Cause: causeStopped})
	}
	return event
}
