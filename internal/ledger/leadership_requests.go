package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// ConfirmLeadership advances CurrentAt without a wait for the heartbeat.
func (r *Replica) ConfirmLeadership(now monotonic.Time) {
	r.group.Read(now, func(monotonic.Time, error) {})
}

// HandOver is that of consensus.Group.
func (r *Replica) HandOver(now monotonic.Time) bool { return r.hasFailed() || r.group.HandOver(now) }
