package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func newChainedRequest(nonce uint64, key, after string) *protocol.Request {
	return &protocol.Request{Nonce: nonce, Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.IdempotencyKey, p.After = key, after })}
}

func TestPublishesThatArriveInReverseAreOrderedByAfter(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	leader := c.waitForLeader()
	leader.submitRequest(newChainedRequest(4, "cancelled", "b")).cancel()
	third, second := leader.submitRequest(newChainedRequest(3, "c", "b")), leader.submitRequest(newChainedRequest(2, "b", "a"))
	c.runFor(predecessorTimeout / 2)
	c.mustCall(newChainedRequest(1, "a", ""))
	ledgertest.ExpectEqual(t, "sequences in the commit of the first", []uint64{2, 3}, []uint64{second.getLast().Status.ID.Serial.Sequence, third.getLast().Status.ID.Serial.Sequence})
	ledgertest.ExpectEqual(t, "replay with another predecessor", true, c.mustCall(newChainedRequest(5, "c", "unknown")).Status.Replayed)
	order := &leader.replica.leadership.order
	ledgertest.ExpectEqual(t, "remaining elements", 0, len(order.proposedCounts)+len(order.successors)+len(order.byDeadline))
}

func TestPublishWithoutItsPredecessorIsRejectedForEveryCopy(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	other := newChainedRequest(1, "a", "")
	other.AsPublish().Sender = "s00/other"
	c.mustCall(other)
	ledgertest.ExpectError(t, c.callLeader(newChainedRequest(2, "b", "a")).getLast().Err, protocol.PreconditionFailed, "after")

	replaced := c.waitForLeader()
	held := replaced.submitRequest(newChainedRequest(3, "c", "b"))
	replaced.isIsolated = true
	c.waitUntil("the held publish is answered", func() bool { return len(held.responses) > 0 })
	ledgertest.ExpectError(t, held.getLast().Err, protocol.NotLeader, "")

	c.mustCall(newChainedRequest(4, "a", ""))
	ledgertest.ExpectError(t, c.callLeader(newChainedRequest(2, "b", "a")).getLast().Err, protocol.PreconditionFailed, "after")
	ledgertest.ExpectEqual(t, "sequence of the repetition", 2, c.mustCall(newChainedRequest(5, "b", "a")).Status.ID.Serial.Sequence)
	ledgertest.ExpectError(t, c.callLeader(newChainedRequest(6, "d", "d")).getLast().Err, protocol.Invalid, "after")
}

func TestOnlyAnOrderedRunWithoutSafetyWaitsToShareACommit(t *testing.T) {
	for _, test := range []struct {
		priority    message.Priority
		publisherID uint64
		isDeferred  bool
	}{{message.Normal, 1, true}, {message.Normal, 0, false}, {message.Safety, 1, false}} {
		c := newTestCluster(t, protocol.Limits{})
		c.mustCall(newChainedRequest(1, "a", ""))
		request := newChainedRequest(2, "b", "")
		request.AsPublish().Priority, request.AsPublish().PublisherID = test.priority, test.publisherID
		call := c.waitForLeader().submitRequest(request)
		c.runFor(12 * time.Millisecond)
		if isDeferred := len(call.responses) == 0; isDeferred != test.isDeferred {
			t.Errorf("%+v: the publish has %d responses", test, len(call.responses))
		}
		c.waitUntil("the publish is answered", func() bool { return len(call.responses) > 0 })
	}
}
