package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestVoterChangeThatTheFirstReleaseCountsDifferentlyIsNotProposed(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{})
	leader := c.waitForLeader().replica
	proposalCount := leader.leadership.lastProposal
	response := c.callLeader(&Request{Operation: &SetVoters{Names: []string{"s00-gateway-0", "s00-gateway-1"}}}).getLast()
	expectError(t, response.Err, Invalid, "voters")
	expectEqual(t, "proposals", proposalCount, leader.leadership.lastProposal)
}

func TestUpgradeClosesZonesAfterAnEarlierLossOfHistory(t *testing.T) {
	for _, hasLostHistory := range []bool{false, true} {
		c := startTestCluster(t, Limits{}, roster.Settings{})
		if hasLostHistory {
			c.mustCall(&Request{Operation: &FeedWitness{Site: "s00", Epoch: 1, Head: 1}})
		}
		for _, node := range c.nodes {
			node.dropsAnnouncements = false
		}
		c.runFor(time.Second)
		s := c.waitForLeader().replica.state
		expectEqual(t, "hasRevisedRules", true, s.hasRevisedRules())
		expectEqual(t, "closure of recovery", hasLostHistory, s.zones.findClosure("z1", RecoveryHolder) != nil)
	}
}
