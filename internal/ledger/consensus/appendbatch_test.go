package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// countAppends commits roundCount entries one at a time, and returns the number of appends to each follower.
func (c *cluster) countAppends(roundCount int) map[*node]int {
	counts := map[*node]int{}
	c.isBlocked = func(_, to *node, data []byte) bool {
		if isRaftMessage(data, pb.MsgApp) {
			counts[to]++
		}
		return false
	}
	for range roundCount {
		c.commitEntries(1)
	}
	c.isBlocked = nil
	return counts
}

func TestBusyLeaderBatchesTheAppendsThatNoCommitNeeds(t *testing.T) {
	const roundCount = 500
	for _, voterCount := range []int{3, 4, 5} {
		c, _ := startConverged(t, clusterOptions{voterCount: voterCount})
		appendCount := 0
		for _, count := range c.countAppends(roundCount) {
			appendCount += count
		}
		if limit := (computeMajority(voterCount)-1)*roundCount + roundCount/5; appendCount > limit {
			t.Errorf("%d voters got %d appends, expected at most %d", voterCount, appendCount, limit)
		}
		c.waitUntilConverged(batchInterval + commitNoticeDelay)
	}
}

func TestStalledFollowerDelaysOneCommitByTheHedge(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 5})
	counts := c.countAppends(100)
	slices.MaxFunc(c.listOthers(leader), func(a, b *node) int { return counts[a] - counts[b] }).pauseFor(time.Minute)
	delayedCount := 0
	for range 100 {
		startedAt := c.now
		c.commitEntries(1)
		if latency := c.now.Sub(startedAt); latency > 2*hedgeDelay {
			t.Fatalf("a commit took %s, expected at most %s", latency, 2*hedgeDelay)
		} else if latency > hedgeDelay {
			delayedCount++
		}
	}
	if delayedCount > 1 {
		t.Errorf("%d commits waited for the hedge, expected at most 1", delayedCount)
	}
}

func TestSlowSyncOfTheLeaderDelaysACommitOnlyByTheHedge(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c, leader := startConverged(t, clusterOptions{voterCount: voterCount})
		c.countAppends(100)
		leader.jobDuration = maxBypassedSyncTime
		startedAt := c.now
		c.commitEntries(1)
		if latency := c.now.Sub(startedAt); latency > 2*hedgeDelay {
			t.Errorf("a commit of %d voters took %s, expected at most %s", voterCount, latency, 2*hedgeDelay)
		}
	}
}

func TestLeaderCountsItsOwnLogOnlyAfterTheSync(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	c.listOthers(leader)[0].pauseFor(time.Minute)
	leader.jobDuration = maxBypassedSyncTime
	startedAt := c.now
	c.commitEntries(1)
	if latency := c.now.Sub(startedAt); latency < leader.jobDuration/2 {
		t.Errorf("one follower committed an entry after %s, expected a wait for the leader's sync of %s", latency, leader.jobDuration)
	}
}

func TestExpeditedEntryDoesNotWaitForAStalledFollower(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 5})
	counts := c.countAppends(100)
	slices.MaxFunc(c.listOthers(leader), func(a, b *node) int { return counts[a] - counts[b] }).pauseFor(time.Minute)
	startedAt := c.now
	leader.group.Expedite()
	c.commitEntries(1)
	if latency := c.now.Sub(startedAt); latency >= hedgeDelay {
		t.Errorf("the commit took %s, expected less than %s", latency, hedgeDelay)
	}
	if leader.group.batcher.isExpedited {
		t.Error("later entries are expedited too")
	}
}
