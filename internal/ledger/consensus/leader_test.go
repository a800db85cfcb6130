package consensus

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

const wanOneWayDelay = 40 * time.Millisecond

func (c *cluster) countLeadershipEvents() (count int) {
	for _, n := range c.nodes {
		count += n.machine.leadershipEvents
	}
	return count
}

func TestFaultyLeaderIsReplaced(t *testing.T) {
	cases := []struct {
		name    string
		timeout time.Duration
		inject  func(c *cluster, leader *node)
	}{
		{"killed", 600 * time.Millisecond, func(_ *cluster, leader *node) { leader.cutPower() }},
		{"paused", 600 * time.Millisecond, func(_ *cluster, leader *node) { leader.pauseFor(time.Minute) }},
		{"reported unreachable", 150 * time.Millisecond, func(c *cluster, leader *node) {
			leader.cutPower()
			c.runFor(time.Millisecond)
			(&faultInjector{cluster: c}).reportUnreachable(leader)
		}},
		{"throttled to 1 Mbit/s", time.Second, func(_ *cluster, leader *node) { leader.bytesPerSecond = 125_000 }},
		{"sync error", time.Second, func(_ *cluster, leader *node) { leader.disk.SetSyncError(syscall.EIO) }},
		{"full disk", time.Second, func(_ *cluster, leader *node) { leader.disk.SetWriteError(syscall.ENOSPC) }},
		{"slow disk", time.Second, func(_ *cluster, leader *node) { leader.jobDuration = 800 * time.Millisecond }},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := range uint64(2) {
				c, leader := startConverged(t, clusterOptions{seed: seed, voterCount: 3})
				c.startLoad(4*time.Millisecond, 1024)
				c.runFor(c.drawDuration(time.Second))
				test.inject(c, leader)
				durations = append(durations, c.waitUntil("another node leads", test.timeout, func() bool {
					return c.findLeader() != nil && c.findLeader() != leader
				}))
				successor := c.findLeader()
				if c.runUntil(2*time.Second, func() bool { return c.findLeader() != successor }) {
					c.failf("the successor %s lost its leadership", successor.name)
				}
			}
			t.Logf("replaced after %s to %s", slices.Min(durations), slices.Max(durations))
		})
	}
}

func TestHealthyLeaderIsKept(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, remoteCount: 2, oneWayDelay: wanOneWayDelay})
	c.startLoad(50*time.Millisecond, 100)
	_, term := leader.group.Leader()
	follower := c.listOthers(leader)[0]
	for range 20 {
		c.runFor(time.Second)
		pickOne(c.random, c.nodes...).pauseFor(200 * time.Millisecond)
	}
	c.runFor(time.Second)
	follower.pauseFor(5 * time.Second)
	c.runFor(6 * time.Second)
	c.partitionNetwork(follower)
	c.runFor(5 * time.Second)
	c.isBlocked = func(from, to *node, _ []byte) bool { return from == leader && to == follower }
	c.runFor(5 * time.Second)
	c.isBlocked = nil
	c.runFor(2 * time.Second)
	if name, actual := follower.group.Leader(); name != leader.name || actual != term {
		t.Errorf("leader is %q in term %d, expected %s in term %d", name, actual, leader.name, term)
	}
}

func TestLeadershipSettlesWhenEveryDiskIsSlow(t *testing.T) {
	c, _ := startConverged(t, clusterOptions{voterCount: 3})
	c.startLoad(20*time.Millisecond, 100)
	for _, n := range c.nodes {
		n.jobDuration = 300 * time.Millisecond
	}
	c.runFor(15 * time.Second)
	eventCount := c.countLeadershipEvents()
	c.runFor(time.Minute)
	if actual := c.countLeadershipEvents(); actual != eventCount || c.findLeader() == nil {
		t.Errorf("leadership changed %d more times", actual-eventCount)
	}
}

