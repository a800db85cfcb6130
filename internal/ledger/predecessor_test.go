package ledger

import (
	"testing"
)

func newChainedRequest(nonce uint64, key, after string) *Request {
	return &Request{Nonce: nonce, Operation: newPublish("class=robot", func(p *Publish) { p.IdempotencyKey, p.After = key, after })}
}

func TestPublishesThatArriveInReverseAreOrderedByAfter(t *testing.T) {
	c := newTestCluster(t, Limits{})
	leader := c.waitForLeader()
	leader.submitRequest(newChainedRequest(4, "cancelled", "b")).cancel()
	third, second := leader.submitRequest(newChainedRequest(3, "c", "b")), leader.submitRequest(newChainedRequest(2, "b", "a"))
	c.runFor(predecessorTimeout / 2)
	c.mustCall(newChainedRequest(1, "a", ""))
	expectEqual(t, "sequences in the commit of the first", []uint64{2, 3}, []uint64{second.getLast().Status.ID.Serial.Sequence, third.getLast().Status.ID.Serial.Sequence})
	expectEqual(t, "replay with another predecessor", true, c.mustCall(newChainedRequest(5, "c", "unknown")).Status.Replayed)
	order := &leader.replica.leadership.order
	expectEqual(t, "remaining elements", 0, len(order.proposedCounts)+len(order.successors)+len(order.byDeadline))
}

func TestPublishWithoutItsPredecessorIsRejectedForEveryCopy(t *testing.T) {
	c := newTestCluster(t, Limits{})
	other := newChainedRequest(1, "a", "")
	other.AsPublish().Sender = "s00/other"
	c.mustCall(other)
	expectError(t, c.callLeader(newChainedRequest(2, "b", "a")).getLast().Err, PreconditionFailed, "after")

	replaced := c.waitForLeader()
	held := replaced.submitRequest(newChainedRequest(3, "c", "b"))
	replaced.isIsolated = true
	c.waitUntil("the held publish is answered", func() bool { return len(held.responses) > 0 })
	expectError(t, held.getLast().Err, NotLeader, "")

	c.mustCall(newChainedRequest(4, "a", ""))
	expectError(t, c.callLeader(newChainedRequest(2, "b", "a")).getLast().Err, PreconditionFailed, "after")
	expectEqual(t, "sequence of the repetition", 2, c.mustCall(newChainedRequest(5, "b", "a")).Status.ID.Serial.Sequence)
	expectError(t, c.callLeader(newChainedRequest(6, "d", "d")).getLast().Err, Invalid, "after")
}
