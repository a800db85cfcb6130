package systemtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRecoveryIsRefusedWhileARelayReachesTheQuorum(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
	majority := f.listNodes("s00-gateway")
	isolated := excludeNames(majority, f.findLeader("s00"))[0]
	f.cutPaths([]string{isolated}, excludeNames(majority, isolated))
	f.Run(settleTimeout)
	response := f.tryCall(isolated, "s00", protocol.Request{Operation: newRecovery()}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != protocol.Conflict {
		t.Errorf("the recovery on %s was answered with %+v, expected a conflict", isolated, response)
	}
}

func TestRecoveryIsRefusedWhileAnotherSurvivorHearsOfTheQuorum(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, relay: 2, robot: 3}"}})
	gateways := f.listNodes("s00-gateway")
	majority, called, witness := gateways[:3], gateways[3], gateways[4]
	isCut := func(from, to string) bool {
		return from == called && to != witness || from == witness && slices.Contains(majority, to)
	}
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return !isCut(from.Name, to.Name) && !isCut(to.Name, from.Name)
	})
	f.Run(settleTimeout)
	response := f.tryCall(called, "s00", protocol.Request{Operation: newRecovery()}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != protocol.Conflict {
		t.Errorf("the recovery on %s was answered with %+v, expected a conflict", called, response)
	}
}

func TestOldMajorityClearsNoZoneForARobotOfTheRecoveredLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, zoneCount: 2, hasZoneState: true})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths([]string{gateways[0], robot1}, gateways[1:])
	f.recoverAndResume(gateways[0])
	for _, name := range gateways[1:] {
		f.mustCallGateway(gateways[0], &protocol.Remove{Name: name})
	}
	f.mustCallGateway(gateways[1], &protocol.SetPositions{Positions: map[string][]string{robot1: {"z01"}}, TTL: time.Minute})
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	clearance := f.mustCallGateway(gateways[1], &protocol.ClearanceQuery{Zone: "z00"}).Clearance
	if zones := f.readDeviceZones(robot1); zones.ValidFor <= 0 || slices.Contains(zones.State.Closed, "z00") {
		t.Fatalf("the robot has the zones %+v, expected a current state in which z00 is open", zones)
	}
	if clearance.Clear || clearance.Cause != protocol.CausePossibleFork {
		t.Errorf("the old majority answers %+v, expected the cause %s", clearance, protocol.CausePossibleFork)
	}
}

func TestConfirmationEndsWhenTheRobotLeavesForARecoveredLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, zoneCount: 2, hasZoneState: true})
	gateways := f.listNodes("s00-gateway")
	f.mustCallGateway(gateways[1], &protocol.SetPositions{Positions: map[string][]string{robot1: {"z00"}}, TTL: time.Minute})
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	query := &protocol.ClearanceQuery{Zone: "z00"}
	if clearance := f.mustCallGateway(gateways[1], query).Clearance; !clearance.Clear {
		t.Fatalf("the clearance before the partition is %+v, expected clear", clearance)
	}
	f.cutPaths([]string{gateways[0], robot1}, gateways[1:])
	f.recoverAndResume(gateways[0])
	f.mustCallGateway(gateways[1], &protocol.SetPositions{Positions: map[string][]string{robot1: {"z00"}}, TTL: time.Minute})
	if clearance := f.mustCallGateway(gateways[1], query).Clearance; clearance.Cause != protocol.CausePossibleFork {
		t.Errorf("the old majority answers %+v, expected the cause %s", clearance, protocol.CausePossibleFork)
	}
}

// startForkWithSplitRobots recovers the first gateway, which reaches only the first robot. Both ledgers have the robots in z01.
func startForkWithSplitRobots(t *testing.T) (f *testFleet) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}, zoneCount: 2, hasZoneState: true})
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	f.cutPaths([]string{gateways[0], robots[0]}, []string{gateways[1], gateways[2], robots[1]})
	f.Run(settleTimeout)
	f.mustCallGateway(gateways[0], newRecovery())
	for _, gateway := range gateways[:2] {
		f.mustCallGateway(gateway, &protocol.SetPositions{Positions: map[string][]string{robots[0]: {"z01"}, robots[1]: {"z01"}}, TTL: time.Minute})
	}
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	return f
}

