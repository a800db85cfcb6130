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

// coastingApplication runs out its last permit when an answer of its node has no zone state.
type coastingApplication struct {
	// isNodeReleased hides a state that a gap follows, as the nodes of 0.2.0 and 0.3.0 do.
	isNodeReleased bool
	closedZones    []string
	permitEndsAt   time.Duration
}

func (a *coastingApplication) readZones(f *testFleet) {
	zones := f.readDeviceZones(robot1)
	if zones.State == nil || zones.IsOutdated && a.isNodeReleased {
		return
	}
	a.closedZones = zones.State.Closed
	if zones.ValidFor > 0 {
		a.permitEndsAt = f.Now() + zones.ValidFor
	}
}

// findUnseenClosure lets robot1 receive the closure of z00 while its disk stalls, and then miss later states until they expire.
// The stall ends stallExcess after the robot's return. If that is between the gap and the next state, one sync confirms the closure and the gap.
func findUnseenClosure(t *testing.T, isNodeReleased bool, stallExcess time.Duration) error {
	const leadTime, fetchTime, absence = 50 * time.Millisecond, 150 * time.Millisecond, 1200 * time.Millisecond
	f := startFleet(t, fleetOptions{
		sites: []string{"{gateway: 3, robot: 1}"}, hasZoneState: true, zoneCount: 3, discardsLog: true,
		robotClass: "{formats: [1], rate: 1Mbit, buffer: 32KiB, latency: 5ms, fsync: 10ms}",
		configure:  func(config *engine.Config, _ *fleet.Authority) { config.RefusesStateDeltas = true },
	})
	f.addStandingPayloads(60)
	f.Run(3 * time.Second)
	application := coastingApplication{isNodeReleased: isNodeReleased}
	var pollNode func()
	pollNode = func() {
		application.readZones(f)
		f.Schedule(time.Millisecond, pollNode)
	}
	pollNode()
	returnsAt := f.Now() + leadTime + fetchTime + absence
	f.StallDisk(robot1, returnsAt+stallExcess-f.Now())
	// The sync of this message is the stalled one, so the closure joins the next.
	f.publishMessage(protocol.Publish{})
	f.Run(leadTime)
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	f.Run(fetchTime)
	f.Schedule(returnsAt-f.Now(), f.Apply(scenario.Fault{Action: scenario.ActionIsolate}, robot1))
	for number := 0; f.Now() < returnsAt; number++ {
		holder := fmt.Sprint("visitor-", number)
		f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z02", Holder: holder, Payload: protocol.ZonePayload{Data: []byte(holder)}}})
		f.Run(40 * time.Millisecond)
	}
	f.waitUntil(settleTimeout, "z00 is clear", func() bool {
		return f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z00"}}).Clearance.Clear
	})
	if !slices.Contains(application.closedZones, "z00") && f.Now() < application.permitEndsAt {
		return fmt.Errorf("z00 is clear, and the application may enter it for another %v", application.permitEndsAt-f.Now())
	}
	return nil
}

func TestRobotOfAnEarlierReleaseCanReadTheClosureThatItConfirms(t *testing.T) {
	t.Parallel()
	for _, isNodeReleased := range []bool{false, true} {
		for stallExcess := time.Duration(0); stallExcess < 400*time.Millisecond; stallExcess += 25 * time.Millisecond {
			if symptom := findUnseenClosure(t, isNodeReleased, stallExcess); symptom != nil {
				t.Fatalf("released node: %t, stall of %v more: %v", isNodeReleased, stallExcess, symptom)
			}
		}
	}
}
