package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The leader evaluates every closed zone, with or without a watch, and commits the start and the end of
// each period in which it is clear at LevelDelivered. Once a caller is to be told "clear" at LevelApplied, it does the same
// for that level until the zone opens. A caller is told "clear" only once the start for its level is committed.

// clearPeriods is what the leader has proposed in one period of leadership.
type clearPeriods struct {
	// proposals has the last one for each zone and level.
	proposals map[periodKey]*clearPeriod
	// version is the state's clearanceVersion at the last evaluation, and dueAt is when a result may change by itself.
	version uint64
	dueAt   monotonic.Time
	// blockers has those of each zone's last evaluation at LevelDelivered, and confirmations may end them.
	blockers      map[string][]protocol.BlockingRobot
	confirmations []proposedConfirmation
	// dueZones need an evaluation although the state has not changed since the last.
	dueZones []string
}

type periodKey struct {
	zone  string
	level protocol.Level
}

func newClearPeriods() clearPeriods {
	return clearPeriods{proposals: map[periodKey]*clearPeriod{}, blockers: map[string][]protocol.BlockingRobot{}}
}

type clearPeriod struct {
	// closedPeriod is the zone.Period, and clearance the last proposed result.
	closedPeriod uint64
	clearance    *protocol.Clearance
	isCommitted  bool
	// isAnticipated means that its receipts may not be applied yet, so the zone is not evaluated until it is committed.
	isAnticipated bool
}

// advanceClearPeriods returns when it must run again, unless the state changes.
func (r *Replica) advanceClearPeriods(now monotonic.Time) monotonic.Time {
	periods := &r.leadership.clearPeriods
	if now < periods.dueAt && periods.version == r.state.GetClearanceVersion() && len(periods.dueZones) == 0 {
		return periods.dueAt
	}
	isDue, evaluatedVersion, dueZones := now >= periods.dueAt, periods.version, periods.dueZones
	periods.dueZones = nil
	if periods.version = r.state.GetClearanceVersion(); isDue {
		periods.dueAt = monotonic.Never
	}
	for i := range r.state.Zones.Zones {
		z := &r.state.Zones.Zones[i]
		if !z.IsClosed() || !isDue && !r.state.HasClearanceChanged(z.Name, evaluatedVersion) && !slices.Contains(dueZones, z.Name) {
			continue
		}
		if period := periods.findPeriod(z, protocol.LevelDelivered); period != nil && period.isAnticipated {
			continue
		}
		for _, level := range []protocol.Level{protocol.LevelDelivered, protocol.LevelApplied} {
			if level == protocol.LevelApplied && !z.IsInAppliedPeriod && periods.findPeriod(z, level) == nil {
				break
			}
			clearance, changeAt, _ := r.evaluateClearance(now, &protocol.ClearanceQuery{Zone: z.Name, Level: level})
			if level == protocol.LevelDelivered {
				periods.blockers[z.Name] = clearance.Blocking
			}
			periods.dueAt = min(periods.dueAt, changeAt, now.Add(protocol.ClearanceHeartbeatInterval))
			if r.recordClearPeriod(now, z, level, clearance) != nil {
				periods.dueAt = min(periods.dueAt, r.leadership.retryAt)
			}
		}
	}
	return periods.dueAt
}

// recordClearPeriod proposes what the audit log lacks of clearance, the result for z at level.
func (r *Replica) recordClearPeriod(now monotonic.Time, z *zones.Zone, level protocol.Level, clearance *protocol.Clearance) *protocol.Error {
	periods := &r.leadership.clearPeriods
	period := periods.findPeriod(z, level)
	switch {
	case !clearance.Clear && period == nil && !*z.GetPeriodFlag(level):
		return nil
	case period != nil && period.clearance.Clear == clearance.Clear && (!clearance.Clear || !clearance.AddsException(period.clearance)):
		return nil
	case period == nil || !period.clearance.Clear || !clearance.Clear:
		period = &clearPeriod{closedPeriod: z.Period}
	}
	decision := &zones.ZoneDecision{Period: z.Period, Level: level, Event: zones.DescribeZoneDecision(clearance, level)}
	err := r.proposeCommand(now, &fsm.Command{ZoneDecision: decision}, func(committedAt monotonic.Time, outcome fsm.Result) {
		if period.isAnticipated {
			period.isAnticipated, periods.dueZones, r.hasNewWork = false, append(periods.dueZones, clearance.Zone), true
		}
		if outcome.Err == nil && clearance.Clear && !period.isCommitted {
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

func (p *clearPeriods) findPeriod(z *zones.Zone, level protocol.Level) *clearPeriod {
	if period := p.proposals[periodKey{z.Name, level}]; period != nil && period.closedPeriod == z.Period {
		return period
	}
	return nil
}

// ensureClearPeriod reports whether a zone's clearance may be sent: it is not clear, or the start of its clear period
// is committed. If that start is not proposed yet, it schedules advanceClearPeriods.
func (r *Replica) ensureClearPeriod(now monotonic.Time, level protocol.Level, clearance *protocol.Clearance) bool {
	if !clearance.Clear {
		return true
	}
	periods := &r.leadership.clearPeriods
	z := r.state.Zones.FindZone(clearance.Zone)
	period := periods.findPeriod(z, level)
	if period == nil && level == protocol.LevelApplied && !z.IsInAppliedPeriod {
		// This entry says what the audit log has so far, and makes advanceClearPeriods follow the level.
		periods.proposals[periodKey{z.Name, level}] = &clearPeriod{closedPeriod: z.Period, clearance: &protocol.Clearance{}}
	}
	if period == nil || !period.clearance.Clear {
		periods.dueAt, r.hasNewWork = now, true
		return false
	}
	return period.isCommitted
}

// getZonesPublishedAt returns an instant, at most confirmedAt, such that every member has been sent each change that was committed before it.
func (r *Replica) getZonesPublishedAt(confirmedAt monotonic.Time) monotonic.Time {
	switch first := r.state.Zones.Unpublished; {
	case r.leadership.haltsInFlight > 0 || r.state.Zones.IsInUse() && r.isResumptionRecent(confirmedAt):
		// The state may lack the closures of a lost history, and no robot must move on it.
		return 0
	case first == nil:
		return confirmedAt
	case first.ClockID != r.clock.GetClockID():
		// The lower clock would put the stamp of an earlier leader too late.
		return 0
	default:
		return min(confirmedAt, r.clock.ToLocal(first.Lower))
	}
}
