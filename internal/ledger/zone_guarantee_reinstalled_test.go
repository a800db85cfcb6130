package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// closeZoneAfterReinstallation empties every voter's disk while the robots keep running, follows the recovery procedure,
// and then closes z0, which every robot but robot0 confirms. incarnation is that of each robot.
func (c *testCluster) closeZoneAfterReinstallation(incarnation receipt.Incarnation) {
	c.t.Helper()
	c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
	c.runFor(5 * time.Second)
	for range 2 {
		c.confirmLatestMessage(stateSender, incarnation, robot0, robot1, robot2, robot3)
		c.runFor(time.Second)
	}
	c.mustCall(newReport("feed", getInitialPositions()))
	c.resumeSite()
	c.closeZone("door", "")
	c.runFor(time.Second)
	c.confirmLatestMessage(stateSender, incarnation, robot1, robot2, robot3)
	c.runFor(time.Minute)
}

func TestRunningRobotKeepsItsGuaranteeAfterAReinstallation(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.closeZoneAfterReinstallation(1)
	var symptom error
	if !c.mustCall(&Request{Operation: zoneQuery}).Clearance.Clear {
		c.expectClearance(zoneQuery, "robot-0:pending")
		symptom = errors.New("robot-0 blocks z0 although it has started with a guarantee of 1s")
	}
	knownbug.ExpectFailure(t, "t-history-4", symptom)
}

func TestStartWithoutAGuaranteeGainsNoneFromAReinstallation(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.declareRobotClass(stateReader)
	for _, robot := range allRobots {
		c.restartRobot(robot)
	}
	c.declareRobotClass(newGuaranteedClass(time.Second))
	c.closeZoneAfterReinstallation(2)
	c.expectClearance(zoneQuery, "robot-0:pending")
}
