package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (c *testCluster) declareRobotClass(class roster.ClassSettings) {
	c.t.Helper()
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(class)}})
}

func TestGuaranteeThatIsDeclaredAgainNeedsAStart(t *testing.T) {
	for _, intermediate := range []roster.ClassSettings{stateReader, newGuaranteedClass(30 * time.Second)} {
		c := newZoneCluster(t, newGuaranteedClass(time.Second))
		c.declareRobotClass(intermediate)
		c.declareRobotClass(newGuaranteedClass(time.Second))
		c.restartRobot(ledgertest.Robot2)
		c.runFor(time.Minute)
		c.closeZone("door", "")
		c.runFor(5 * time.Second)
		c.confirmLatestMessage(stateSender, 1, ledgertest.Robot1, ledgertest.Robot3)
		c.expectClearance(zoneQuery, "robot-0:pending")
	}
}

func TestWithdrawnGuaranteeRestoresTheDefaultMaxStaleness(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Minute))
	c.runFor(time.Second)
	c.declareRobotClass(stateReader)
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.expectLatestMessage(stateSender, ledgertest.Robot0, openState)
}
