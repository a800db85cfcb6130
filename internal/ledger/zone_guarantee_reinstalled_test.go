package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// closeZoneAfterReinstallation empties every voter's disk while the robots keep running, follows the recovery procedure,
// and then closes z0, which every robot but robot0 confirms. incarnation is that of each robot.
func (c *testCluster) closeZoneAfterReinstallation(incarnation receipt.Incarnation) {
	c.t.Helper()
	c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
	c.reportRobots(ledgertest.FirstStart - 1 + incarnation)
	for range 2 {
		c.confirmLatestMessage(stateSender, incarnation, ledgertest.Robot0, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3)
		c.runFor(time.Second)
	}
	c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	c.resumeSite()
	c.closeZone("door", "")
	c.runFor(time.Second)
	c.confirmLatestMessage(stateSender, incarnation, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3)
	c.runFor(time.Minute)
}

// The ledger's state is the same as in the next test, in which a guarantee would be false.
func TestRunningRobotRegainsItsGuaranteeAfterAReinstallationByRestarting(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.closeZoneAfterReinstallation(1)
	c.expectClearance(zoneQuery, "robot-0:pending")
	c.restartRobot(ledgertest.Robot0)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "clear")
}

func TestStartWithoutAGuaranteeGainsNoneFromAReinstallation(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.declareRobotClass(stateReader)
	for _, robot := range ledgertest.AllRobots {
		c.restartRobot(robot)
	}
	c.declareRobotClass(newGuaranteedClass(time.Second))
	c.closeZoneAfterReinstallation(2)
	c.expectClearance(zoneQuery, "robot-0:pending")
}

func TestRunningRobotKeepsItsGuaranteeAfterAReinstallation(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Second))
	c.closeZoneAfterReinstallation(1)
	var symptom error
	if !c.readZoneClearance().Clear {
		c.expectClearance(zoneQuery, "robot-0:pending")
		symptom = errors.New("a robot that has started with a stop guarantee blocks its zone a minute after the close")
	}
	knownbug.ExpectFailure(t, "t-history-4", symptom)
}
