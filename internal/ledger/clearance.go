package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// evaluateClearance also returns when the result may change although the state does not. It fails only for a message.
func (r *Replica) evaluateClearance(now monotonic.Time, query *protocol.ClearanceQuery) (clearance *protocol.Clearance, changeAt monotonic.Time, err *protocol.Error) {
	if query.IsOfZone() {
		clearance, changeAt = r.state.ReadZoneClearance(query.Zone, query.Level, now, r.clock.GetUpper(now),
			func(robot memberset.Index) bool { return r.isHeard(now, robot) })
	} else if clearance, changeAt, err = r.state.ReadClearance(query, now, r.clock.GetUpper(now)); err != nil {
		return nil, monotonic.Never, err
	}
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
	return clearance, changeAt, nil
}

// requestClockProof runs beside the linearizable read, and beside the delivery of a closure.
func (r *Replica) requestClockProof(now monotonic.Time) {
	if now < r.clock.ComputeClockProofDeadline(now) && !r.state.Members.Expiring.IsEmpty() {
		r.config.Host.(clock.LeafLinks).RequestLeafProof(now, clock.LeafPingCount)
	}
}

// awaitClockProof reports whether clearances must wait, and then schedules another round.
func (r *Replica) awaitClockProof(now monotonic.Time, watch *clearanceWatch, clearances []*protocol.Clearance) bool {
	all, reportsDueAt := &r.leadership.clearance, r.leadership.reportsDueAt
	if now >= max(reportsDueAt, r.clock.ComputeClockProofDeadline(watch.requestedAt)) || !slices.ContainsFunc(clearances, func(c *protocol.Clearance) bool {
		return c.Clear && (len(c.Overrides) > 0 || !r.state.Members.Expiring.IsEmpty())
	}) {
		return false
	}
	if now < reportsDueAt {
		all.changeAt = min(all.changeAt, reportsDueAt)
		return true
	}
	if now >= all.pingAt {
		all.pingAt = now.Add(clock.LeafPingInterval)
		leaves := r.config.Host.(clock.LeafLinks)
		leaves.RequestLeafProof(now, clock.LeafPingCount)
		if !clock.HasRecentProof(now, leaves) || now.Sub(watch.requestedAt) >= clock.LeafPingInterval {
			r.clock.RequestVoterProofs(now)
		}
	}
	all.changeAt = min(all.changeAt, all.pingAt)
	if all.awaitedProofAt == 0 || watch.requestedAt < all.awaitedProofAt {
		all.awaitedProofAt = watch.requestedAt
	}
	return true
}
