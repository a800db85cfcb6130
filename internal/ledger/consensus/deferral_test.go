package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (c *cluster) proposeDeferrable(size int) {
	c.t.Helper()
	leader := c.findLeader()
	if err := leader.group.ProposeDeferrable(append([]byte{commandValue}, make([]byte, 8+size)...)); err != nil {
		c.failf("propose: %v", err)
	}
	leader.advanceGroup()
}

func (c *cluster) waitUntilCount(leader *node, expected int) time.Duration {
	c.t.Helper()
	return c.waitUntil("the proposals are applied", time.Second, func() bool { return leader.machine.state.count >= expected })
}

func TestDeferrableProposalsShareRounds(t *testing.T) {
	const proposalCount, period = 300, 5 * time.Millisecond
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	expected, appendCount := leader.machine.state.count+proposalCount, 0
	c.isBlocked = func(_, _ *node, data []byte) bool {
		if isRaftMessage(data, pb.MsgApp) {
			appendCount++
		}
		return false
	}
	for range proposalCount {
		c.proposeDeferrable(100)
		c.runFor(period)
	}
	if delay := c.waitUntilCount(leader, expected); delay > deferredRoundSpacing+hedgeDelay {
		t.Errorf("the last proposal took %v, expected at most %v", delay, deferredRoundSpacing+hedgeDelay)
	}
	// A round has an append and a notice of the commit for each of two followers.
	if limit := 4 * int(proposalCount*period/deferredRoundSpacing); appendCount > limit {
		t.Errorf("%d proposals took %d appends, expected at most %d", proposalCount, appendCount, limit)
	}
}

func TestUrgentOrLargeProposalEndsTheDeferral(t *testing.T) {
	for name, propose := range map[string]func(*cluster){
		"urgent": func(c *cluster) { _ = c.findLeader().proposeEntry(100) },
		"large":  func(c *cluster) { c.proposeDeferrable(maxDeferredBytes) },
	} {
		c, leader := startConverged(t, clusterOptions{voterCount: 3})
		c.commitEntries(1)
		expected := leader.machine.state.count + 2
		c.proposeDeferrable(100)
		propose(c)
		if delay := c.waitUntilCount(leader, expected); delay > 2*hedgeDelay {
			t.Errorf("the %s proposal took %v, expected at most %v", name, delay, 2*hedgeDelay)
		}
	}
}

func TestCallersThatWaitForEachCommitAreRarelyDeferred(t *testing.T) {
	const roundCount = 1000
	for _, callerCount := range []int{1, 3} {
		var durations [2]time.Duration
		for index, propose := range []func(*cluster){
			func(c *cluster) { _ = c.findLeader().proposeEntry(100) },
			func(c *cluster) { c.proposeDeferrable(100) },
		} {
			c, leader := startConverged(t, clusterOptions{voterCount: 3})
			for range roundCount {
				expected := leader.machine.state.count + callerCount
				for range callerCount {
					propose(c)
				}
				durations[index] += c.waitUntilCount(leader, expected)
			}
		}
		if durations[1] > durations[0]*11/10 {
			t.Errorf("%d deferrable proposals of each of %d callers took %v, and urgent ones %v", roundCount, callerCount, durations[1], durations[0])
		}
	}
}