func TestStallOfEveryDiskChangesNoLeader(t *testing.T) {
	c, _ := startConverged(t, clusterOptions{voterCount: 5})
	c.startLoad(20*time.Millisecond, 100)
	c.runFor(time.Second)
	eventCount, usualDuration := c.countLeadershipEvents(), c.nodes[0].jobDuration
	for _, jobDuration := range []time.Duration{450 * time.Millisecond, usualDuration} {
		for _, n := range c.nodes {
			n.jobDuration = jobDuration
		}
		c.runFor(2 * time.Second)
	}
	if actual := c.countLeadershipEvents(); actual != eventCount {
		t.Errorf("leadership changed %d times, expected 0", actual-eventCount)
	}
}

func TestLocalVotersLead(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, remoteCount: 2, oneWayDelay: wanOneWayDelay})
	c.startLoad(10*time.Millisecond, 100)
	if leader != c.nodes[0] {
		t.Fatalf("remote voter %s leads after the first boot", leader.name)
	}
	leader.cutPower()
	t.Logf("replaced after %s", c.waitUntil("a remote voter leads", time.Second, func() bool { return c.findLeader() != nil }))
	leader.startGroup()
	c.waitUntil("the local voter leads again", 3*time.Second, leader.group.IsLeader)

	c, leader = startConverged(t, clusterOptions{voterCount: 3, remoteCount: 1, oneWayDelay: wanOneWayDelay})
	leader.cutPower()
	c.waitUntil("a node leads", time.Second, func() bool { return c.findLeader() != nil })
	if c.findLeader() != c.nodes[1] {
		t.Error("the remote voter was elected before the local one")
	}
}

func TestThrottledLocalVoterDoesNotRegainLeadershipAtOnce(t *testing.T) {
	c, local := startConverged(t, clusterOptions{voterCount: 3, remoteCount: 2, oneWayDelay: wanOneWayDelay})
	c.startLoad(4*time.Millisecond, 1024)
	local.bytesPerSecond = 125_000
	c.waitUntil("a remote voter leads", 1500*time.Millisecond, func() bool { return c.findLeader() != nil && c.findLeader() != local })
	if c.runUntil(minPenalty-time.Second, func() bool { return c.findLeader() == local }) {
		t.Fatal("the throttled voter leads again")
	}
	local.bytesPerSecond = 0
	c.waitUntil("the local voter leads again", 5*time.Second, local.group.IsLeader)
}

func TestLeaderWithoutQuorumStepsDown(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	c.runFor(time.Second)
	if age := leader.getTime().Sub(leader.group.CurrentAt()); age > health.HeartbeatInterval+time.Millisecond {
		t.Errorf("CurrentAt is %s old", age)
	}
	c.partitionNetwork(leader)
	var readErr error
	leader.startRead(func(err error) { readErr = err })
	c.runFor(health.MaxSilenceTimeout + 2*health.HeartbeatInterval)
	if err := leader.proposeEntry(1); !errors.Is(err, ErrNotLeader) || !errors.Is(readErr, ErrNotLeader) || leader.group.CurrentAt() != 0 {
		t.Errorf("propose error is %v and read error is %v", err, readErr)
	}
}

func TestFailingDiskAcknowledgesNothing(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	failing, paused := c.listOthers(leader)[0], c.listOthers(leader)[1]
	failing.disk.SetSyncError(syscall.EIO)
	c.commitEntries(2)
	c.runFor(time.Second)
	health := leader.group.GetHealth(leader.getTime())[slices.Index(c.nodes, failing)]
	if !health.IsStorageFailed || !health.IsReachable || health.IsRecovering || health.LagEntries != 2 {
		t.Errorf("health is %+v", health)
	}
	paused.pauseFor(time.Hour)
	entryCount := len(c.history.records)
	mustSucceed(leader.proposeEntry(1))
	c.runFor(5 * time.Second)
	if len(c.history.records) != entryCount {
		t.Fatal("an entry was committed with a failing disk")
	}
	failing.disk.SetSyncError(nil)
	c.waitUntil("the entry is committed", 10*time.Second, func() bool { return len(c.history.records) > entryCount })
	c.requireResumptionCount(1)
}

