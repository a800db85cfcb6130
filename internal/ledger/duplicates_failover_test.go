package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestLeaderChangeRestartsTheDetectionOfADuplicate(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"failover": func(c *testCluster) {
			c.runFor(duplicateDetectionTime / 2)
			c.waitForLeader().cutPower()
		},
		"no quorum": func(c *testCluster) {
			for _, node := range c.nodes {
				node.isIsolated = true
			}
			c.runFor(2 * duplicateDetectionTime)
			for _, node := range c.nodes {
				node.isIsolated = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			query := c.publishConfirmedClosure()
			query.Watch = true
			c.runStarts(query, 2*StartReportInterval, 1)
			c.runStarts(query, StartReportInterval, c.registerStart(1))
			interrupt(c)
			c.waitForLeader()
			c.runStarts(query, duplicateReportTime-StartReportInterval, 2)
			c.expectClearance(query, "robot-0:restarted")
			c.runStarts(query, 2*StartReportInterval, 2)
			c.expectClearance(query, "clear")
		})
	}
}

func TestCopyClearsNoZoneWhileTheOriginalWaitsForItsLeaseToLapse(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	c.runStarts(query, 2*StartReportInterval, 1)
	c.runStarts(query, credit.Lease+2*StartReportInterval, c.registerStart(1))
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 2*StartReportInterval, 1, 2)
	c.expectClearance(query, "robot-0:duplicate")
}
