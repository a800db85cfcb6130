package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRobotNeverUsesTheZoneStateOfARestoredSoleVoter(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 1300 * time.Millisecond, 4700 * time.Millisecond, 2 * time.Minute} {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 2}"}, hasZoneState: true})
		gateway, robots := f.listNodes("s00-gateway")[0], f.listNodes("s00-robot")
		f.Run(settleTimeout)
		startUninformed := f.injectFault(scenario.ActionKill, robots[0])
		volume := f.GetDisk(gateway).Clone()
		f.mustCallGateway(gateway, &protocol.CloseZone{Zone: "z00", Holder: "door"})
		f.Run(time.Second)
		startGateway := f.injectFault(scenario.ActionKill, gateway)
		f.SetDisk(gateway, volume)
		f.Run(downtime)
		startGateway()
		startUninformed()
		for endAt := f.Now() + settleTimeout; f.Now() < endAt; f.Run(pollInterval) {
			if zones := f.readDeviceZones(robots[0]); zones.ValidFor > 0 && !slices.Contains(zones.State.Closed, "z00") {
				t.Fatalf("after a downtime of %v, %s is current without the closure that only %s has seen", downtime, robots[0], robots[1])
			}
		}
		f.requireState(gateway, protocol.PhaseHalted)
		f.recoverAndResume(gateway)
		f.Run(settleTimeout)
		if zones := f.readDeviceZones(robots[0]); zones.ValidFor == 0 {
			t.Errorf("after a downtime of %v, %s is not current: %+v", downtime, robots[0], zones)
		}
	}
}
