package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

// publishDuringCursorWait returns the targets of a message to the wiped robot, whose retention ends before its wait for a cursor.
func publishDuringCursorWait(t *testing.T, robot string) ledger.Counts {
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, manualApplications: []string{robot}})
	f.injectFault(scenario.ActionWipe, robot)()
	f.waitUntilReady(robot)
	id := f.publishMessage(ledger.Publish{To: "name=" + robot, Retention: 2 * time.Second})
	f.Run(10 * time.Second)
	return f.getStatus(id).Targets
}

func TestWipedRobotConfirmsAMessageWithAShortRetention(t *testing.T) {
	t.Parallel()
	if targets := publishDuringCursorWait(t, robot1); targets.Delivered != 1 {
		t.Errorf("targets are %+v, expected 1 delivered", targets)
	}
}

func TestWipedRobotOfAnotherSiteConfirmsAMessageWithAShortRetention(t *testing.T) {
	t.Parallel()
	var symptom error
	if targets := publishDuringCursorWait(t, "s01-robot-0001"); targets.Refused == 1 {
		symptom = fmt.Errorf("the targets of a stored message are %+v", targets)
	}
	knownbug.ExpectFailure(t, "batch12-1", symptom)
}
