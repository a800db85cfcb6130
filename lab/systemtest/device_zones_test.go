package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (f *testFleet) readDeviceZones(name string) (zones engine.Zones) {
	f.Enter(name, func(now monotonic.Time, node *engine.Engine) { zones = node.GetZones(now) })
	return zones
}

// toggleZone closes and releases z00 once. It calls observe after each change.
func (f *testFleet) toggleZone(observe func()) {
	closureID := f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}}).ClosureID
	observe()
	f.mustCall("s00", protocol.Request{Operation: &protocol.ReleaseZone{Zone: "z00", Holder: "door", ClosureID: closureID}})
	observe()
}

func TestReturningRobotHasTheStateWithoutTheMissedChanges(t *testing.T) {
	t.Parallel()
	const changeCount = 100_000
	f := startFleet(t, fleetOptions{hasZoneState: true, discardsLog: true})
	returns := []func(){f.injectFault(scenario.ActionPause, robot1), f.cutPower(robot2), f.injectFault(scenario.ActionWipe, robot3)}
	for range changeCount / 2 {
		f.toggleZone(func() {})
	}
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	// A robot that was only paused may use a recent earlier state, but never beyond max_staleness after the closure.
	stopAt := map[string]time.Duration{robot1: f.Now() + zonestate.DefaultMaxStaleness}
	// The earlier start of a restarted robot may be another machine, so the robot blocks until that one has no valid state.
	blocksUntil := map[string]time.Duration{robot2: f.Now() + zonestate.DefaultMaxStaleness*102/100 + 4*pollInterval}
	for index, name := range []string{robot1, robot2, robot3} {
		returns[index]()
		returnedAt := f.Now()
		isCurrent := func() bool {
			zones := f.readDeviceZones(name)
			if zones.ValidFor > 0 && len(zones.State.Closed) == 0 && f.Now()+zones.ValidFor > stopAt[name] {
				t.Fatalf("%s is current for %v without the closure", name, zones.ValidFor)
			}
			return zones.ValidFor > 0
		}
		if blocksUntil[name] != 0 {
			f.waitUntil(time.Second, name+" is current", isCurrent)
		}
		f.waitUntil(max(returnedAt+time.Second, blocksUntil[name])-f.Now(), name+" no longer blocks", func() bool {
			isCurrent()
			blocking := f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z00"}}).Clearance.Blocking
			return !slices.ContainsFunc(blocking, func(robot protocol.BlockingRobot) bool { return robot.Name == name })
		})
		blockedFor := f.Now() - returnedAt
		f.waitUntil(isolationLimit, name+" is current", isCurrent)
		t.Logf("%s blocked for %v, and was current after %v", name, blockedFor, f.Now()-returnedAt)
	}
}

func TestRobotStaysCurrentWithUnreadEntriesTransfersAndZoneChanges(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{hasZoneState: true, manualApplications: []string{robot1}})
	f.waitUntil(settleTimeout, "the robot is current", func() bool { return f.readDeviceZones(robot1).ValidFor > 0 })
	f.publishMessage(protocol.Publish{Sender: "s00/maps", Priority: message.Bulk, Size: 4 << 20})
	leastValidity := time.Hour
	for endAt := f.Now() + 50*time.Second; f.Now() < endAt; {
		f.publishMessage(protocol.Publish{Priority: message.Normal})
		f.toggleZone(func() {
			for range 10 {
				f.Run(pollInterval)
				zones := f.readDeviceZones(robot1)
				leastValidity = min(leastValidity, zones.ValidFor)
				if zones.ValidFor == 0 || zones.SafetyWaiting {
					t.Fatalf("t=%v: the robot must stop: %+v", f.Now(), zones)
				}
			}
		})
	}
	t.Logf("least validity: %v", leastValidity)
}
