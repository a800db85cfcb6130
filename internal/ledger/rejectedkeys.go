package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// rejectedKeys has the publishes that were rejected within predecessorTimeout. Their successors
// are not held, since that would delay every later publish of the sender by the timeout.
type rejectedKeys struct {
	deadlines map[messages.IdempotencyKey]monotonic.Time
}

func (k *rejectedKeys) containsKey(now monotonic.Time, key messages.IdempotencyKey) bool {
	return now < k.deadlines[key]
}

// recordOutcome omits a publish that timed out waiting for its predecessor, since the client sends it again at once.
func (k *rejectedKeys) recordOutcome(now monotonic.Time, key messages.IdempotencyKey, publish *protocol.Publish, err *protocol.Error) {
	if err == nil || err.Parameter == "after" && !k.containsKey(now, messages.ComputePredecessorKey(publish)) {
		return
	}
	if k.deadlines == nil || len(k.deadlines) >= maxHeldPublishCount {
		k.deadlines = map[messages.IdempotencyKey]monotonic.Time{}
	}
	k.deadlines[key] = now.Add(predecessorTimeout)
}
