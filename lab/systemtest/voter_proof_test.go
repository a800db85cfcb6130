package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startFleetWithLeaflessLeader returns a fleet in which no device reaches the leader.
func startFleetWithLeaflessLeader(t *testing.T) (f *testFleet, leader string, followers []string) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 4}"}})
	leader = f.findLeader("s00")
	isCut := func(device, gateway *scenario.Node) bool { return device.IsRobot() && gateway.Name == leader }
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return !isCut(from, to) && !isCut(to, from) })
	return f, leader, excludeNames(f.listNodes("s00-gateway"), leader)
}

func TestLeaderWithoutLeafCountsNoEndedImmobilizationAfterStoppedClocks(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 4*time.Second; delay += 700 * time.Millisecond {
		f, _, _ := startFleetWithLeaflessLeader(t)
		id, _ := f.clearByImmobilization(30 * time.Second)
		resume := f.injectFault(scenario.ActionStopClock, f.listNodes("s00-gateway")...)
		f.Run(time.Minute)
		resume()
		if f.Run(delay); f.getClearance(id).Clear {
			t.Errorf("%v after the clocks have resumed, the zone is clear by an immobilization that has ended", delay)
		}
	}
}

// The follower's clock loses as much as the leader's, and its new links are old enough for a proof when the leader resumes.
func TestLeaderWithoutLeafCountsNoEndedImmobilizationAfterAFollowerResumedEarlier(t *testing.T) {
	t.Parallel()
	const offset = 6 * time.Second
	f, leader, followers := startFleetWithLeaflessLeader(t)
	id, _ := f.clearByImmobilization(30 * time.Second)
	resumeFollower := f.injectFault(scenario.ActionStopClock, followers[0])
	f.Run(offset)
	resumeQuorum := f.injectFault(scenario.ActionStopClock, leader, followers[1])
	f.Run(time.Minute)
	resumeFollower()
	f.Run(offset)
	resumeQuorum()
	if f.getClearance(id).Clear {
		t.Error("the zone is clear by an immobilization that has ended")
	}
}

func TestLeaderWithoutLeafAnswersClearWithoutWaitingForReports(t *testing.T) {
	t.Parallel()
	f, _, followers := startFleetWithLeaflessLeader(t)
	id, _ := f.clearByImmobilization(time.Minute)
	for _, killed := range [][]string{nil, followers[:1]} {
		f.injectFault(scenario.ActionKill, killed...)
		for range 10 {
			if delay := f.waitUntilClear(settleTimeout, id); delay > 500*time.Millisecond {
				t.Errorf("the read takes %v with the gateways %v killed", delay, killed)
			}
			f.Run(130 * time.Millisecond)
		}
	}
}

// startFleetWithRobotsBehindRelays returns a fleet in which no robot reaches a voter.
func startFleetWithRobotsBehindRelays(t *testing.T, nodeCounts string) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{nodeCounts}})
	gateways, relays := f.listNodes("s00-gateway"), f.listNodes("s00-relay")
	isCut := func(device, relay *scenario.Node) bool {
		return device.IsRobot() && slices.Contains(gateways, relay.Name) || device.Name == "s00-scanner-0000" && slices.Contains(relays, relay.Name)
	}
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return !isCut(from, to) && !isCut(to, from) })
	return f
}

func TestVotersWithoutLeavesCountNoEndedImmobilizationAfterStoppedClocks(t *testing.T) {
	t.Parallel()
	f := startFleetWithRobotsBehindRelays(t, "{gateway: 3, relay: 2, robot: 4}")
	id, _ := f.clearByImmobilization(30 * time.Second)
	resume := f.injectFault(scenario.ActionStopClock, slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-relay"))...)
	f.Run(time.Minute)
	resume()
	if f.getClearance(id).Clear {
		t.Error("the first answer is clear 30 s after the end of the immobilization")
	}
	if f.Run(5 * time.Second); f.getClearance(id).Clear {
		t.Error("the zone is clear after the relays have reported")
	}
}

func TestFailureOfTheOnlyLeafOfAllVotersAddsAtMostTwoSecondsToAClearance(t *testing.T) {
	t.Parallel()
	f := startFleetWithRobotsBehindRelays(t, "{gateway: 3, relay: 2, robot: 2, scanner: 1}")
	closure, _ := f.clearByImmobilization(time.Minute)
	baseline := f.waitUntilClear(settleTimeout, closure)
	f.injectFault(scenario.ActionKill, f.listNodes("s00-scanner")...)
	if delay := f.waitUntilClear(settleTimeout, closure); delay > baseline+isolationLimit {
		t.Errorf("the read takes %v, and %v while the scanner runs", delay, baseline)
	}
}

func TestFailureOfTheOnlyDeviceAddsAtMostTwoSecondsToAClearance(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1, scanner: 1}"}})
	closure, _ := f.clearByImmobilization(time.Minute)
	baseline := f.waitUntilClear(settleTimeout, closure)
	f.injectFault(scenario.ActionKill, f.listNodes("s00-scanner")...)
	if delay := f.waitUntilClear(settleTimeout, closure); delay > baseline+isolationLimit {
		t.Errorf("the read takes %v, and %v while the scanner runs", delay, baseline)
	}
}

func TestLaterReadDoesNotRestartTheWaitForSilentDevices(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1, scanner: 3}"}})
	closure, _ := f.clearByImmobilization(time.Minute)
	baseline := f.waitUntilClear(settleTimeout, closure)
	f.injectFault(scenario.ActionKill, f.listNodes("s00-scanner")...)
	f.Enter(f.findLeader("s00"), func(now monotonic.Time, target *engine.Engine) {
		request := &protocol.Request{Operation: &protocol.ClearanceQuery{ID: closure, Zone: "z00"}}
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(*protocol.Response) {})
	})
	// A client repeats a read on another gateway after about this time.
	const retryDelay = 750 * time.Millisecond
	f.Run(retryDelay)
	if delay := retryDelay + f.waitUntilClear(settleTimeout, closure); delay > baseline+isolationLimit {
		t.Errorf("the zone is clear %v after the scanners have failed, and %v while they run", delay, baseline)
	}
}
