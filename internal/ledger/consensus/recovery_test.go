package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// startConverged returns a cluster whose voters hold a few entries, and its leader.
func startConverged(t *testing.T, options clusterOptions) (*cluster, *node) {
	t.Helper()
	c := startCluster(t, options)
	c.waitUntilConverged(3 * time.Second)
	c.commitEntries(5)
	return c, c.waitUntilConverged(time.Second)
}

func (c *cluster) requireResumptionCount(expected int) {
	c.t.Helper()
	if actual := c.findLeader().machine.state.resumptionCount; actual != expected {
		c.failf("resumption count is %d, expected %d", actual, expected)
	}
}

func (c *cluster) requireNoLeaderFor(duration time.Duration) {
	c.t.Helper()
	if c.runUntil(duration, func() bool { return c.findLeader() != nil }) {
		c.failf("%s leads without a quorum", c.findLeader().name)
	}
}

func isRaftMessage(data []byte, messageType pb.MessageType) bool {
	_, content, _ := decodeMessage(data)
	message, isRaft := content.(raftBody)
	return isRaft && message.GetType() == messageType
}

func TestColdStartResumesTheBestLog(t *testing.T) {
	for voterCount := 1; voterCount <= 5; voterCount++ {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			c, leader := startConverged(t, clusterOptions{voterCount: voterCount})
			oldDisk, firstNonce := leader.disk.Clone(), leader.machine.lastResumption.Nonce
			c.commitEntries(5)
			for _, n := range c.nodes {
				n.cutPower()
			}
			if voterCount > 1 {
				leader.disk = oldDisk
			}
			for _, n := range c.nodes {
				n.startGroup()
			}
			resumption := c.waitUntilConverged(100 * time.Millisecond).machine.lastResumption
			c.requireResumptionCount(2)
			if len(resumption.Founding) > 0 || resumption.Nonce == firstNonce || !slices.Equal(resumption.Voters, c.genesis) {
				t.Errorf("resumption is %+v", resumption)
			}
		})
	}
}

func TestColdStartNeedsEveryVoter(t *testing.T) {
	for _, voterCount := range []int{2, 3, 5} {
		c, _ := startConverged(t, clusterOptions{voterCount: voterCount})
		for _, n := range c.nodes {
			n.cutPower()
		}
		startedCount := voterCount - 1
		for _, n := range c.nodes[:startedCount] {
			n.startGroup()
		}
		c.requireNoLeaderFor(20 * time.Second)
		c.nodes[startedCount].startGroup()
		c.waitUntil("a node leads", 3*time.Second, func() bool { return c.findLeader() != nil })
		c.commitEntries(1)
	}
}

func TestColdStartCountsNoEmptyDisk(t *testing.T) {
	c, _ := startConverged(t, clusterOptions{voterCount: 5})
	c.partitionNetwork(c.nodes[3:]...)
	c.commitEntries(3)
	c.nodes[0].cutPower()
	c.nodes[1].restartWithDisk(store.NewMemFS())
	c.nodes[2].restartWithDisk(store.NewMemFS())
	c.isBlocked = nil
	c.requireNoLeaderFor(20 * time.Second)
	c.nodes[0].startGroup()
	c.requireNoLeaderFor(20 * time.Second)
	c.recoverHistory(c.nodes...)
	c.waitUntilConverged(2 * time.Second)
}

func TestEmptyDisksBeginNoHistory(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c, _ := startConverged(t, clusterOptions{voterCount: voterCount})
		for _, n := range c.nodes {
			n.restartWithDisk(store.NewMemFS())
		}
		c.requireNoLeaderFor(time.Minute)
	}
}

func TestLogThatLostCommittedEntriesCountsInNoColdStart(t *testing.T) {
	c, sole := startConverged(t, clusterOptions{voterCount: 1, snapshotThresholdBytes: 1 << 10})
	stopLoad := c.startLoad(5*time.Millisecond, 16<<10) // The log's first segments are deleted.
	c.runFor(5 * time.Second)
	stopLoad()
	c.runFor(time.Second)
	sole.cutPower()
	c.corruptFile(sole.disk, snapshotFileName)
	sole.startGroup()
	if !sole.group.HasLostEntries() {
		t.Error("the loss of the snapshot went unnoticed")
	}
	c.requireNoLeaderFor(time.Minute)
}

func TestRestartedFollowerDoesNotDisturbTheLeader(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	follower, eventCount := c.listOthers(leader)[0], leader.machine.leadershipEvents
	for _, disk := range []*store.MemFS{follower.disk.Clone(), store.NewMemFS()} {
		c.commitEntries(5)
		c.waitUntilConverged(time.Second)
		follower.restartWithDisk(disk)
		t.Logf("readmitted after %s", c.waitUntil("the follower votes", time.Second, follower.group.replica.isVoter))
		c.waitUntilConverged(time.Second)
	}
	c.requireResumptionCount(1)
	if leader.machine.leadershipEvents != eventCount {
		t.Errorf("leadership changed %d times", leader.machine.leadershipEvents-eventCount)
	}
}

