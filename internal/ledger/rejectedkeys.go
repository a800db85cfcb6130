package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// rejectedKeys has the publishes that were rejected within predecessorTimeout. Their successors
// are not held, since that would delay every later publish of the sender by the timeout.
type rejectedKeys struct {
	deadlines map[idempotencyKey]monotonic.Time
}

func (k *rejectedKeys) containsKey(now monotonic.Time, key idempotencyKey) bool {
	return now < k.deadlines[key]
}

// recordOutcome omits a publish that timed out waiting for its predecessor, since the client sends it again at once.
func (k *rejectedKeys) recordOutcome(now monotonic.Time, key idempotencyKey, publish *Publish, err *Error) {
	if err == nil || err.Parameter == "after" && !k.containsKey(now, computePredecessorKey(publish)) {
		return
	}
	if k.deadlines == nil || len(k.deadlines) >= maxHeldPublishCount {
		k.deadlines = map[idempotencyKey]monotonic.Time{}
	}
	k.deadlines[key] = now.Add(predecessorTimeout)
}
