package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// changeLargeState changes a state of 6 KB 20 times a second, and returns why a robot with the given rate first had to stop, or nil.
func changeLargeState(t *testing.T, rate string, getsDeltas bool) (problem error) {
	f := startFleet(t, fleetOptions{
		hasZoneState: true, zoneCount: 2, robotClass: "{formats: [1], rate: " + rate + ", buffer: 64KiB, latency: 5ms}",
		configure: func(config *engine.Config, _ *fleet.Authority) { config.RefusesStateDeltas = !getsDeltas },
	})
	for number := range 60 {
		holder := fmt.Sprint("worker-", number)
		f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z01", Holder: holder, Payload: protocol.ZonePayload{Data: []byte(holder)}}})
	}
	f.Run(5 * time.Second)
	f.waitUntil(time.Minute, "the robot is current", func() bool { return f.readDeviceZones(robot1).ValidFor > 0 })
	for range 100 {
		f.toggleZone(func() {
			f.Run(50 * time.Millisecond)
			if zones := f.readDeviceZones(robot1); zones.ValidFor == 0 && problem == nil {
				problem = fmt.Errorf("t=%v: the robot must stop: %s", f.Now(), zones.Problem)
			}
		})
	}
	return problem
}

func TestRobotStaysCurrentWhileALargeStateChangesFasterThanItsLink(t *testing.T) {
	t.Parallel()
	if problem := changeLargeState(t, "512Kbit", false); problem != nil {
		t.Error(problem)
	}
}

func TestRobotStaysCurrentAlthoughItsLinkNeedsLongerThanTheBroadcastInterval(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "ZONES-13", changeLargeState(t, "64Kbit", false))
}

func TestRobotThatGetsDeltasStaysCurrentOnSuchALink(t *testing.T) {
	t.Parallel()
	if problem := changeLargeState(t, "64Kbit", true); problem != nil {
		t.Error(problem)
	}
}
