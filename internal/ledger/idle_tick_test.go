package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestRepeatedColdStartsDoNotStopRetention(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.Retention = 40 * time.Second })}).Status.ID
	for range 4 {
		c.runFor(22 * time.Second)
		for _, node := range c.nodes {
			node.cutPower()
			node.startReplica()
		}
		c.waitForLeader()
	}
	ledgertest.ExpectEqual(t, "expired", true, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Expired)
}
