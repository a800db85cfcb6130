package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestLedgerUnderTheFirstReleasesRulesClearsNoZone(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{})
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID, Zone: "z0"}
	c.confirmDelivery(query.ID, robot1, robot2, robot3)
	c.mustCall(&Request{Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}})
	c.restartRobot(robot0)
	c.expectClearance(query, "upgrade_pending")
	for _, node := range c.nodes {
		node.dropsAnnouncements = false
	}
	c.runFor(2 * time.Second)
	c.mustCall(newReport("feed", getInitialPositions()))
	c.expectClearance(query, "robot-0:pending")
}

// revertToSecondRelease gives the ledger the rules that it has while a voter runs the second release.
func (c *testCluster) revertToSecondRelease() {
	for _, node := range c.nodes {
		node.replica.state.Revision = 0
	}
	c.waitForLeader().replica.leadership.isRevisionInFlight = true
}

func TestLedgerUnderTheSecondReleasesRulesRevivesNoPosition(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{RobotClasses: []string{"robot"}})
	c.revertToSecondRelease()
	switchOff := &Request{Operation: &SetPositions{TTL: new(time.Duration(0))}}
	c.mustCall(newReport("feed", getInitialPositions()))
	c.runFor(DefaultPositionTTL)
	if c.callLeader(switchOff).getLast().Err == nil {
		t.Fatal("ttl none has made the lapsed positions valid")
	}
	c.mustCall(newReport("feed", getInitialPositions()))
	c.mustCall(switchOff)
}

func TestLedgerUnderTheSecondReleasesRulesAppliesNoStopGuarantee(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	c.revertToSecondRelease()
	c.closeZone("door", "")
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "upgrade_pending")
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	c.expectClearance(zoneQuery, "clear")
}

func TestImmobilizationOfTheFirstReleaseDoesNotSurviveTheSecond(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.revertToSecondRelease()
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot1, robot3)
	for _, name := range []string{"s00-robot-0", "s00-robot-2"} {
		c.mustCall(&Request{Operation: &Immobilize{Name: name, Reason: "battery removed", Duration: time.Hour}})
	}
	for _, node := range c.nodes {
		node.replica.state.members.states[robot0].RegisteredAt = 0 // The first release recorded no time.
	}
	c.expectClearance(query, "upgrade_pending")
	c.waitForLeader().replica.leadership.isRevisionInFlight = false
	c.runFor(2 * time.Second)
	c.expectClearance(query, "robot-0:pending")
}

func TestGuaranteeThatTheSecondReleaseDeclaredAgainNeedsAStartAfterTheUpgrade(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.revertToSecondRelease()
	c.declareRobotClass(stateReader)
	c.declareRobotClass(newGuaranteedClass(time.Second))
	c.waitForLeader().replica.leadership.isRevisionInFlight = false
	c.runFor(2 * time.Second)
	c.restartRobot(robot2)
	c.runFor(time.Minute)
	c.closeZone("door", "")
	c.runFor(5 * time.Second)
	c.confirmLatestMessage(stateSender, 1, robot1, robot3)
	c.expectClearance(zoneQuery, "robot-0:pending")
}
