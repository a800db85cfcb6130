package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A clearance is a read on the leader, so the leader proposes its result as an event.
// A caller is first told "clear" only once such an event is committed. Nothing else waits for one.

// decisionRecord is what the audit log has of one clearance call.
type decisionRecord struct {
	// proposed is the result in the last proposal.
	proposed *protocol.Clearance
	// isClearInFlight and isClearCommitted concern the current period of clear results.
	isClearInFlight, isClearCommitted bool
}

// needsProposal records a changed verdict or set of cleared robots at once. Blockers
// change with every receipt, and are recorded only if they differ at a heartbeat.
func (d *decisionRecord) needsProposal(clearance *protocol.Clearance, isHeartbeatDue bool) bool {
	switch last := d.proposed; {
	case last == nil || last.Clear != clearance.Clear || last.Cause != clearance.Cause:
		return true
	case clearance.Clear || isHeartbeatDue:
		return !clearance.HasSameResult(last) || !clearance.Robots.Equal(last.Robots)
	default:
		return false
	}
}

// recordDecision reports whether clearance may be sent now. If not, the watch has
// failed, or is evaluated again when the event is committed.
func (r *Replica) recordDecision(round *clearanceRound, watch *clearanceWatch, clearance *protocol.Clearance) bool {
	now, record := round.now, &watch.record
	if record.isClearInFlight {
		return false
	}
	record.isClearCommitted = record.isClearCommitted && clearance.Clear
	if !record.needsProposal(clearance, round.isHeartbeatDue) {
		return true
	}
	var finish func(monotonic.Time, fsm.Result)
	record.isClearInFlight = clearance.Clear && !record.isClearCommitted
	if record.isClearInFlight {
		finish = func(committedAt monotonic.Time, outcome fsm.Result) {
			record.isClearInFlight, record.isClearCommitted = false, true
			if outcome.Err != nil {
				watch.call.SendError(outcome.Err)
			} else {
				// The commit proves that this replica still led when it made the proposal.
				r.reportClearance(&clearanceRound{now: committedAt, currentAt: now, isHeartbeatDue: true}, watch)
			}
		}
	}
	if err := r.proposeCommand(now, &fsm.Command{Decision: describeMessageDecision(watch, clearance)}, finish); err != nil {
		watch.call.SendError(err)
		return false
	}
	record.proposed = clearance
	return finish == nil
}

func describeMessageDecision(watch *clearanceWatch, clearance *protocol.Clearance) *audit.Event {
	decision := zones.DescribeDecision(clearance, watch.query.Level)
	decision.IsWatch = watch.query.Watch
	return &audit.Event{
		Kind: audit.KindClearance, Caller: watch.caller, Message: audit.ConvertID(watch.query.ID),
		Members: clearance.Robots, Zones: []string{watch.query.Zone}, Decision: decision,
	}
}
