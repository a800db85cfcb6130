package ledger

import (
	"testing"
	"time"
)

func TestUpperClockDoesNotGoBackAfterALeaderCorrectedItsOwn(t *testing.T) {
	follower := clock{boundedID: 7}
	previous, corrected := stamp{ClockID: 7, Lower: 100, Upper: 100}, stamp{ClockID: 7, Lower: 150, Upper: 500}
	follower.observeStamp(200, &previous, &corrected)
	follower.takeOver(200, 9, &corrected)
	if upper := follower.getUpper(200); upper < corrected.Upper {
		t.Errorf("the new leader's upper clock is %d, before the last stamp's %d", upper, corrected.Upper)
	}
}

func TestColdStartDoesNotWaitForAClockThatNobodyCanVerify(t *testing.T) {
	c := newTestCluster(t, Limits{})
	restarted := c.nodes[:2]
	for _, node := range restarted {
		node.cutPower()
	}
	c.runFor(5 * time.Second)
	for _, node := range restarted {
		node.startReplica()
	}
	startedAt := c.now
	if leader := c.waitForLeader(); c.now.Sub(startedAt) >= verificationTimeout || !leader.replica.clock.followsGap {
		t.Errorf("a leader serves after %s with followsGap %t, expected less than %s and true", c.now.Sub(startedAt), leader.replica.clock.followsGap, verificationTimeout)
	}
}
