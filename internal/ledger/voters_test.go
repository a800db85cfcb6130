package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestVoterIsNoRedundancyUntilItReportsItsHoldings(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	listRecovering := func() (names []string) {
		for _, voter := range c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters {
			if voter.Recovering {
				names = append(names, voter.Name)
			}
		}
		return names
	}
	for _, node := range c.nodes {
		node.losesHoldings = true
	}
	c.restartAll(time.Second)
	leader := c.waitForLeader()
	followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
	followers[0].losesHoldings = false
	c.runFor(10 * time.Second)
	ledgertest.ExpectEqual(t, "recovering voters", []string{followers[1].name}, listRecovering())
	followers[1].losesHoldings = false
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "recovering voters after a report", 0, len(listRecovering()))
}
