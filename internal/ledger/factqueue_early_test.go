package ledger

import (
	"slices"
	"testing"
	"time"
)

func TestReceiptOfAMessageThatOnlyAFollowerHasAppliedIsKept(t *testing.T) {
	c := newTestCluster(t, Limits{})
	leader := c.waitForLeader()
	follower := c.nodes[slices.IndexFunc(c.nodes, func(other *testNode) bool { return other != leader })]
	leader.isDiskStalled = true
	leader.submitRequest(&Request{Operation: newPublish("site=s00,class=robot")})
	c.waitUntil("a follower applies the publish", func() bool { return len(follower.replica.state.entries) == 1 })
	expectEqual(t, "messages on the leader", 0, len(leader.replica.state.entries))

	id := follower.replica.state.entries[0].getID()
	c.confirmDelivery(id, allRobots...)
	c.runFor(2 * maxFactSpacing)
	leader.isDiskStalled = false
	c.runFor(100 * time.Millisecond)
	expectEqual(t, "outcome", OutcomeComplete, c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.Outcome)
}
