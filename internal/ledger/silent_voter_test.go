package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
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

func TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	c.closeZone("door", "")
	c.nodes[0].cutPower()
	expectWith := func(connected memberset.Index, expected Cause) {
		t.Helper()
		c.connected = memberset.Of(connected)
		c.runFor(5 * time.Second)
		if clearance := c.mustCall(&Request{Operation: zoneQuery}).Clearance; clearance.Cause != expected || clearance.Clear != (expected == "") {
			t.Errorf("with member %d the clearance is %+v, expected the cause %q", connected, clearance, expected)
		}
	}
	restartRobot := func(nonce uint64, resolved ...message.ID) {
		latest := c.waitForLeader().replica.state.members.states[robot1].Lock.Latest
		c.mustCall(&Request{Operation: &Register{Member: robot1, Nonce: nonce, Expected: latest, Resolved: resolved}})
		c.runFor(5 * time.Second) // The new start waits for the key, and for the end of the former lease.
	}
	expectWith(robot1, "")
	restartRobot(2, c.findLatestMessage(stateSender, robot1).getID())
	expectWith(robot1, CausePossibleFork)
	expectWith(robot2, "")
	c.immobilizeRobots(17*time.Second, robot0, robot2, robot3)
	expectWith(robot1, "")
	restartRobot(3)
	expectWith(robot1, CausePossibleFork)
	c.nodes[0].startReplica()
	expectWith(robot1, "")
	c.nodes[0].cutPower()
	expectWith(robot1, "")
}
