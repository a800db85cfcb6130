package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func (c *testCluster) declareRobotClass(class roster.ClassSettings) {
	c.t.Helper()
	c.mustCall(&Request{Operation: &SetSettings{Settings: newZoneSettings(class)}})
}

func TestGuaranteeThatIsDeclaredAgainNeedsAStart(t *testing.T) {
	for _, intermediate := range []roster.ClassSettings{stateReader, newGuaranteedClass(30 * time.Second)} {
		c := newZoneCluster(t, newGuaranteedClass(time.Second))
		c.declareRobotClass(intermediate)
		c.declareRobotClass(newGuaranteedClass(time.Second))
		c.restartRobot(robot2)
		c.runFor(time.Minute)
		c.closeZone("door", "")
		c.runFor(5 * time.Second)
		c.confirmLatestMessage(stateSender, 1, robot1, robot3)
		c.expectClearance(zoneQuery, "robot-0:pending")
	}
}

func TestWithdrawnGuaranteeRestoresTheDefaultMaxStaleness(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Minute))
	c.runFor(time.Second)
	c.declareRobotClass(stateReader)
	c.runFor(2 * zoneBroadcastInterval)
	c.expectLatestMessage(stateSender, robot0, openState)
}
