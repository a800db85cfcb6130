package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/storage/store"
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
	f.mustCall("s00", ledger.Request{Operation: &ledger.CloseZone{Zone: "z00", Holder: "door"}})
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
	if zones := f.readDeviceZones(robot1); zones.ValidFor == 0 {
		t.Errorf("the robot is not current after the recovery: %+v", zones)
	}
}
