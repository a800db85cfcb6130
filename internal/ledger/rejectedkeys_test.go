package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestSuccessorsOfARejectedPublishAreNotHeld(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	withoutTargets := newChainedRequest(1, "a", "")
	withoutTargets.AsPublish().To = "site=s00,class=unknown"
	ledgertest.ExpectEqual(t, "the first publish is rejected", true, c.callLeader(withoutTargets).getLast().Err != nil)
	isAnsweredEarly := func(request *protocol.Request) bool {
		submitted := c.waitForLeader().submitRequest(request)
		c.runFor(predecessorTimeout / 4)
		return len(submitted.responses) > 0
	}
	ledgertest.ExpectEqual(t, "its successor is answered", true, isAnsweredEarly(newChainedRequest(2, "b", "a")))
	ledgertest.ExpectEqual(t, "the next one is answered", true, isAnsweredEarly(newChainedRequest(3, "c", "b")))

	ledgertest.ExpectError(t, c.callLeader(newChainedRequest(4, "e", "d")).getLast().Err, protocol.PreconditionFailed, "after")
	ledgertest.ExpectEqual(t, "the successor of a timeout is answered", false, isAnsweredEarly(newChainedRequest(5, "f", "e")))
}

func TestNextLeaderDoesNotHoldTheSuccessorOfARejectedPublish(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	withoutTargets := newChainedRequest(1, "a", "")
	withoutTargets.AsPublish().To = "site=s00,class=unknown"
	ledgertest.ExpectEqual(t, "the first publish is rejected", true, c.callLeader(withoutTargets).getLast().Err != nil)
	c.waitForLeader().cutPower()
	successor := c.waitForLeader().submitRequest(newChainedRequest(2, "b", "a"))
	c.runFor(predecessorTimeout / 4)
	if len(successor.responses) == 0 {
		t.Fatal("the next leader holds the successor of a rejected publish")
	}
	ledgertest.ExpectError(t, successor.getLast().Err, protocol.PreconditionFailed, "after")
}