func TestCommitTakesOneRoundTripAndOneSync(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	c.runFor(10 * time.Millisecond)
	syncCounts := countSyncs(c)
	startedAt := c.now
	c.commitEntries(1)
	if actual, limit := c.now.Sub(startedAt), 2*c.options.oneWayDelay+c.options.jobDuration*5/4; actual > limit {
		t.Errorf("commit took %s of virtual time, expected at most %s", actual, limit)
	}
	c.runFor(5 * time.Second)
	if !slices.Equal(syncCounts, []int{1, 1, 1}) || c.findLeader() != leader {
		t.Errorf("sync counts are %v, expected 1 on each voter", syncCounts)
	}
}

func TestProposalsAreBounded(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 1})
	for _, size := range []int{0, MaxProposalBytes + 1} {
		if err := leader.group.Propose(make([]byte, size)); err == nil {
			t.Errorf("a proposal of %d bytes was accepted", size)
		}
	}
	data, acceptedCount := make([]byte, MaxProposalBytes), 0
	for ; leader.group.Propose(data) == nil; acceptedCount++ {
	}
	if err := leader.group.Propose(data); !errors.Is(err, ErrBusy) || acceptedCount != maxUnappliedBytes/MaxProposalBytes {
		t.Errorf("error after %d proposals is %v", acceptedCount, err)
	}
	leader.advanceGroup()
	c.runFor(100 * time.Millisecond)
	c.commitEntries(1)
}

func TestDeposedLeaderStartsNoColdStart(t *testing.T) {
	for seed := range uint64(4) {
		c, first := startConverged(t, clusterOptions{seed: seed, voterCount: 5})
		c.runFor(statusLifetime)
		// Before it wins this election, the successor is able to coordinate a cold start.
		first.pauseFor(time.Second)
		c.runFor(stalledElectionTimeout + 2*time.Second)
		leader := c.findLeader()
		id := leader.group.replica.identity.id
		c.isBlocked = func(from, _ *node, _ []byte) bool { return from == leader }
		mustSucceed(leader.proposeEntry(1)) // The best log coordinates.
		c.runFor(2 * time.Second)
		if leader.group.replica.identity.id != id {
			c.failf("%s gave up its vote in a cold start, although a majority was running", leader.name)
		}
	}
}

func (n *node) addPenalty() {
	n.group.handover.resignLeadership(n.getTime(), "test")
	n.group.campaigner.resetElectionTimer(n.getTime())
}

func TestVoterWithTheBestLogCampaignsRightAfterAWorseCandidate(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	penalized, lagging := c.listOthers(leader)[1], c.listOthers(leader)[0]
	penalized.addPenalty()
	c.partitionNetwork(lagging)
	c.commitEntries(1)
	leader.cutPower()
	c.isBlocked = nil
	c.waitUntil("the penalized voter leads", 600*time.Millisecond, penalized.group.IsLeader)
}

func TestPenalizedVotersElectALeaderWithinASecond(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	for _, follower := range c.listOthers(leader) {
		follower.addPenalty()
	}
	leader.cutPower()
	c.waitUntil("a penalized voter leads", time.Second, func() bool { return c.findLeader() != nil })
}

func TestCongestedLeaderHandsOverInOneTrip(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, oneWayDelay: wanOneWayDelay})
	_, term := leader.group.Leader()
	mustSucceed(leader.proposeEntry(1))
	entryCount := len(c.history.records)
	leader.group.HandleCongestion(leader.getTime())
	c.waitUntil("a follower campaigns", wanOneWayDelay*3/2, func() bool {
		return slices.ContainsFunc(c.listOthers(leader), func(n *node) bool { return n.group.storage.term > term })
	})
	c.waitUntil("the successor commits the entry", 6*wanOneWayDelay, func() bool { return len(c.history.records) > entryCount })
}
