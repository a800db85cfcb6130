package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
)

// A clearance is a read on the leader, so the leader proposes its result as an event.
// A caller is first told "clear" only once such an event is committed. Nothing else waits for one.

// decisionRecord is what the audit log has of one clearance call.
type decisionRecord struct {
	// proposed is the result in the last proposal.
	proposed *Clearance
	// isClearInFlight and isClearCommitted concern the current period of clear results.
	isClearInFlight, isClearCommitted bool
}

// needsProposal records a changed verdict or set of cleared robots at once. Blockers
// change with every receipt, and are recorded only if they differ at a heartbeat.
func (d *decisionRecord) needsProposal(clearance *Clearance, isHeartbeatDue bool) bool {
	switch last := d.proposed; {
	case last == nil || last.Clear != clearance.Clear || last.Cause != clearance.Cause:
		return true
	case clearance.Clear || isHeartbeatDue:
		return !clearance.hasSameResult(last) || !clearance.Robots.Equal(last.Robots)
	default:
		return false
	}
}

// recordDecision reports whether clearance may be sent now. If not, the watch has
// failed, or is evaluated again when the event is committed.
func (r *Replica) recordDecision(round *clearanceRound, watch *clearanceWatch, clearance *Clearance) bool {
	now, record := round.now, &watch.record
	if record.isClearInFlight {
		return false
	}
	record.isClearCommitted = record.isClearCommitted && clearance.Clear
	if !record.needsProposal(clearance, round.isHeartbeatDue) {
		return true
	}
	var finish func(monotonic.Time, result)
	record.isClearInFlight = clearance.Clear && !record.isClearCommitted
	if record.isClearInFlight {
		finish = func(committedAt monotonic.Time, outcome result) {
			record.isClearInFlight, record.isClearCommitted = false, true
			if outcome.err != nil {
				watch.call.sendError(outcome.err)
			} else {
				// The commit proves that this replica still led when it made the proposal.
				r.reportClearance(&clearanceRound{now: committedAt, currentAt: now, isHeartbeatDue: true}, watch)
			}
		}
	}
	if err := r.proposeCommand(now, &command{Decision: describeMessageDecision(watch, clearance)}, finish); err != nil {
		watch.call.sendError(err)
		return false
	}
	record.proposed = clearance
	return finish == nil
}

func describeDecision(clearance *Clearance, level Level) *audit.Decision {
	decision := &audit.Decision{IsClear: clearance.Clear, Level: level.String(), Cause: string(clearance.Cause)}
	for _, robot := range clearance.Blocking {
		decision.Blockers = append(decision.Blockers, audit.Blocker{Member: robot.Index, Cause: string(robot.Cause)})
	}
	for _, override := range clearance.Overrides {
		decision.Overrides = append(decision.Overrides,
			audit.Override{Name: override.Name, Reason: override.Reason, Caller: override.Caller, Until: audit.ConvertTime(override.Until)})
	}
	return decision
}

func describeMessageDecision(watch *clearanceWatch, clearance *Clearance) *audit.Event {
	decision := describeDecision(clearance, watch.query.Level)
	decision.IsWatch = watch.query.Watch
	return &audit.Event{
		Kind: audit.KindClearance, Caller: watch.caller, Message: audit.ConvertID(watch.query.ID),
		Members: clearance.Robots, Zones: []string{watch.query.Zone}, Decision: decision,
	}
}
