package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// addStandingPayloads closes z01 for holderCount holders, each of which adds about 100 bytes to the state.
func (f *testFleet) addStandingPayloads(holderCount int) {
	for number := range holderCount {
		holder := fmt.Sprint("worker-", number)
		f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z01", Holder: holder, Payload: protocol.ZonePayload{Data: []byte(holder)}}})
	}
}

// changeZoneState closes or releases z00 every 50 ms for duration, and calls observe before each further change.
func (f *testFleet) changeZoneState(duration time.Duration, observe func()) {
	for end := f.Now() + duration; f.Now() < end; {
		f.toggleZone(func() {
			f.Run(50 * time.Millisecond)
			observe()
		})
	}
}

// The link needs 0.8 s for a whole state, so the robot becomes current only if it can read deltas again.
func TestRobotResumesDeltasAfterAFaultWhileTheStateKeepsChanging(t *testing.T) {
	t.Parallel()
	const holderCount = 60
	for _, action := range []scenario.Action{scenario.ActionDiskFull, scenario.ActionIsolate, scenario.ActionWipe} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{hasZoneState: true, zoneCount: 2, robotClass: "{formats: [1], rate: 64Kbit, buffer: 64KiB, latency: 5ms}"})
			f.addStandingPayloads(holderCount)
			f.changeZoneState(10*time.Second, func() {})
			undo := f.injectFault(action, robot1)
			f.changeZoneState(3*time.Second, func() {})
			undo()
			f.changeZoneState(20*time.Second, func() {})
			f.changeZoneState(5*time.Second, func() {
				if zones := f.readDeviceZones(robot1); zones.ValidFor == 0 {
					t.Fatalf("t=%v: the robot must stop: %s", f.Now(), zones.Problem)
				}
			})
			f.Run(2 * time.Second)
			if state := f.readDeviceZones(robot1).State; !slices.Equal(state.Closed, []string{"z01"}) || len(state.Payloads) != holderCount {
				t.Errorf("the state has the closed zones %v and %d payloads, expected z01 and %d", state.Closed, len(state.Payloads), holderCount)
			}
		})
	}
}

// measureStandstillAfterFullDisk changes a state of 6 KB 20 times a second, and fills the disk of robot1 for 3 s, several times.
// It returns the mean time from the end of a fault to the last instant at which the robot had to stop.
func measureStandstillAfterFullDisk(t *testing.T, getsDeltas bool) time.Duration {
	const faultCount = 5
	f := startFleet(t, fleetOptions{
		sites: []string{"{gateway: 3, robot: 1}"}, hasZoneState: true, zoneCount: 2, discardsLog: true,
		robotClass: "{formats: [1], rate: 512Kbit, buffer: 64KiB, latency: 5ms}",
		configure:  func(config *engine.Config, _ *fleet.Authority) { config.RefusesStateDeltas = !getsDeltas },
	})
	f.addStandingPayloads(60)
	f.changeZoneState(10*time.Second, func() {})
	var total time.Duration
	for range faultCount {
		undo := f.injectFault(scenario.ActionDiskFull, robot1)
		f.changeZoneState(3*time.Second, func() {})
		undo()
		endedAt, stoppedAt := f.Now(), f.Now()
		f.changeZoneState(10*time.Second, func() {
			if f.readDeviceZones(robot1).ValidFor == 0 {
				stoppedAt = f.Now()
			}
		})
		total += stoppedAt - endedAt
	}
	return total / faultCount
}

func TestDeltasDoNotProlongTheStandstillAfterAFullDisk(t *testing.T) {
	t.Parallel()
	withDeltas, withWholeStates := measureStandstillAfterFullDisk(t, true), measureStandstillAfterFullDisk(t, false)
	if withDeltas > withWholeStates*3/2 {
		t.Errorf("the robot stands still for %v with deltas, expected at most 1.5 times the %v with whole states", withDeltas, withWholeStates)
	}
}
