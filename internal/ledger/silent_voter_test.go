package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (c *testCluster) immobilizeRobots(duration time.Duration, robots ...memberset.Index) {
	c.t.Helper()
	for _, index := range robots {
		c.mustCall(&Request{Operation: &Immobilize{Name: c.rosters[0].Members[index].Name, Duration: duration, Reason: "switched off"}})
	}
}

func TestClearanceNeedsEveryVoterOrOneRobot(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	expectLater := func(expected string) {
		t.Helper()
		c.runFor(4 * time.Second)
		c.expectClearance(query, expected)
	}
	expectLater("clear")
	c.nodes[0].cutPower()
	expectLater("possible_fork")
	c.connected = memberset.Of(robot3)
	expectLater("clear")
	c.connected = nil
	expectLater("possible_fork")
	c.immobilizeRobots(5*time.Second, allRobots...)
	expectLater("clear")
	expectLater("possible_fork")
	c.nodes[0].startReplica()
	expectLater("clear")
}
