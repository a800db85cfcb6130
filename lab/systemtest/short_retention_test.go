package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// No application presents a cursor.
func TestWipedRobotConfirmsAMessageWithAShortRetention(t *testing.T) {
	t.Parallel()
	for _, robot := range []string{robot1, "s01-robot-0001"} {
		t.Run(robot, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, manualApplications: []string{robot}})
			f.injectFault(scenario.ActionWipe, robot)()
			f.waitUntilReady(robot)
			id := f.publishMessage(protocol.Publish{To: "name=" + robot, Retention: 2 * time.Second})
			f.Run(10 * time.Second)
			if targets := f.getStatus(id).Targets; targets.Delivered != 1 {
				t.Errorf("targets are %+v, expected 1 delivered", targets)
			}
		})
	}
}
