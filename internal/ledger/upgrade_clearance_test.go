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
	c.expectClearance(query, "robot-0:pending")
}
