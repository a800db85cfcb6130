package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
)

// The leader evaluates every closed zone, with or without a watch, and commits the start and the end of
// each period in which it is clear at LevelDelivered. Once a caller is to be told "clear" at LevelApplied, it does the same
// for that level until the zone opens. A caller is told "clear" only once the start for its level is committed.

// causeStopped marks a robot that counts only by its stop guarantee.
const causeStopped = "stopped"

// zoneDecision is the start or the end of a clear period, or a change of its exceptions.
type zoneDecision struct {
	// Period is the zone.Period that the leader evaluated.
	Period uint64
	Event  audit.Event
	Level  Level `cbor:",omitempty"`
}

// clearPeriods is what the leader has proposed in one period of leadership.
type clearPeriods struct {
	// proposals has the last one for each zone and level.
	proposals map[periodKey]*clearPeriod
	// version is the state's clearanceVersion at the last evaluation, and dueAt is when a result may change by itself.
	version uint64
	dueAt   monotonic.Time
}

type periodKey struct {
	zone  string
	level Level
}

func newClearPeriods() clearPeriods { return clearPeriods{proposals: map[periodKey]*clearPeriod{}} }

// getPeriodFlag returns the field which says that the audit log has the start of a clear period at level, and not its end.
func (z *zone) getPeriodFlag(level Level) *bool {
	if level == LevelApplied {
		return &z.IsInAppliedPeriod
	}
	return &z.IsInClearPeriod
}

type clearPeriod struct {
	// closedPeriod is the zone.Period, and clearance the last proposed result.
	closedPeriod uint64
	clearance    *Clearance
	isCommitted  bool
}

func (s *zoneRegistry) applyZoneDecision(decision *zoneDecision) {
	if len(decision.Event.Zones) != 1 {
		return
	}
	z, isStart := s.zones.findZone(decision.Event.Zones[0]), decision.Event.Kind == audit.KindZoneClear
	if z.isClosed() && z.Period == decision.Period && (isStart || *z.getPeriodFlag(decision.Level)) {
		*z.getPeriodFlag(decision.Level) = isStart
		s.recordEvent(decision.Event)
	}
}

func (s *zoneRegistry) endClearPeriod(z *zone, cause Cause) {
	for _, level := range []Level{LevelApplied, LevelDelivered} {
		if isInPeriod := z.getPeriodFlag(level); *isInPeriod {
			*isInPeriod = false
			s.recordEvent(describeZoneDecision(&Clearance{Zone: z.Name, Cause: cause}, level))
		}
	}
}

func describeZoneDecision(clearance *Clearance, level Level) audit.Event {
	event := audit.Event{
		Kind: audit.KindZoneClearEnd, Members: clearance.Robots, Zones: []string{clearance.Zone}, Decision: describeDecision(clearance, level),
	}
	if clearance.Clear {
		event.Kind = audit.KindZoneClear
	}
	for _, robot := range clearance.Stopped {
		event.Decision.Blockers = append(event.Decision.Blockers, audit.Blocker{Member: robot.Index, Cause: causeStopped})
	}
	return event
}

// advanceClearPeriods returns when it must run again, unless the state changes.
func (r *Replica) advanceClearPeriods(now monotonic.Time) monotonic.Time {
	periods := &r.leadership.clearPeriods
	if now < periods.dueAt && periods.version == r.state.getClearanceVersion() {
		return periods.dueAt
	}
	periods.version, periods.dueAt = r.state.getClearanceVersion(), monotonic.Never
	for i := range r.state.zones.Zones {
		z := &r.state.zones.Zones[i]
		for _, level := range []Level{LevelDelivered, LevelApplied} {
			if !z.isClosed() || level == LevelApplied && !z.IsInAppliedPeriod && periods.findPeriod(z, level) == nil {
				break
			}
			clearance, changeAt, _ := r.evaluateClearance(now, &ClearanceQuery{Zone: z.Name, Level: level})
			periods.dueAt = min(periods.dueAt, changeAt, now.Add(ClearanceHeartbeatInterval))
			if r.recordClearPeriod(now, z, level, clearance) != nil {
				periods.dueAt = min(periods.dueAt, r.leadership.retryAt)
			}
		}
	}
	return periods.dueAt
}

// recordClearPeriod proposes what the audit log lacks of clearance, the result for z at level.
func (r *Replica) recordClearPeriod(now monotonic.Time, z *zone, level Level, clearance *Clearance) *Error {
	periods := &r.leadership.clearPeriods
	period := periods.findPeriod(z, level)
	switch {
	case !clearance.Clear && period == nil && !*z.getPeriodFlag(level):
		return nil
	case period != nil && period.clearance.Clear == clearance.Clear && (!clearance.Clear || !clearance.addsException(period.clearance)):
		return nil
	case period == nil || !period.clearance.Clear || !clearance.Clear:
		period = &clearPeriod{closedPeriod: z.Period}
	}
	decision := &zoneDecision{Period: z.Period, Level: level, Event: describeZoneDecision(clearance, level)}
	err := r.proposeCommand(now, &command{ZoneDecision: decision}, func(committedAt monotonic.Time, outcome result) {
		if outcome.err == nil && clearance.Clear && !period.isCommitted {
			period.isCommitted = true
			// The commit proves that this replica still led when it made the proposal.
			r.reportWithheldClearances(committedAt, now, clearance.Zone)
		}
	})
	if err == nil {
		period.clearance, periods.proposals[periodKey{z.Name, level}] = clearance, period
	}
	return err
}

func (p *clearPeriods) findPeriod(z *zone, level Level) *clearPeriod {
	if period := p.proposals[periodKey{z.Name, level}]; period != nil && period.closedPeriod == z.Period {
		return period
	}
	return nil
}

// addsException reports whether c relies on an immobilization or a stop guarantee that earlier does not.
func (c *Clearance) addsException(earlier *Clearance) bool {
	return slices.ContainsFunc(c.Overrides, func(override Override) bool { return !slices.Contains(earlier.Overrides, override) }) ||
		slices.ContainsFunc(c.Stopped, func(robot BlockingRobot) bool { return !slices.Contains(earlier.Stopped, robot) })
}

// ensureClearPeriod reports whether a zone's clearance may be sent: it is not clear, or the start of its clear period
// is committed. If that start is not proposed yet, it schedules advanceClearPeriods.
func (r *Replica) ensureClearPeriod(now monotonic.Time, level Level, clearance *Clearance) bool {
	if !clearance.Clear {
		return true
	}
	periods := &r.leadership.clearPeriods
	z := r.state.zones.findZone(clearance.Zone)
	period := periods.findPeriod(z, level)
	if period == nil && level == LevelApplied && !z.IsInAppliedPeriod {
		// This entry says what the audit log has so far, and makes advanceClearPeriods follow the level.
		periods.proposals[periodKey{z.Name, level}] = &clearPeriod{closedPeriod: z.Period, clearance: &Clearance{}}
	}
	if period == nil || !period.clearance.Clear {
		periods.dueAt, r.hasNewWork = now, true
		return false
	}
	return period.isCommitted
}
