package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// evaluateClearance also returns when the result may change although the state does not. It fails only for a message.
func (r *Replica) evaluateClearance(now monotonic.Time, query *protocol.ClearanceQuery) (clearance *protocol.Clearance, changeAt monotonic.Time, err *protocol.Error) {
	if query.IsOfZone() {
		clearance, changeAt = r.state.ReadZoneClearance(query.Zone, query.Level, now, r.clock.GetUpper(now), r.bindIsHeard(now))
	} else if clearance, changeAt, err = r.state.ReadClearance(query, now, r.clock.GetUpper(now)); err != nil {
		return nil, monotonic.Never, err
	}
	return clearance, r.applySiteCauses(now, clearance, changeAt), nil
}

func (r *Replica) bindIsHeard(now monotonic.Time) func(memberset.Index) bool {
	return func(robot memberset.Index) bool { return r.isHeard(now, robot) }
}

// applySiteCauses denies clearance for what blocks every zone, and returns the new changeAt.
func (r *Replica) applySiteCauses(now monotonic.Time, clearance *protocol.Clearance, changeAt monotonic.Time) monotonic.Time {
	if clearance.Cause == "" || clearance.Cause == protocol.CausePositionsStale {
		clearance.Deny(r.getPhase().GetCause())
	}
	if clearance.Clear && (r.isResumptionRecent(now) || r.clock.IsGapPending(&r.state.Stamp)) {
		clearance.Deny(protocol.CausePositionsStale)
	}
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, r.computeForkTimeout(now))
		if clearance.ValidFor <= 0 {
			clearance.Deny(protocol.CausePossibleFork)
		}
	}
	if clearance.Clear {
		changeAt = now.Add(clearance.ValidFor)
	}
	return changeAt
}
