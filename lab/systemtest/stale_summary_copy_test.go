package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestSummaryCopyThatMissedAnExpiryDoesNotKeepARobotUnready(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 3}", "{gateway: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	siteNodes, fallbacks, origins := f.listNodes("s00"), f.listNodes("s01"), f.listNodes("s02")
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: []string{"s00-gateway-0000", fallbacks[1], fallbacks[2]}}})
	f.Run(settleTimeout)
	startGateway := f.cutPower(f.listNodes("s00-gateway")...)
	f.Run(settleTimeout)
	id := f.publishMessage(protocol.Publish{Sender: "s02/orders", To: "name=" + robot1, Retention: time.Hour})
	f.waitUntilDelivered(settleTimeout, id, robot1)
	startGateway()
	f.Run(90 * time.Second)

	startFallbacks := f.cutPower(fallbacks...)
	f.mustCall("s02", protocol.Request{Operation: &protocol.Expire{ID: id}})
	f.Run(settleTimeout)
	f.cutPaths(slices.Concat(siteNodes, fallbacks), origins)
	startRobot := f.injectFault(scenario.ActionWipe, robot1)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	startFallbacks()
	f.Run(2 * settleTimeout)
	// All voters were down and one has an empty disk, so the ledger of s00 does not start unattended.
	f.recoverAndResume("s00-gateway-0000")
	startRobot()
	f.Run(time.Minute)

	var symptom error
	if !f.GetHealth(robot1).Ready {
		symptom = fmt.Errorf("%s is not ready 1 min after its start, although %s has expired", robot1, id)
	}
	// The origin's summary must be all that the robot lacked.
	f.SetFilter(nil)
	f.waitUntil(time.Minute, robot1+" is ready", func() bool { return f.GetHealth(robot1).Ready })
	knownbug.ExpectFailure(t, "batch10-6", symptom)
}
