package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/scenario"
)

// mayMove applies the contract of a robot with or without zone_state.
func (f *testFleet) mayMove(robot string, hasZoneState bool) bool {
	if hasZoneState {
		return f.readDeviceZones(robot).ValidFor > 0
	}
	health := f.GetHealth(robot)
	return health.Ready && health.Staleness < zonestate.DefaultMaxStaleness
}

func (f *testFleet) requireStandstill(duration time.Duration, hasZoneState bool, robots ...string) {
	f.t.Helper()
	for endAt := f.Now() + duration; f.Now() < endAt; f.Run(pollInterval) {
		for _, robot := range robots {
			if f.mayMove(robot, hasZoneState) {
				f.t.Fatalf("t=%v: %s may move", f.Now(), robot)
			}
		}
	}
}

func TestNoRobotMovesUntilTheSiteResumes(t *testing.T) {
	t.Parallel()
	for _, hasZoneState := range []bool{true, false} {
		for _, wipedAt := range []string{"never", "in the outage", "in the hold"} {
			t.Run(fmt.Sprintf("zone_state=%t wiped %s", hasZoneState, wipedAt), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}, hasZoneState: hasZoneState, zoneCount: 2})
				f.pinRelay(robot2, "s00-relay-0000")
				f.waitUntil(settleTimeout, "a robot may move", func() bool { return f.mayMove(robot2, hasZoneState) })
				f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")[1:]...)
				f.Run(settleTimeout)
				if wipedAt == "in the outage" {
					// It gets a retained state of the replaced history before it registers.
					f.injectFault(scenario.ActionWipe, robot1)()
					f.Run(settleTimeout)
					f.injectFault(scenario.ActionKill, robot1)()
					f.Run(settleTimeout)
				}
				f.recoverSite("s00")
				if wipedAt == "in the hold" {
					f.injectFault(scenario.ActionWipe, robot1)()
				}
				robots := f.listNodes("s00-robot")
				f.requireStandstill(settleTimeout, hasZoneState, robots...)
				f.requireConfirmedWithin(time.Second, protocol.Publish{})
				f.requireStandstill(time.Second, hasZoneState, robots...)
				if health := f.GetHealth(f.findLeader("s00")); !health.Ready || health.Staleness > time.Second {
					t.Errorf("the gateway reports %+v, so that a load balancer would not reach it", health)
				}
				f.resumeSite("s00")
				for _, robot := range robots {
					f.waitUntil(isolationLimit, robot+" may move", func() bool { return f.mayMove(robot, hasZoneState) })
				}
			})
		}
	}
}

func TestZoneWhoseDeclarationIsLostStaysImpassableUntilTheResume(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{hasZoneState: true})
	survivor := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[0]
	start := f.injectFault(scenario.ActionKill, survivor)
	closeAnnex := func() {
		f.mustCall("s00", protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"annex"}}})
		f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "annex", Holder: "door"}})
	}
	// robot1 misses the closure.
	resume := f.injectFault(scenario.ActionPause, robot1)
	closeAnnex()
	f.injectFault(scenario.ActionWipe, excludeNames(f.listNodes("s00-gateway"), survivor)...)
	f.Run(settleTimeout)
	start()
	resume()
	f.recoverSite("s00")
	if zones := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Zones; slices.Contains(zones, "annex") {
		t.Fatalf("the recovered ledger declares %v, expected the loss of annex", zones)
	}
	f.requireStandstill(settleTimeout, true, robot1, robot2, robot3)
	closeAnnex()
	f.resumeSite("s00")
	f.waitUntil(isolationLimit, "the robot may move", func() bool { return f.mayMove(robot1, true) })
	if closed := f.readDeviceZones(robot1).State.Closed; !slices.Equal(closed, []string{"annex"}) {
		t.Errorf("the closed zones are %v, expected annex", closed)
	}
}

// The excluded voters keep running, which violates the runbook. Their gateways never meet the recovered one.
func TestRobotWithTheMarkerHaltsTheReplacedLedgerAndGetsNoLeaseFromIt(t *testing.T) {
	t.Parallel()
	for _, hasZoneState := range []bool{true, false} {
		t.Run(fmt.Sprint("zone_state=", hasZoneState), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{hasZoneState: hasZoneState})
			gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
			survivor := excludeNames(gateways, f.findLeader("s00"))[0]
			excluded := excludeNames(gateways, survivor)
			f.cutPaths(excluded, append(robots, survivor))
			f.faultCounts[excluded[0]]++
			f.faultCounts[excluded[1]]++
			f.Run(settleTimeout)
			f.recoverThrough(survivor, "s00", charter.Request{})
			f.resumeSite("s00")
			f.waitUntil(isolationLimit, "the robot may move", func() bool { return f.mayMove(robot1, hasZoneState) })

			f.SetFilter(nil)
			f.cutPaths(append(excluded, robot1), []string{survivor, robot2, robot3})
			f.Run(zonestate.DefaultMaxStaleness + pollInterval)
			f.requireStandstill(2*settleTimeout, hasZoneState, robot1)
			response := f.tryCall(excluded[0], "s00", protocol.Request{Operation: &protocol.HealthQuery{}}, settleTimeout)
			if status := response.Health.Phase; status.Phase != protocol.PhaseHalted || status.WitnessedHistory != 2 {
				t.Errorf("the replaced ledger has the status %+v, expected a halt by history 2", status)
			}
		})
	}
}
