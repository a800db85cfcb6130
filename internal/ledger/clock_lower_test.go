package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestRetentionDoesNotCountAnOutageThatOneVoterSurvives(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	survivor := c.waitForLeader()
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.Retention = 20 * time.Second })}).Status.ID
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
	ledgertest.ExpectEqual(t, "expired", false, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Expired)
}

func TestPauseAcrossAChangeOfLeaderDoesNotDelayExpiry(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	leader := c.waitForLeader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)]
	// A follower that applies a new leader's first stamp a minute late is that far behind.
	follower.replica.clock.LowerOffset -= int64(time.Minute)
	c.runFor(2 * clock.ClockProbeInterval)
	successor := follower.replica.clock
	successor.TakeOver(follower.getTime(), 1, &follower.replica.state.Stamp)
	expectDurationBetween(t, time.Duration(leader.replica.clock.GetLower(leader.getTime())-successor.GetLower(follower.getTime())), 0, 100*time.Millisecond)
}
