package systemtest

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestWipedRobotHasNoValidStateUntilTheRecoveryIsReleased(t *testing.T) {
	t.Parallel()
	checkWipedRobotInRecovery(t, false)
}

// Such a robot gets a retained state of the lost epoch before it registers.
func TestRobotThatIsWipedDuringTheOutageHasNoValidStateUntilTheRecoveryIsReleased(t *testing.T) {
	t.Parallel()
	checkWipedRobotInRecovery(t, true)
}

func checkWipedRobotInRecovery(t *testing.T, isWipedDuringOutage bool) {
	f := startFleet(t, fleetOptions{hasZoneState: true, zoneCount: 2})
	getZones := func(name string) (zones engine.Zones) {
		f.Enter(name, func(now monotonic.Time, target *engine.Engine) { zones = target.GetZones(now) })
		return zones
	}
	f.waitUntil(settleTimeout, "a robot has a valid state", func() bool { return getZones(robot2).ValidFor > 0 })
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")[1:]...)
	f.Run(settleTimeout)
	if isWipedDuringOutage {
		f.injectFault(scenario.ActionWipe, robot1)()
		f.Run(settleTimeout)
		f.injectFault(scenario.ActionKill, robot1)()
		f.Run(settleTimeout)
	}
	f.mustCall("s00", ledger.Request{Operation: newRecovery()})
	if !isWipedDuringOutage {
		f.injectFault(scenario.ActionWipe, robot1)()
	}
	f.Run(settleTimeout)
	releaseRecovery := func(zone string) {
		holder := f.mustCall("s00", ledger.Request{Operation: &ledger.ClearanceQuery{Zone: zone}}).Clearance.Holders[0]
		f.mustCall("s00", ledger.Request{Operation: &ledger.ReleaseZone{Zone: zone, Holder: holder.Name, ClosureID: holder.ClosureID, IsAdministrator: true}})
	}
	releaseRecovery("z00")
	f.Run(settleTimeout)
	if zones := getZones(robot1); zones.State == nil || zones.ValidFor > 0 || !strings.Contains(zones.Problem, ledger.RecoveryHolder) {
		t.Fatalf("the wiped robot has %+v, expected a state that is not valid because of the recovery", zones)
	}
	releaseRecovery("z01")
	f.waitUntil(isolationLimit, "the wiped robot has a valid state", func() bool { return getZones(robot1).ValidFor > 0 })
}
