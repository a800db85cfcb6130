package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (c *testCluster) immobilizeRobots(duration time.Duration, robots ...memberset.Index) {
	c.t.Helper()
	for _, index := range robots {
		c.mustCall(&Request{Operation: &Immobilize{Name: c.rosters[0].Members[index].Name, Duration: duration, Reason: "switched off"}})
	}
}

func (c *testCluster) listRecoveryReleases() (releases []*Request) {
	c.t.Helper()
	for _, listed := range c.mustCall(&Request{Operation: &ZonesQuery{}}).Zones.Zones {
		for _, holder := range listed.Holders {
			if holder.Name == RecoveryHolder {
				releases = append(releases, &Request{Operation: &ReleaseZone{Zone: listed.Zone, Holder: holder.Name, ClosureID: holder.ClosureID, IsAdministrator: true}})
			}
		}
	}
	return releases
}

func (c *testCluster) releaseRecovery() {
	c.t.Helper()
	for _, release := range c.listRecoveryReleases() {
		c.mustCall(release)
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

func TestReleaseOfRecoveryNeedsRobotsWithoutZoneStateConnected(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.nodes[0].cutPower()
	c.nodes[1].cutPower()
	c.runFor(5 * time.Second)
	c.nodes[2].submitRequest(&Request{Operation: &Recover{}})
	c.connected = memberset.Of(robot0, robot1, robot2)
	release := c.listRecoveryReleases()[0]
	expectError(t, c.callLeader(release).getLast().Err, Unavailable, "zone")
	c.runFor(followerTimeout)
	expectError(t, c.callLeader(release).getLast().Err, Conflict, "zone")
	c.connected.Add(robot3)
	c.runFor(time.Second)
	expectError(t, c.callLeader(release).getLast().Err, Unavailable, "zone")
	c.runFor(departureTimeout)
	c.releaseRecovery()
}

func TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	settings := newZoneSettings(newGuaranteedClass(2 * time.Second))
	settings.RobotClasses = append(settings.RobotClasses, "tugger")
	c.mustCall(&Request{Operation: &SetSettings{Settings: settings}})
	tugger := c.mustCall(&Request{Operation: &Enroll{Name: "tugger", Class: "tugger", Role: identity.Leaf}}).Member.Index
	c.mustCall(&Request{Operation: &Register{Member: tugger, Nonce: 1}})
	c.mustCall(&Request{Operation: &Immobilize{Name: "tugger", Duration: time.Hour, Reason: "parked"}})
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
	expectWith(robot1, "")
	expectWith(tugger, CausePossibleFork)
	c.mustCall(&Request{Operation: &Register{Member: robot1, Nonce: 2, Expected: 1, Resolved: []message.ID{c.findLatestMessage(stateSender, robot1).getID()}}})
	expectWith(robot1, CausePossibleFork)
	expectWith(robot2, "")
	c.immobilizeRobots(12*time.Second, robot0, robot2, robot3)
	expectWith(robot1, "")
	c.mustCall(&Request{Operation: &Register{Member: robot1, Nonce: 3, Expected: 2}})
	expectWith(robot1, CausePossibleFork)
	c.nodes[0].startReplica()
	expectWith(robot1, "")
	c.nodes[0].cutPower()
	expectWith(robot1, "")
}