// A deposed leader does not know that it is deposed. If a voter with an empty disk caught up from it
// and then acknowledged, the two would be a majority, and would overwrite what the new leader committed.
func TestRestartedVoterDoesNotFormAMajorityWithADeposedLeader(t *testing.T) {
	c, deposed := startConverged(t, clusterOptions{voterCount: 3})
	c.partitionNetwork(deposed)
	c.waitUntil("another node leads", time.Second, func() bool { return c.findLeader() != deposed })
	successor := c.findLeader()
	c.commitEntries(3)

	c.partitionNetwork(successor)
	wiped := c.listOthers(deposed, successor)[0]
	wiped.restartWithDisk(store.NewMemFS())
	appliedCount := deposed.machine.state.count
	if err := deposed.proposeEntry(1); err != nil {
		t.Fatalf("the deposed leader stepped down too early for this test: %v", err)
	}
	var readErr error
	deposed.startRead(func(err error) { readErr = err })
	c.runFor(20 * time.Second)
	if wiped.group.replica.isVoter() || deposed.machine.state.count != appliedCount || !errors.Is(readErr, ErrNotLeader) {
		c.failf("the deposed leader made progress; read error: %v", readErr)
	}
	c.isBlocked = nil
	c.waitUntilConverged(3 * time.Second)
	c.requireResumptionCount(1)
}

// With an old disk, a voter lacks entries that it acknowledged, and must not elect a peer that lacks them too.
func TestRolledBackVoterDoesNotElectALaggingPeer(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	lagging, rolledBack := c.listOthers(leader)[0], c.listOthers(leader)[1]
	oldDisk := rolledBack.disk.Clone()
	c.partitionNetwork(lagging)
	c.commitEntries(3)
	leader.pauseFor(10 * time.Second)
	rolledBack.restartWithDisk(oldDisk)
	c.isBlocked = nil
	c.requireNoLeaderFor(9 * time.Second)
	c.waitUntilConverged(4 * time.Second)
	c.requireResumptionCount(1)
}

// A majority of five can readmit a voter without the candidate that holds a vote of its previous run.
func TestVoteOfAPreviousRunElectsNoSecondLeader(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 5})
	others := c.listOthers(leader)
	candidate, restarted, late := others[0], others[1], others[2]
	var delayedRequest []byte
	c.isBlocked = func(from, to *node, data []byte) bool {
		if from == candidate && to == late && isRaftMessage(data, pb.MsgVote) {
			delayedRequest = data
		}
		return (from == candidate || to == candidate) && from != restarted && to != restarted
	}
	transfer := &pb.Message{
		Type: pb.MsgTimeoutNow.Enum(), From: new(leader.group.replica.identity.id), To: new(candidate.group.replica.identity.id),
		Term: new(leader.group.storage.term),
	}
	mustSucceed(candidate.group.replica.node.Step(transfer))
	candidate.advanceGroup()
	c.runFor(5 * time.Millisecond)
	if restarted.group.storage.vote != candidate.group.replica.identity.id || delayedRequest == nil {
		c.failf("%s did not vote for %s", restarted.name, candidate.name)
	}

	c.partitionNetwork(candidate)
	restarted.restartWithDisk(store.NewMemFS())
	c.waitUntil("the voter is readmitted", 200*time.Millisecond, restarted.group.replica.isVoter)
	c.partitionNetwork(candidate, late)
	c.commitEntries(3)
	late.receiveMessage(candidate, delayedRequest)
	c.runFor(3 * time.Second)
	if c.findLeader() != leader {
		c.failf("%s replaced the leader", c.findLeader().name)
	}
	c.isBlocked = nil
	c.waitUntilConverged(3 * time.Second)
}

func TestRestartOfAMajorityResumesTheHistory(t *testing.T) {
	for _, voterCount := range []int{2, 3, 5} {
		c, leader := startConverged(t, clusterOptions{voterCount: voterCount})
		for _, n := range c.listOthers(leader)[:(voterCount+1)/2] {
			n.restartGroup()
		}
		c.runFor(health.MaxSilenceTimeout + 2*health.HeartbeatInterval)
		c.waitUntilConverged(time.Second)
		c.requireResumptionCount(2)
	}
}

