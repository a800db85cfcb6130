package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
)

// HasUnfinishedRemoval reports whether the audit log still lacks events of a committed removal.
func (r *Replica) HasUnfinishedRemoval() bool { return len(r.state.UnfinishedRemovals) > 0 }

// proposeRemovalStep keeps at most one step in flight, so that a closure waits for no more. The audit log's job wakes the replica.
func (r *Replica) proposeRemovalStep(now monotonic.Time) monotonic.Time {
	lead := r.leadership
	if !r.HasUnfinishedRemoval() || lead.isRemovalStepInFlight || r.auditLog.IsBacklogged() {
		return monotonic.Never
	} else if now < lead.nextRemovalStepAt {
		return lead.nextRemovalStepAt
	}
	lead.isRemovalStepInFlight = r.proposeCommand(now, &fsm.Command{ContinuesRemovals: true}, func(now monotonic.Time, _ fsm.Result) {
		lead.isRemovalStepInFlight, lead.nextRemovalStepAt = false, now.Add(removalStepInterval)
	}) == nil
	return monotonic.Never
}
