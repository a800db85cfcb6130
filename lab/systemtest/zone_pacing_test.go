package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
)

func TestRobotStaysCurrentWhileALargeStateChangesFasterThanItsLink(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{hasZoneState: true, zoneCount: 2, robotClass: "{formats: [1], rate: 512Kbit, buffer: 64KiB, latency: 5ms}"})
	for number := range 60 {
		holder := fmt.Sprint("worker-", number)
		f.mustCall("s00", ledger.Request{Operation: &ledger.CloseZone{Zone: "z01", Holder: holder, Payload: ledger.ZonePayload{Data: []byte(holder)}}})
	}
	f.Run(5 * time.Second)
	for range 100 {
		f.toggleZone(func() {
			f.Run(50 * time.Millisecond)
			if zones := f.readDeviceZones(robot1); zones.ValidFor == 0 {
				t.Fatalf("t=%v: the robot must stop: %s", f.Now(), zones.Problem)
			}
		})
	}
}
