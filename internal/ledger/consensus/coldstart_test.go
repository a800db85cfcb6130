package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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

func TestInterruptedForcedRecoveryResumesOnceEveryVoterRuns(t *testing.T) {
	for seed := range uint64(8) {
		c, _ := startConverged(t, clusterOptions{seed: seed, voterCount: 3})
		survivors, absent := c.nodes[:2], c.nodes[2]
		absent.cutPower()
		survivors[1].restartGroup()
		c.runFor(3 * time.Second)
		survivors[0].group.ForceRecovery(survivors[0].getTime(), c.genesis[:2], func(monotonic.Time, error) {})
		survivors[0].advanceGroup()
		c.waitUntil("a promise is durable", time.Second, func() bool {
			return slices.ContainsFunc(survivors, func(n *node) bool { return getGeneration(n.group.storage.term) == 1 && n.group.storage.isSynced() })
		})
		for _, n := range survivors {
			n.restartGroup()
		}
		c.requireNoLeaderFor(30 * time.Second)
		absent.startGroup()
		if resumption := c.waitUntilConverged(forcedRecoveryTimeout + time.Second).machine.lastResumption; resumption.IsForced {
			c.failf("resumption is %+v, expected a cold start", resumption)
		}
	}
}

// Without a roster, the node cannot tell its start from the first boot, so the history is unchecked until it hears of the other voters.
func TestSoleVoterWithoutARosterYieldsHoweverLongItsLogIs(t *testing.T) {
	for seed := range uint64(8) {
		c, first, _ := startGrownCluster(t, seed)
		voters, expected := first.rosterVoters, first.machine.state
		c.history.isSuspended, first.rosterVoters = true, nil
		c.partitionNetwork(first)
		first.restartWithDisk(store.NewMemFS())
		c.waitUntil("the wiped voter leads", time.Second, first.group.IsLeader)
		for range 50 {
			mustSucceed(first.proposeEntry(100))
		}
		mustSucceed(first.proposeVoters(voters))
		c.runFor(2 * time.Second)
		if seed%2 == 1 {
			for _, n := range c.nodes {
				n.restartGroup()
			}
		}
		c.isBlocked = nil
		c.waitUntil("the wiped voter leaves its history", time.Second, func() bool { return first.machine.state.count <= expected.count })
		c.history.isSuspended = false
		c.waitUntilConverged(5 * time.Second)
	}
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

func TestHistoryOfFormerVotersEndsOnceTheyReachTheVoters(t *testing.T) {
	c, formerVoters, voters := startMovedCluster(t)
	c.history.isSuspended = true
	c.partitionNetwork(formerVoters...)
	for _, n := range formerVoters {
		n.rosterVoters = nil
		n.restartWithDisk(store.NewMemFS())
	}
	isLeader := func(n *node) bool { return n.group.IsLeader() }
	c.waitUntil("a former voter leads", time.Second, func() bool { return slices.ContainsFunc(formerVoters, isLeader) })
	mustSucceed(formerVoters[slices.IndexFunc(formerVoters, isLeader)].proposeVoters(voters))
	for _, n := range formerVoters {
		mustSucceed(n.group.SetRosterVoters(n.getTime(), voters))
	}
	c.isBlocked = nil
	c.runFor(3 * time.Second)
	if c.runUntil(30*time.Second, func() bool { return slices.ContainsFunc(formerVoters, isLeader) }) {
		c.failf("a former voter still leads")
	}
	c.history.isSuspended = false
	c.waitUntilConverged(time.Second)
	c.requireResumptionCount(1)
}
