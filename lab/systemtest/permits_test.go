package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/scenario"
)

// emptyZone has no robot in it, so only the wait for permits delays its clearance.
const emptyZone = "z01"

// startPermitFleet positions every robot of s00 in z00. A second site provides the fallback gateways.
func startPermitFleet(t *testing.T, hasZoneState bool) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, zoneCount: 2, hasZoneState: hasZoneState})
	f.reportPositions("s00")
	return f
}

func (f *testFleet) closeEmptyZone() {
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: emptyZone, Holder: "door", Payload: protocol.ZonePayload{Data: []byte("closed")}}})
}

func (f *testFleet) isBlockingEmptyZone(robot string) bool {
	clearance := f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{Zone: emptyZone}}).Clearance
	return slices.ContainsFunc(clearance.Blocking, func(blocking protocol.BlockingRobot) bool { return blocking.Name == robot })
}

func (f *testFleet) parkRobot1() {
	f.mustCall("s00", protocol.Request{Caller: "operator", Operation: &protocol.Park{Name: robot1, Reason: "repair"}})
	f.Run(zonestate.DefaultMaxStaleness)
}

// requireMotion requires that robot1 may move for all of duration.
func (f *testFleet) requireMotion(duration time.Duration) {
	f.t.Helper()
	for endAt := f.Now() + duration; f.Now() < endAt; f.Run(pollInterval) {
		if !f.mayMove(robot1, true) {
			f.t.Fatalf("t=%v: %s is stopped", f.Now(), robot1)
		}
	}
}

// requireClosureBeforeMotion runs the fleet until robot may move, and requires that it then has the closure of emptyZone.
func (f *testFleet) requireClosureBeforeMotion(robot string, hasZoneState bool) {
	f.t.Helper()
	f.waitUntil(settleTimeout, robot+" may move", func() bool { return f.mayMove(robot, hasZoneState) })
	files, err := cluster.AuditFiles(f.GetDisk(robot).Crash(nil))
	requireNoError(f.t, err)
	hasClosure := false
	for _, record := range files.Records {
		hasClosure = hasClosure || message.Sender(record.Sender) == zonestate.GetPayloadSender("s00")
	}
	if hasZoneState {
		hasClosure = slices.Contains(f.readDeviceZones(robot).State.Closed, emptyZone)
	}
	if !hasClosure {
		f.t.Fatalf("t=%v: %s may move without the closure of %s", f.Now(), robot, emptyZone)
	}
}

// The robot reaches only one relay, which misses the closure, and the suspension too unless its fault is delayed.
func TestSuspendedRobotMovesOnlyWithTheClosureThroughAnyRelay(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		hasZoneState bool
		action       scenario.Action
		faultDelay   time.Duration
	}{
		{true, scenario.ActionPause, 0}, {false, scenario.ActionIsolate, 0}, {true, scenario.ActionKill, 5 * time.Second}, {false, scenario.ActionWipe, 5 * time.Second},
	} {
		for _, kind := range relayKinds {
			t.Run(fmt.Sprintf("%s/%v", kind, test.action), func(t *testing.T) {
				t.Parallel()
				f := startPermitFleet(t, test.hasZoneState)
				relay := f.selectRelay(kind)
				f.pinRelay(robot1, relay)
				reconnect := f.injectFault(scenario.ActionIsolate, robot1)
				f.Run(test.faultDelay)
				restoreRelay := f.injectFault(test.action, relay)
				f.Run(7 * time.Second)
				f.closeEmptyZone()
				if f.isBlockingEmptyZone(robot1) {
					t.Fatalf("%s blocks %s after 7 s of silence", robot1, emptyZone)
				}
				reconnect()
				restoreRelay()
				f.requireClosureBeforeMotion(robot1, test.hasZoneState)
			})
		}
	}
}

var relayKinds = []string{"follower", "relay", "fallback"}

// selectRelay returns a follower of s00, its relay that is no gateway, or its fallback gateway.
func (f *testFleet) selectRelay(kind string) string {
	return map[string]string{
		"follower": excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[0], "relay": "s00-relay-0000", "fallback": "s01-gateway-0000",
	}[kind]
}

func TestRobotKeepsItsLeaseWhileItsRelayReachesTheLeaderOnlyIndirectly(t *testing.T) {
	t.Parallel()
	for _, kind := range relayKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := startPermitFleet(t, true)
			relay, leader := f.selectRelay(kind), f.findLeader("s00")
			f.pinRelay(robot1, relay)
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
				ends := []string{from.Name, to.Name}
				if slices.Contains(ends, relay) {
					return !slices.Contains(ends, leader)
				}
				return !slices.Contains(ends, robot1)
			})
			f.requireMotion(10 * time.Second)
		})
	}
}

