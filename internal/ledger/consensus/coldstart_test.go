package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestColdStartWithTwoOldDisksWaitsForTheLateVoter(t *testing.T) {
	c, _ := startConverged(t, clusterOptions{voterCount: 5})
	oldDisks := []*store.MemFS{c.nodes[1].disk.Clone(), c.nodes[2].disk.Clone()}
	c.partitionNetwork(c.nodes[3:]...)
	c.commitEntries(3)
	c.nodes[0].cutPower()
	c.nodes[1].restartWithDisk(oldDisks[0])
	c.nodes[2].restartWithDisk(oldDisks[1])
	c.isBlocked = nil
	c.requireNoLeaderFor(20 * time.Second)
	c.nodes[0].startGroup()
	c.waitUntilConverged(2 * time.Second)
}

func TestInterruptedFoundingResumesOnceItsVotersRun(t *testing.T) {
	for seed := range uint64(32) {
		c, _ := startConverged(t, clusterOptions{seed: seed, voterCount: 3})
		survivors, absent := c.nodes[:2], c.nodes[2]
		absent.cutPower()
		survivors[1].restartGroup()
		c.runFor(3 * time.Second)
		c.recoverHistory(survivors...)
		c.runFor(time.Duration(seed) * 300 * time.Microsecond)
		for _, n := range survivors {
			n.cutPower()
		}
		survivors[0].startGroup()
		c.requireNoLeaderFor(30 * time.Second)
		survivors[1].startGroup()
		if voters := c.waitUntilConverged(5 * time.Second).group.Voters(); !slices.Equal(voters, c.genesis[:2]) {
			c.failf("the voters are %v, expected the survivors", voters)
		}
	}
}

func TestFoundingNeedsTheBase(t *testing.T) {
	c, sole := startConverged(t, clusterOptions{voterCount: 1})
	oldDisk := sole.disk.Clone()
	c.commitEntries(3)
	c.recoverHistory(sole)
	accepted := sole.charter
	sole.disk = oldDisk
	sole.writeCharter(accepted)
	sole.startGroup()
	c.requireNoLeaderFor(time.Minute)
}

// startMovedCluster moves the votes from n0, n1 and n2 to three other nodes while n0 is down, and returns both sets.
func startMovedCluster(t *testing.T) (c *cluster, formerVoters []*node, voters []Voter) {
	t.Helper()
	c, _ = startConverged(t, clusterOptions{voterCount: 3, spareCount: 3})
	c.nodes[0].cutPower()
	c.waitUntil("a node leads", time.Second, func() bool { return c.findLeader() != nil })
	voters = []Voter{{Name: "n3"}, {Name: "n4"}, {Name: "n5"}}
	mustSucceed(c.findLeader().proposeVoters(voters))
	c.runFor(10 * time.Millisecond)
	c.waitUntilConverged(5 * time.Second)
	return c, c.nodes[:3], voters
}

func TestFormerVoterBesideEmptyDisksResumesNothing(t *testing.T) {
	c, formerVoters, voters := startMovedCluster(t)
	c.partitionNetwork(formerVoters...)
	formerVoters[0].rosterVoters = voters
	formerVoters[0].startGroup()
	for _, n := range formerVoters[1:] {
		n.restartWithDisk(store.NewMemFS())
	}
	c.runFor(20 * time.Second)
	c.isBlocked = nil
	c.runFor(20 * time.Second)
	c.waitUntilConverged(time.Second)
	c.requireResumptionCount(1)
}

func TestFormerVotersWithEmptyDisksBeginNothing(t *testing.T) {
	c, formerVoters, _ := startMovedCluster(t)
	c.partitionNetwork(formerVoters...)
	for _, n := range formerVoters {
		n.rosterVoters = nil
		n.restartWithDisk(store.NewMemFS())
	}
	isLeader := func(n *node) bool { return n.group.IsLeader() }
	if c.runUntil(time.Minute, func() bool { return slices.ContainsFunc(formerVoters, isLeader) }) {
		c.failf("a former voter leads")
	}
	c.isBlocked = nil
	c.runFor(3 * time.Second)
	c.waitUntilConverged(time.Second)
	c.requireResumptionCount(1)
}
