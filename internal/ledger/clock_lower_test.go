package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestStampThatIsAppliedLateDoesNotSetTheLowerClockBack(t *testing.T) {
	const second = int64(time.Second)
	first := stamp{ClockID: 1, Lower: lowerTime(100 * second)}
	for _, test := range []struct {
		name     string
		next     stamp
		expected time.Duration
	}{
		{"same leader", stamp{ClockID: 1, Lower: first.Lower + lowerTime(second), Upper: upperTime(second)}, 120 * time.Second},
		{"leader whose clock stood still for 15 s", stamp{ClockID: 1, Lower: first.Lower + lowerTime(second), Upper: upperTime(16 * second)}, 105 * time.Second},
		{"other leader", stamp{ClockID: 2, Lower: first.Lower + lowerTime(second)}, 101 * time.Second},
	} {
		var follower clock
		follower.observeStamp(0, &stamp{}, &first)
		now := monotonic.Time(20 * second)
		follower.observeStamp(now, &first, &test.next)
		if actual := time.Duration(follower.getLower(now)); actual > test.expected || actual < test.expected-time.Second/10 {
			t.Errorf("%s: the lower clock is %v, expected at most 100 ms below %v", test.name, actual, test.expected)
		}
	}
}

func TestRetentionDoesNotCountAnOutageThatOneVoterSurvives(t *testing.T) {
	c := newTestCluster(t, Limits{})
	survivor := c.waitForLeader()
	id := c.mustCall(&Request{Operation: newPublish("site=s00", func(p *Publish) { p.Retention = 20 * time.Second })}).Status.ID
	c.runFor(time.Second)
	for _, n := range c.nodes {
		if n != survivor {
			n.cutPower()
		}
	}
	c.runFor(30 * time.Second)
	for _, n := range c.nodes {
		if n != survivor {
			n.startReplica()
		}
	}
	c.waitForLeader()
	c.runFor(5 * time.Second)
	expectEqual(t, "expired", false, c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.Expired)
}

func TestPauseAcrossAChangeOfLeaderDoesNotDelayExpiry(t *testing.T) {
	c := newTestCluster(t, Limits{})
	leader := c.waitForLeader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)]
	// A follower that applies a new leader's first stamp a minute late is that far behind.
	follower.replica.clock.lowerOffset -= int64(time.Minute)
	c.runFor(2 * clockProbeInterval)
	successor := follower.replica.clock
	successor.takeOver(follower.getTime(), 1, &follower.replica.state.Stamp)
	expectDurationBetween(t, time.Duration(leader.replica.clock.getLower(leader.getTime())-successor.getLower(follower.getTime())), 0, 100*time.Millisecond)
}