func TestRecoveredLedgerNeitherClearsNorResumesWithoutARobotOfTheOldMajority(t *testing.T) {
	t.Parallel()
	f := startForkWithSplitRobots(t)
	recovered, cutOff := f.listNodes("s00-gateway")[0], f.listNodes("s00-robot")[1]
	f.closeZoneAs(recovered, "door")
	f.Run(2 * time.Minute)
	if clearance := f.mustCallGateway(recovered, &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Cause != protocol.CauseHeld {
		t.Errorf("the recovered ledger answers %+v, expected the cause %s", clearance, protocol.CauseHeld)
	}
	response := f.tryCall(recovered, "s00", protocol.Request{Operation: &protocol.Resume{}}, settleTimeout)
	if response == nil || response.Err == nil || !strings.Contains(response.Err.Detail, cutOff+" has not reached") {
		t.Errorf("the resume was answered with %+v, expected a refusal that names %s", response, cutOff)
	}
}

// The operator names a running robot as absent, so only the marker of the other robot fences the old majority.
func TestRobotOfTheRecoveredLedgerHaltsTheOldMajorityOnContact(t *testing.T) {
	t.Parallel()
	f := startForkWithSplitRobots(t)
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	f.resumeThrough(gateways[0])
	f.cutPaths(gateways[:1], append(robots, gateways[1:]...))
	f.Run(settleTimeout)
	if clearance := f.mustCallGateway(gateways[1], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Cause != protocol.CauseHalted {
		t.Errorf("the old majority answers %+v, expected the cause %s", clearance, protocol.CauseHalted)
	}
}

// The only witness of the old majority has forgotten the recovered ledger. A position feed still reports to the old one.
func TestRestoredOrWipedRobotDoesNotLetTheOldMajorityClearAZone(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 2}"}, zoneCount: 2, hasZoneState: true})
		gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
		f.Run(settleTimeout)
		backup, majority := f.GetDisk(robots[1]).Clone(), gateways[1:]
		f.cutPaths(append(gateways[:1:1], robots...), majority)
		f.recoverAndResume(gateways[0])
		var restart func()
		if isWiped {
			restart = f.injectFault(scenario.ActionWipe, robots[1])
		} else {
			restart = f.injectFault(scenario.ActionKill, robots[1])
			f.SetDisk(robots[1], backup)
		}
		f.cutPaths([]string{gateways[0], robots[0]}, append(robots[1:], majority...))
		restart()
		f.mustCallGateway(majority[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
		for _, step := range []string{"first", "second"} {
			f.mustCallGateway(majority[0], &protocol.SetPositions{Positions: map[string][]string{robots[0]: {"z01"}, robots[1]: {"z01"}}, TTL: time.Minute})
			f.Run(2 * settleTimeout)
			if clearance := f.mustCallGateway(majority[0], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Cause != protocol.CausePossibleFork {
				t.Errorf("wiped=%t: the %s leader answers %+v, expected the cause %s", isWiped, step, clearance, protocol.CausePossibleFork)
			}
			leader := f.mustCallGateway(majority[0], &protocol.HealthQuery{}).Health.Leader
			f.injectFault(scenario.ActionKill, leader)
			majority = excludeNames(majority, leader)
		}
	}
}

func TestRobotThatKeptRunningPermitsAClearanceAfterTwoVotersFailTogether(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 2}"}, zoneCount: 2, hasZoneState: true})
	leader, robots := f.findLeader("s00"), f.listNodes("s00-robot")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	f.injectFault(scenario.ActionKill, robots[0])
	f.Run(settleTimeout)
	f.injectFault(scenario.ActionKill, leader, followers[1])
	f.mustCallGateway(followers[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.mustCallGateway(followers[0], &protocol.SetPositions{Positions: map[string][]string{robots[0]: {"z01"}, robots[1]: {"z01"}}, TTL: time.Minute})
	f.Run(2 * settleTimeout)
	if clearance := f.mustCallGateway(followers[0], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; !clearance.Clear {
		t.Errorf("the clearance is %+v, expected clear", clearance)
	}
}

func TestRemovedVotersOfTheOldMajorityLearnOfTheirRemoval(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	resume := f.injectFault(scenario.ActionPause, gateways[1:]...)
	f.recoverAndResume(gateways[0])
	for _, name := range gateways[1:] {
		f.mustCallGateway(gateways[0], &protocol.Remove{Name: name})
	}
	resume()
	f.Run(settleTimeout)
	for endAt := f.Now() + settleTimeout; f.Now() < endAt; f.Run(pollInterval) {
		for index, name := range gateways {
			if health := f.GetHealth(name); health.Removed != (index > 0) {
				t.Fatalf("t=%v: %s has the health %+v", f.Now(), name, health)
			}
		}
	}
}

func TestSiteResumesOnlyAfterTheOldMajorityHasMissedItsLastRobot(t *testing.T) {
	t.Parallel()
	f := startForkWithSplitRobots(t)
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	f.cutPaths(append(robots, gateways[0]), gateways[1:])
	f.injectFault(scenario.ActionKill, robots[1])()
	f.resumeThrough(gateways[0])
	if clearance := f.mustCallGateway(gateways[1], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Clear {
		t.Errorf("after the resume the old majority answers %+v", clearance)
	}
}

func TestSwitchedOffRobotKeepsNoOtherStaleAfterARecovery(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}})
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	f.injectFault(scenario.ActionKill, gateways[1], gateways[2], robots[1])
	f.injectFault(scenario.ActionKill, gateways[0], robots[0])()
	f.recoverAndResume(gateways[0])
	f.Run(settleTimeout)
	if health := f.GetHealth(robots[0]); !health.Ready || health.Staleness > time.Second {
		t.Errorf("the running robot has the health %+v, expected that it is ready and fresh", health)
	}
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "name=" + robots[0]})
}

func TestRobotWithoutZoneStateOfTheRecoveredLedgerStandsWhileTheOldMajorityHasAnother(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}, zoneCount: 2})
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	f.cutPaths([]string{gateways[0], robots[0]}, []string{gateways[1], gateways[2], robots[1]})
	f.Run(settleTimeout)
	f.mustCallGateway(gateways[0], newRecovery())
	f.mustCallGateway(gateways[1], &protocol.SetPositions{Positions: map[string][]string{robots[0]: {"z01"}, robots[1]: {"z01"}}, TTL: time.Minute})
	id := f.mustCallGateway(gateways[1], f.buildPublish(protocol.Publish{Subject: "z00"})).Status.ID
	f.Run(settleTimeout)
	clearance := f.mustCallGateway(gateways[1], &protocol.ClearanceQuery{ID: id, Zone: "z00"}).Clearance
	if health := f.GetHealth(robots[0]); health.Ready && health.Staleness < settleTimeout {
		t.Errorf("the old majority answers %+v, while a robot without the closure has the health %+v", clearance, health)
	}
}
