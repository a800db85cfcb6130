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
	leader.isDiskStalled = true
	leader.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")})
	c.waitUntil("a follower applies the publish", func() bool { return len(follower.replica.state.Entries) == 1 })
	ledgertest.ExpectEqual(t, "messages on the leader", 0, len(leader.replica.state.Entries))

	id := follower.replica.state.Entries[0].GetID()
	c.confirmDelivery(id, ledgertest.AllRobots...)
	c.runFor(2 * maxFactSpacing)
	leader.isDiskStalled = false
	c.runFor(100 * time.Millisecond)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Outcome)
}
