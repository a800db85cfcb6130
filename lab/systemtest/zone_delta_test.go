package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The link needs 0.8 s for a whole state, so the robot becomes current only if it can read deltas again.
func TestRobotResumesDeltasAfterAFaultWhileTheStateKeepsChanging(t *testing.T) {
	t.Parallel()
	const holderCount = 60
	for _, action := range []scenario.Action{scenario.ActionDiskFull, scenario.ActionIsolate, scenario.ActionWipe} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{hasZoneState: true, zoneCount: 2, robotClass: "{formats: [1], rate: 64Kbit, buffer: 64KiB, latency: 5ms}"})
			for number := range holderCount {
				holder := fmt.Sprint("worker-", number)
				f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z01", Holder: holder, Payload: protocol.ZonePayload{Data: []byte(holder)}}})
			}
			changeState := func(duration time.Duration, observe func()) {
				for end := f.Now() + duration; f.Now() < end; {
					f.toggleZone(func() {
						f.Run(50 * time.Millisecond)
						observe()
					})
				}
			}
			changeState(10*time.Second, func() {})
			undo := f.injectFault(action, robot1)
			changeState(3*time.Second, func() {})
			undo()
			changeState(20*time.Second, func() {})
			changeState(5*time.Second, func() {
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
