package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// failoverTarget is what the loss of one gateway may add to a closure.
const failoverTarget = 600 * time.Millisecond

// dropInbound drops every datagram to name, which can still send.
func (f *testFleet) dropInbound(name string) {
	f.SetFilter(func(_, to *scenario.Node, _ []byte) bool { return to.Name != name })
}

func TestFailedGatewayAddsAtMostTheFailoverTarget(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testFleet, string){
		"kill":        func(f *testFleet, name string) { f.injectFault(scenario.ActionKill, name) },
		"inbound cut": (*testFleet).dropInbound,
		"outbound cut": func(f *testFleet, name string) {
			f.SetFilter(func(from, _ *scenario.Node, _ []byte) bool { return from.Name != name })
		},
		"throttle": func(f *testFleet, name string) {
			f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 16_000}, name)
		},
	}
	for faultName, startFault := range faults {
		for _, role := range []string{"leader", "follower"} {
			t.Run(faultName+" "+role, func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 12}"}, robotClass: fastRobotClass})
				f.Run(5 * time.Second)
				leader, robots := f.findLeader("s00"), f.listNodes("s00-robot")
				followers := excludeNames(f.listNodes("s00-gateway"), leader)
				failing := map[string]string{"leader": leader, "follower": followers[0]}[role]
				if !slices.ContainsFunc(robots, func(name string) bool { return f.GetHealth(name).Primary == failing }) {
					t.Fatalf("%s serves no robot", failing)
				}
				stream := newTraffic(followers[1], robots...)
				baseline := f.runTraffic(stream, time.Second)
				f.Schedule(500*time.Millisecond, func() { startFault(f, failing) })
				if added := f.runTraffic(stream, 3*time.Second) - baseline; added > failoverTarget {
					t.Errorf("the fault added %v, expected at most %v", added, failoverTarget)
				}
			})
		}
	}
}

func TestOnlyGatewayOfASiteLosesItsInboundTraffic(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 8}", defaultSite}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	stream := newTraffic("s01-gateway-0000", f.listNodes("s00-robot")...)
	stream.template.Sender, stream.template.Size, stream.interval = "s01/orders", 20_000, 100*time.Millisecond
	f.requireIsolation(stream, 6*time.Second, func() { f.dropInbound("s00-gateway-0000") })
}

func TestSiteWithoutCPUTimeKeepsItsLeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	gateways := f.listNodes("s00-gateway")
	f.startSerialPublisher(gateways[0], "s00/orders", 1024)
	f.Run(time.Second)
	initialCount, startedAt := f.countLogLines(gateways[0], "Raft leader changed"), f.Now()
	// Each gateway runs for 2 ms between pauses, whose limit grows to 400 ms within 2 s.
	var schedulePause func(name string)
	schedulePause = func(name string) {
		limit := min(20*time.Millisecond+(f.Now()-startedAt)/5, 400*time.Millisecond)
		duration := time.Duration(f.random.Uint64() % uint64(limit))
		f.Schedule(duration, f.injectFault(scenario.ActionPause, name))
		f.Schedule(duration+2*time.Millisecond, func() { schedulePause(name) })
	}
	for _, name := range gateways {
		schedulePause(name)
	}
	f.Run(20 * time.Second)
	if count := f.countLogLines(gateways[0], "Raft leader changed") - initialCount; count > 0 {
		t.Errorf("%s logged %d changes of the leader, expected 0", gateways[0], count)
	}
}

// Some devices take any packet as proof that their relay works.
func TestGatewayThatReceivesNothingStopsSendingToItsDevices(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	failing, cutAt := f.GetHealth(robot1).Primary, f.Now()+time.Second
	var lastSentAt time.Duration
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		if from.Name == failing && to.Name == robot1 {
			lastSentAt = f.Now()
		}
		return to.Name != failing || f.Now() < cutAt
	})
	f.runTraffic(newTraffic(excludeNames(f.listNodes("s00-gateway"), failing)[0], robot1), 4*time.Second)
	if actual := lastSentAt - cutAt; actual > failoverTarget/2 {
		t.Errorf("%s sent to %s %v after the cut, expected at most %v", failing, robot1, actual, failoverTarget/2)
	}
}
