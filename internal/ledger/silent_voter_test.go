package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (c *testCluster) immobilizeRobots(duration time.Duration, robots ...memberset.Index) {
	c.t.Helper()
	for _, index := range robots {
		c.mustCall(&protocol.Request{Operation: &protocol.Immobilize{Name: c.rosters[0].Members[index].Name, Duration: duration, Reason: "switched off"}})
	}
}

func TestClearanceNeedsEveryVoterOrOneRobot(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	expectLater := func(expected string) {
		t.Helper()
		c.runFor(4 * time.Second)
		c.expectClearance(query, expected)
	}
	expectLater("clear")
	c.nodes[0].cutPower()
	expectLater("possible_fork")
	c.connected = memberset.Of(ledgertest.Robot3)
	expectLater("clear")
	c.connected = nil
	expectLater("possible_fork")
	c.immobilizeRobots(5*time.Second, ledgertest.AllRobots...)
	expectLater("clear")
	expectLater("possible_fork")
	c.nodes[0].startReplica()
	expectLater("clear")
}

func TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	c.closeZone("door", "")
	c.nodes[0].cutPower()
	expectWith := func(connected memberset.Index, expected protocol.Cause) {
		t.Helper()
		c.connected = memberset.Of(connected)
		c.runFor(5 * time.Second)
		if clearance := c.mustCall(&protocol.Request{Operation: zoneQuery}).Clearance; clearance.Cause != expected || clearance.Clear != (expected == "") {
			t.Errorf("with member %d the clearance is %+v, expected the cause %q", connected, clearance, expected)
		}
	}
	restartRobot := func(nonce uint64, resolved ...message.ID) {
		latest := c.waitForLeader().replica.state.Members.States[ledgertest.Robot1].Lock.Latest
		c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot1, Nonce: nonce, Expected: latest, Resolved: resolved}})
		c.runFor(5 * time.Second) // The new start waits for the key, and for the end of the former lease.
	}
	expectWith(ledgertest.Robot1, "")
	restartRobot(2, c.findLatestMessage(stateSender, ledgertest.Robot1).GetID())
	expectWith(ledgertest.Robot1, protocol.CausePossibleFork)
	expectWith(ledgertest.Robot2, "")
	c.immobilizeRobots(17*time.Second, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	expectWith(ledgertest.Robot1, "")
	restartRobot(3)
	expectWith(ledgertest.Robot1, protocol.CausePossibleFork)
	c.nodes[0].startReplica()
	expectWith(ledgertest.Robot1, "")
	c.nodes[0].cutPower()
	expectWith(ledgertest.Robot1, "")
}
