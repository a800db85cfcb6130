package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestReceiptOfAMessageThatOnlyAFollowerHasAppliedIsKept(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	leader := c.waitForLeader()
	follower := c.nodes[slices.IndexFunc(c.nodes, func(other *testNode) bool { return other != leader })]
	// A leader waits for its own sync only once an earlier one is overdue.
	leader.isDiskStalled = true
	leader.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")})
	c.runFor(60 * time.Millisecond)
	leader.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")})
	c.waitUntil("a follower applies the publish", func() bool { return len(follower.replica.state.Entries) == 2 })
	ledgertest.ExpectEqual(t, "messages on the leader", 1, len(leader.replica.state.Entries))

	id := follower.replica.state.Entries[1].GetID()
	c.confirmDelivery(id, ledgertest.AllRobots...)
	c.runFor(4 * factSpacing)
	leader.isDiskStalled = false
	c.runFor(100 * time.Millisecond)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Outcome)
}
