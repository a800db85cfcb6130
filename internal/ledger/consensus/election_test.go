package consensus

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestDistantVotersElectALeaderInOneTerm(t *testing.T) {
	for seed := range uint64(20) {
		c, leader := startConverged(t, clusterOptions{seed: seed, voterCount: 3, remoteCount: 2, oneWayDelay: 2 * wanOneWayDelay})
		_, term := leader.group.Leader()
		leader.cutPower()
		c.waitUntil("a remote voter leads", 1200*time.Millisecond, func() bool { return c.findLeader() != nil })
		if _, actual := c.findLeader().group.Leader(); actual != term+1 {
			c.failf("term is %d, expected %d", actual, term+1)
		}
	}
}

func TestVoterYieldsOnceToACandidateThatCannotWin(t *testing.T) {
	state, now := &election{}, monotonic.Time(time.Hour)
	state.recordPreVote(now, false)
	if state.admitPreVote(now, true) || !state.admitPreVote(now, false) {
		t.Fatal("a campaigning voter must answer only a candidate that it does not outrank")
	}
	startedAt := now
	for ; !state.checkDeadline(now) && now.Sub(startedAt) < time.Minute; now = now.Add(time.Millisecond) {
		state.admitPreVote(now, false)
	}
	if actual := now.Sub(startedAt); actual != health.ElectionTimeout || state.isYielding(now) {
		t.Errorf("the next campaign is due after %v, expected %v", actual, health.ElectionTimeout)
	}
}

func TestOneFastCommitInEachIntervalKeepsALeader(t *testing.T) {
	for _, fastestLatency := range []time.Duration{time.Millisecond, time.Second} {
		detector, isSlow := slownessDetector{}, false
		for range slowTickLimit {
			detector.recordLatency(time.Second)
			detector.recordLatency(fastestLatency)
			isSlow = detector.finishInterval(0, 0)
		}
		if isSlow != (fastestLatency > minSlowLatency) {
			t.Errorf("isSlow is %t with a fastest commit of %v", isSlow, fastestLatency)
		}
	}
}

func TestColdStartWaitsLongerTheLessCertainItsNeed(t *testing.T) {
	const never = time.Minute
	tests := map[string]struct {
		change       func(view *coldStartView)
		expectedWait time.Duration
	}{
		"all restarted":          {func(*coldStartView) {}, 0},
		"one is still admitted":  {func(v *coldStartView) { v.participants[1].isVoter = true }, electionWait},
		"one is missing":         {func(v *coldStartView) { v.participants = v.participants[:4] }, never},
		"this node is no voter":  {func(v *coldStartView) { v.self, v.last.index = "f", 10 }, missingVoterTimeout},
		"a witness has a leader": {func(v *coldStartView) { v.witnesses = []participant{{statusBody: statusBody{hasLeader: true}}} }, never},
		"a witness is ahead":     {func(v *coldStartView) { v.witnesses = []participant{{statusBody: statusBody{commit: position{1, 10}}}} }, never},
		"two are missing":        {func(v *coldStartView) { v.participants = v.participants[:3] }, never},
		"one has a better log":   {func(v *coldStartView) { v.participants[4].last.index++ }, never},
		"one has a leader":       {func(v *coldStartView) { v.participants[4].hasLeader = true }, never},
		"one is not eligible":    {func(v *coldStartView) { v.participants[4].isEligible = false }, never},
		"the base is ahead":      {func(v *coldStartView) { v.quorum.base = position{1, 10} }, never},
	}
	for name, test := range tests {
		voters := []Voter{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
		view := coldStartView{self: "a", quorum: recoveryQuorum{kind: changeColdStart, voterSets: [][]Voter{voters}}, last: position{term: 1, index: 9}, canJoin: true}
		for _, voter := range voters {
			view.participants = append(view.participants, participant{Voter: voter, statusBody: statusBody{isEligible: true, last: view.last}})
		}
		test.change(&view)
		state, wait := coldStart{}, time.Duration(0)
		for wait < never && state.decideStep(monotonic.Time(time.Hour+wait), &view) == stepWait {
			wait += health.HeartbeatInterval
		}
		if wait != test.expectedWait {
			t.Errorf("%s: the wait is %v, expected %v", name, wait, test.expectedWait)
		}
	}
}

func TestLeaderThatEveryQuorumNeedsDoesNotResign(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3})
	c.listOthers(leader)[0].cutPower()
	c.runFor(2 * time.Second)
	leader.group.HandleCongestion(leader.getTime())
	if c.runUntil(time.Second, func() bool { return c.findLeader() != leader }) {
		c.failf("%s resigned", leader.name)
	}
}

func TestLeadershipReturnsToARestartedVoterOnlyAfterThePromisedDelay(t *testing.T) {
	c, local := startConverged(t, clusterOptions{voterCount: 3, remoteCount: 2, oneWayDelay: wanOneWayDelay})
	local.cutPower()
	local.startGroup()
	if actual := c.waitUntil("the local voter leads again", 3*time.Second, local.group.IsLeader); actual < health.PromisedDelay {
		t.Errorf("%s leads after %v, expected at least %v", local.name, actual, health.PromisedDelay)
	}
}

// A link reports silence no sooner than the lease ends.
func TestUnreachableLeaderIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	state, heardAt := &election{}, monotonic.Time(time.Hour)
	state.followLeader(heardAt, "leader", 1, heardAt)
	state.observeLeader(heardAt, heardAt)
	now := heardAt.Add(health.MinSilenceTimeout + time.Millisecond)
	state.handleUnreachable(now, "leader")
	if !state.checkDeadline(now) {
		t.Errorf("the campaign is due after %v more, expected 0", state.deadline.Sub(now))
	}
}

func TestVoterThatHasJustRestartedIsNotTheNextLeader(t *testing.T) {
	for restartedIndex := range 2 {
		c, leader := startConverged(t, clusterOptions{voterCount: 3})
		c.runFor(health.ReturnHold)
		followers := c.listOthers(leader)
		followers[restartedIndex].cutPower()
		followers[restartedIndex].startGroup()
		c.runFor(time.Second)
		leader.cutPower()
		c.waitUntil("the other follower leads", time.Second, followers[1-restartedIndex].group.IsLeader)
	}
}
