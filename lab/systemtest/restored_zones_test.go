package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRobotNeverUsesTheZoneStateOfRestoredVoters(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{hasZoneState: true})
	f.waitUntil(settleTimeout, "the robot is current", func() bool { return f.readDeviceZones(robot1).ValidFor > 0 })
	gateways := f.listNodes("s00-gateway")
	var backups []*store.MemFS
	for _, name := range gateways {
		backups = append(backups, f.GetDisk(name).Crash(nil))
	}
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	f.Run(time.Second)
	for index, name := range gateways {
		requireNoError(t, f.RestartOnDisk(name, backups[index]))
	}
	for endAt := f.Now() + settleTimeout; f.Now() < endAt; f.Run(responsePollInterval) {
		for _, robot := range []string{robot1, robot2, robot3} {
			if zones := f.readDeviceZones(robot); zones.ValidFor > 0 && !slices.Contains(zones.State.Closed, "z00") {
				t.Fatalf("t=%v: %s is current for %v without the closure", f.Now(), robot, zones.ValidFor)
			}
		}
	}
	f.recoverWipedSite("s00")
	f.resumeSite("s00")
	f.waitUntil(settleTimeout, "the robot is current", func() bool { return f.readDeviceZones(robot1).ValidFor > 0 })
}

// Unlike files from a backup, rolled-back volumes look like a power cut, so the ledger starts by itself.
func TestRobotHaltsALedgerOnRolledBackVolumesBeforeItUsesItsState(t *testing.T) {
	t.Parallel()
	for _, robotFault := range []scenario.Action{scenario.ActionPause, scenario.ActionPowerLoss} {
		t.Run(string(robotFault), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{hasZoneState: true})
			f.waitUntil(settleTimeout, "the robot is current", func() bool { return f.mayMove(robot1, true) })
			gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
			volumes := map[string]*store.MemFS{}
			for _, name := range gateways {
				volumes[name] = f.GetDisk(name).Clone()
			}
			f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
			f.Run(time.Second)
			// The witnesses return only after the wait for them.
			returnRobots, restart := f.injectFault(robotFault, robots...), f.injectFault(scenario.ActionKill, gateways...)
			for name, volume := range volumes {
				f.SetDisk(name, volume)
			}
			restart()
			f.Run(2 * settleTimeout)
			returnRobots()
			f.requireStandstill(settleTimeout, true, robots...)
			f.waitUntilPhase("s00", protocol.PhaseHalted)
			f.recoverSite("s00")
			f.resumeSite("s00")
			f.waitUntil(settleTimeout, "the robot is current", func() bool { return f.mayMove(robot1, true) })
		})
	}
}