func TestFoundingContinuesTheBestSurvivor(t *testing.T) {
	c, _ := startConverged(t, clusterOptions{voterCount: 5})
	lagging, current := c.nodes[3], c.nodes[4]
	c.partitionNetwork(lagging)
	c.commitEntries(3)
	c.runFor(10 * time.Millisecond)
	c.isBlocked = nil
	for _, n := range c.nodes[:3] {
		n.cutPower()
	}
	base := current.group.GetProgress(current.getTime())
	c.recoverHistory(lagging, current)
	c.waitUntil("a survivor leads", time.Second, func() bool { return c.findLeader() != nil })
	resumption := c.waitUntilConverged(time.Second).machine.lastResumption
	if string(resumption.Founding) != "recover" || resumption.Base.Index != base.LastIndex || len(resumption.Voters) != 2 ||
		history.OfTerm(current.group.storage.term) != 2 {
		t.Errorf("resumption is %+v", resumption)
	}
	c.requireResumptionCount(2)
	lagging.restartGroup()
	current.restartGroup()
	c.waitUntilConverged(time.Second)
	c.commitEntries(1)
}

func TestDeadVoterIsReplaced(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, spareCount: 1, snapshotThresholdBytes: 1 << 10})
	c.commitEntries(50)
	spare := c.nodes[3]
	dead, kept := c.listOthers(leader)[0], c.listOthers(leader)[1]
	dead.cutPower()
	spare.cutPower()
	desired := slices.SortedFunc(slices.Values([]Voter{{Name: leader.name}, {Name: kept.name}, {Name: spare.name}}), compareVoters)
	mustSucceed(leader.proposeVoters(desired))
	c.runFor(3 * time.Second)
	if actual := leader.group.Voters(); !slices.Equal(actual, c.genesis) {
		t.Errorf("voters are %v before the replacement runs", actual)
	}
	spare.startGroup()
	c.waitUntilConverged(2 * time.Second)
	leader.cutPower()
	c.waitUntil("a node leads", time.Second, func() bool { return c.findLeader() != nil })
	c.commitEntries(1)
}

func TestLeaderCanBeRemoved(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 1, spareCount: 1})
	mustSucceed(leader.proposeVoters([]Voter{{Name: c.nodes[1].name}}))
	c.runFor(10 * time.Millisecond)
	if c.waitUntilConverged(2*time.Second) != c.nodes[1] {
		t.Error("the removed voter still leads")
	}
	c.requireResumptionCount(1)
}

// startGrownCluster returns a group that has grown from one voter to three, and a disk of the sole voter.
func startGrownCluster(t *testing.T, seed uint64) (c *cluster, first *node, soleDisk *store.MemFS) {
	t.Helper()
	c, first = startConverged(t, clusterOptions{seed: seed, voterCount: 1, spareCount: 2})
	soleDisk = first.disk.Clone()
	mustSucceed(first.proposeVoters([]Voter{{Name: "n0"}, {Name: "n1"}, {Name: "n2"}}))
	c.runFor(10 * time.Millisecond)
	c.waitUntilConverged(2 * time.Second)
	return c, first, soleDisk
}

func TestWipedFirstVoterRejoinsAtOnceWithoutAPartition(t *testing.T) {
	for seed := range uint64(8) {
		c, first, _ := startGrownCluster(t, seed)
		first.restartWithDisk(store.NewMemFS())
		c.runFor(time.Second)
		c.waitUntilConverged(3 * time.Second)
		c.requireResumptionCount(1)
	}
}

func TestWipedFirstVoterRejoinsAGrownGroup(t *testing.T) {
	for seed := range uint64(8) {
		c, first, soleDisk := startGrownCluster(t, seed)
		stopLoad := c.startLoad(40*time.Millisecond, 200)
		c.partitionNetwork(first)
		first.restartWithDisk([]*store.MemFS{store.NewMemFS(), soleDisk}[seed%2])
		c.runFor(20 * time.Second)
		c.isBlocked = nil
		c.runFor(time.Second)
		stopLoad()
		c.waitUntilConverged(3 * time.Second)
		c.requireResumptionCount(1)
	}
}

func TestQueuedHeartbeatsDoNotMultiplyTheAppendToAWipedVoter(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	wiped := c.listOthers(leader)[0]
	var heldAnswers [][]byte
	appendCount, hasRejected := 0, false
	c.isBlocked = func(from, to *node, data []byte) bool {
		switch {
		case from == wiped && isRaftMessage(data, pb.MsgAppResp):
			hasRejected = true
		case to == wiped && hasRejected && isRaftMessage(data, pb.MsgApp):
			appendCount++
			return true
		case from == wiped && hasRejected && isRaftMessage(data, pb.MsgHeartbeatResp):
			heldAnswers = append(heldAnswers, data)
			return true
		}
		return false
	}
	wiped.restartWithDisk(store.NewMemFS())
	c.waitUntil("5 heartbeats are answered", 2*time.Second, func() bool { return len(heldAnswers) >= 5 })
	appendCount = 0
	for _, answer := range heldAnswers {
		leader.receiveMessage(wiped, answer)
	}
	c.runFor(time.Millisecond)
	if appendCount != 1 {
		t.Errorf("%d answers caused %d appends, expected 1", len(heldAnswers), appendCount)
	}
	c.isBlocked = nil
	c.waitUntilConverged(2 * time.Second)
}