func TestOutageOfTheVotersSuspendsNoRunningRobot(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionPause, scenario.ActionIsolate, scenario.ActionKill} {
		for voterCount := 1; voterCount <= 3; voterCount++ {
			t.Run(fmt.Sprintf("%v/%d", action, voterCount), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{hasZoneState: true})
				leader := f.findLeader("s00")
				voters := append([]string{leader}, excludeNames(f.listNodes("s00-gateway"), leader)...)
				undo := f.injectFault(action, voters[:voterCount]...)
				f.Run(2 * protocol.SilenceTimeout)
				undo()
				f.Run(settleTimeout)
				if events := f.describeAuditLog("s00", f.findLeader("s00")); strings.Contains(events, "suspended") {
					t.Errorf("the audit log has a suspension:\n%s", events)
				}
			})
		}
	}
}

func TestParkedRobotGetsMessagesButNoLeaseAcrossHistories(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*testFleet){
		"power cut": func(f *testFleet) { f.cutPower(f.listNodes("s00-")...)() },
		"wipe":      func(f *testFleet) { f.injectFault(scenario.ActionWipe, robot1)() },
		"backup": func(f *testFleet) {
			backup := f.writeBackup("s00")
			f.wipeVoters("s00")
			f.restoreBackup("s00", backup)
			f.resumeSite("s00")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
			f.parkRobot1()
			interrupt(f)
			f.requireStandstill(10*time.Second, true, robot1)
			f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
			f.closeEmptyZone()
			f.mustCall("s00", protocol.Request{Operation: &protocol.Unpark{Name: robot1}})
			f.requireClosureBeforeMotion(robot1, true)
		})
	}
}

func TestZonesOnlyRobotMovesWhileItFetchesABacklog(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionIsolate, scenario.ActionWipe} {
		for _, sender := range []message.Sender{"s00/notices", "s01/notices"} {
			t.Run(fmt.Sprintf("%v/%s", action, sender.Site()), func(t *testing.T) {
				t.Parallel()
				f := startPermitFleet(t, true)
				settings := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Settings
				settings.Classes = map[string]roster.ClassSettings{"robot": {ZoneState: true, ZonesOnly: true}}
				f.mustCall("s00", protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
				f.toggleZone(func() {})
				reconnect := f.injectFault(action, robot1)
				backlog := f.publishMany(300, protocol.Publish{Sender: sender, To: "name=" + robot1, Size: 8 << 10})
				f.Run(7 * time.Second)
				f.closeEmptyZone()
				reconnect()
				f.requireClosureBeforeMotion(robot1, true)
				f.requireMotion(5 * time.Second)
				if state := f.getPeer(backlog[len(backlog)-1], robot1).State; state != protocol.PeerPending {
					t.Errorf("the last message of the backlog is %v, expected that it is still pending", state)
				}
			})
		}
	}
}

// The ledger defers the publication of a closure for up to 120 ms, and for 3 s after a cold start.
func TestRobotThatReturnsBeforeAClosureIsPublishedWaitsForIt(t *testing.T) {
	t.Parallel()
	for _, hasZoneState := range []bool{true, false} {
		for _, isColdStart := range []bool{true, false} {
			t.Run(fmt.Sprintf("hasZoneState=%t/isColdStart=%t", hasZoneState, isColdStart), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{zoneCount: 2, hasZoneState: hasZoneState})
				f.toggleZone(func() {})
				f.parkRobot1()
				if isColdStart {
					f.cutPower(f.listNodes("s00-gateway")...)()
				}
				f.toggleZone(func() {})
				f.closeEmptyZone()
				f.mustCall("s00", protocol.Request{Operation: &protocol.Unpark{Name: robot1}})
				f.requireClosureBeforeMotion(robot1, hasZoneState)
			})
		}
	}
}

func TestRobotThatIsDeniedALeaseIsNotReadyAndReportsAProblem(t *testing.T) {
	t.Parallel()
	for _, hasZoneState := range []bool{false, true} {
		f := startPermitFleet(t, hasZoneState)
		expectHealth := func(isReady bool, problem string) {
			t.Helper()
			if health := f.GetHealth(robot1); health.Ready != isReady || !strings.Contains(health.Problem, problem) || (health.Problem == "") != (problem == "") {
				t.Fatalf("t=%v: the health is %+v, expected ready: %t and the problem %q", f.Now(), health, isReady, problem)
			}
		}
		f.parkRobot1()
		f.Run(time.Second)
		expectHealth(false, "is a duplicate")
		f.mustCall("s00", protocol.Request{Operation: &protocol.Unpark{Name: robot1}})
		f.Run(2 * time.Second)
		expectHealth(true, "")
	}
}
