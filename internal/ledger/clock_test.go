package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestColdStartDoesNotWaitForAClockThatNobodyCanVerify(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	restarted := c.nodes[:2]
	for _, node := range restarted {
		node.cutPower()
	}
	c.runFor(5 * time.Second)
	for _, node := range restarted {
		node.startReplica()
	}
	startedAt := c.now
	if leader := c.waitForLeader(); c.now.Sub(startedAt) >= clock.VerificationTimeout || !leader.replica.clock.FollowsGap {
		t.Errorf("a leader serves after %s with followsGap %t, expected less than %s and true", c.now.Sub(startedAt), leader.replica.clock.FollowsGap, clock.VerificationTimeout)
	}
}
