package ledger

import (
	"testing"
	"time"
)

func TestRepeatedColdStartsDoNotStopRetention(t *testing.T) {
	c := newTestCluster(t, Limits{})
	id := c.mustCall(&Request{Operation: newPublish("site=s00", func(p *Publish) { p.Retention = 40 * time.Second })}).Status.ID
	for range 4 {
		c.runFor(22 * time.Second)
		for _, node := range c.nodes {
			node.cutPower()
			node.startReplica()
		}
		c.waitForLeader()
	}
	expectEqual(t, "expired", true, c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.Expired)
}
