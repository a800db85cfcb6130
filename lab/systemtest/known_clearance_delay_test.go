package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestFailureOfTheOnlyLeafOfTheLeaderAddsAtMostTwoSecondsToAClearance(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2, scanner: 1}"}})
	leader, scanners := f.findLeader("s00"), f.listNodes("s00-scanner")
	follower := excludeNames(f.listNodes("s00-gateway"), leader)[0]
	// The robots use the two followers, so the scanner is the only leaf of the leader.
	isCut := func(device, gateway *scenario.Node) bool {
		return device.IsRobot() && gateway.Name == leader || slices.Contains(scanners, device.Name) && gateway.Name == follower
	}
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return !isCut(from, to) && !isCut(to, from) })
	// This fleet's positions never lapse, so only an immobilization makes the answer rest on a deadline.
	closure, _ := f.clearByImmobilization(time.Minute)
	baseline := f.waitUntilClear(settleTimeout, closure)
	f.injectFault(scenario.ActionKill, scanners...)
	if delay := f.waitUntilClear(settleTimeout, closure); delay > baseline+isolationLimit {
		t.Errorf("the read takes %v, and %v while the scanner runs", delay, baseline)
	}
}
