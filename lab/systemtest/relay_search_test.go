package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	losslessRobotClass = "{formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms}"
	// requestInterval separates the handshake requests of a leaf that has used its burst.
	requestInterval = 350 * time.Millisecond
)

// measureDeliveryDelay publishes a safety message through gateway, and returns the time until every robot has it.
func (f *testFleet) measureDeliveryDelay(gateway string) time.Duration {
	f.t.Helper()
	f.startPublish(gateway, protocol.Publish{})
	pending := f.listNodes("s00-robot")
	delay := f.waitUntil(time.Minute, "every robot has the message", func() bool {
		pending = slices.DeleteFunc(pending, func(name string) bool { return f.GetCounters(name).DistinctPayloadBytes > 0 })
		return len(pending) == 0
	})
	f.t.Logf("delay: %v", delay)
	return delay
}

func TestRobotsFindACurrentRelayAmongManyThatAreCutOff(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		site, cutPrefix string
		cutCount        int
		maxDelay        time.Duration
	}{
		"6 of 11 gateways": {"{gateway: 11, robot: 24}", "s00-gateway", 6, isolationLimit},
		"5 of 11 relays":   {"{gateway: 3, relay: 8, robot: 24}", "s00-relay", 5, isolationLimit},
		// A robot sends 8 handshake requests at once, and may need 15.
		"15 of 23 relays": {"{gateway: 3, relay: 20, robot: 24}", "s00-relay", 15, isolationLimit + 7*requestInterval},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{test.site}, robotClass: fastRobotClass})
			f.Run(10 * time.Second)
			relays := f.listNodes(test.cutPrefix)
			f.cutPaths(relays[len(relays)-test.cutCount:], slices.Concat(relays, f.listNodes("s00-gateway")))
			if delay := f.measureDeliveryDelay(f.findLeader("s00")); delay > test.maxDelay {
				t.Errorf("the delay is %v, expected at most %v", delay, test.maxDelay)
			}
		})
	}
}

func TestDedicatedVotersServeRobotsWhileEveryOtherGatewayIsDown(t *testing.T) {
	t.Parallel()
	const dedicatedCount = 5
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 12, robot: 24}"}, robotClass: fastRobotClass})
	f.Run(10 * time.Second)
	gateways := f.listNodes("s00-gateway")
	isServedByAVoter := func(robot string) bool { return slices.Contains(gateways[:dedicatedCount], f.GetHealth(robot).Primary) }
	if slices.ContainsFunc(f.listNodes("s00-robot"), isServedByAVoter) {
		t.Fatal("a dedicated voter serves a robot before the fault")
	}
	f.injectFault(scenario.ActionKill, gateways[dedicatedCount:]...)
	if delay := f.measureDeliveryDelay(gateways[0]); delay > isolationLimit {
		t.Errorf("the delay is %v, expected at most %v", delay, isolationLimit)
	}
}

// startFleetAndCutOffRelays cuts the relays of s00, but not its robots, from s01, which has the majority of the voters of s00.
func startFleetAndCutOffRelays(t *testing.T, wanLatency time.Duration) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, relay: 4, robot: 12}", "{gateway: 3}"}, robotClass: fastRobotClass, wanLatency: wanLatency})
	f.Run(10 * time.Second)
	remoteGateways := f.listNodes("s01-gateway")
	f.cutPaths(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-relay")), remoteGateways)
	return f
}

func TestRobotsFindAFallbackWithinTwoSecondsOfAnElection(t *testing.T) {
	t.Parallel()
	const gateway = "s01-gateway-0000"
	f := startFleetAndCutOffRelays(t, 20*time.Millisecond)
	isAccepted := false
	publish := f.buildPublish(protocol.Publish{})
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: publish}, func(response *protocol.Response) { isAccepted = response.Err == nil })
	})
	f.waitUntil(settleTimeout, "the publish is accepted", func() bool { return isAccepted })
	var symptom error
	if delay := f.waitUntil(time.Minute, "every robot has the message", func() bool {
		return !slices.ContainsFunc(f.listNodes("s00-robot"), func(name string) bool { return f.GetCounters(name).DistinctPayloadBytes == 0 })
	}); delay > isolationLimit {
		symptom = fmt.Errorf("the delay is %v", delay)
	}
	knownbug.ExpectFailure(t, "batch13-1", symptom)
}

func TestRobotsFindAFallbackWhenEveryRelayOfTheirSiteIsCutOff(t *testing.T) {
	t.Parallel()
	for _, wanLatency := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(wanLatency.String(), func(t *testing.T) {
			t.Parallel()
			f := startFleetAndCutOffRelays(t, wanLatency)
			robots := f.listNodes("s00-robot")
			delay := f.waitUntil(time.Minute, "every robot uses a fallback", func() bool { return len(f.listFallbackUsers(robots)) == len(robots) })
			t.Logf("failover: %v", delay)
			// A probe can precede the election among the borrowed voters, and is repeated after 5 s.
			if maxDelay := 5*time.Second + 2*isolationLimit; delay > maxDelay {
				t.Errorf("the failover took %v, expected at most %v", delay, maxDelay)
			}
			if delay := f.measureDeliveryDelay("s01-gateway-0000"); delay > isolationLimit {
				t.Errorf("the delay is %v, expected at most %v", delay, isolationLimit)
			}
		})
	}
}

func TestRestartedRobotsFindACurrentRelayAmongManyThatAreCutOff(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 8, robot: 12}"}, robotClass: fastRobotClass})
	f.Run(10 * time.Second)
	f.cutPaths(f.listNodes("s00-relay"), f.listNodes("s00-gateway"))
	restart := f.injectFault(scenario.ActionKill, f.listNodes("s00-robot")...)
	f.Run(10 * time.Second)
	restart()
	if delay := f.measureDeliveryDelay(f.findLeader("s00")); delay > isolationLimit {
		t.Errorf("the delay is %v, expected at most %v", delay, isolationLimit)
	}
}

// The refusal is what makes a robot of the first two releases dial a third relay.
func TestRelayWithoutARouteBrieflyRefusesToBeAStandby(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 1}"}, robotClass: losslessRobotClass})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths(gateways, []string{robot1})
	f.Run(10 * time.Second)
	downCount, upCount := f.countLogLines(robot1, "link is down"), f.countLogLines(robot1, "link is up")
	primary := f.GetHealth(robot1).Primary
	hasReconnected := func() bool { return f.countLogLines(robot1, "link is up") > upCount }
	f.cutPaths(gateways, append(f.listNodes("s00-relay"), robot1))
	f.Run(4 * time.Second)
	if closedCount := f.countLogLines(robot1, "link is down") - downCount; closedCount != 1 || hasReconnected() {
		t.Fatalf("%d links closed and hasReconnected is %t, expected 1 and false", closedCount, hasReconnected())
	}
	if actual := f.GetHealth(robot1).Primary; actual != primary {
		t.Fatalf("the primary is %q, expected %q", actual, primary)
	}
	f.waitUntil(settleTimeout, "the robot has a standby again", hasReconnected)
}

// measureRelaySearch leaves each robot one of 33 relays.
func measureRelaySearch(t *testing.T) time.Duration {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 30, robot: 16}"}, robotClass: losslessRobotClass})
	f.Run(10 * time.Second)
	reachableRelays := map[string]string{}
	for index, robot := range f.listNodes("s00-robot") {
		reachableRelays[robot] = f.listNodes("s00-relay")[index]
	}
	isReachable := func(robot, relay string) bool { return reachableRelays[robot] == "" || reachableRelays[robot] == relay }
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return isReachable(from.Name, to.Name) && isReachable(to.Name, from.Name)
	})
	return f.measureDeliveryDelay(f.findLeader("s00"))
}

func TestRobotFindsItsOnlyReachableRelayInOnePass(t *testing.T) {
	t.Parallel()
	const passDuration = 33*requestInterval + isolationLimit
	if delay := measureRelaySearch(t); delay > passDuration {
		t.Errorf("the delay is %v, expected at most %v", delay, passDuration)
	}
}

func TestRobotFindsItsOnlyReachableRelayWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	var symptom error
	if delay := measureRelaySearch(t); delay > isolationLimit {
		symptom = fmt.Errorf("the delay is %v", delay)
	}
	knownbug.ExpectFailure(t, "record5-5", symptom)
}

func TestRobotsLeaveTwoLossyGateways(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 30}"}, robotClass: fastRobotClass})
	f.Run(10 * time.Second)
	leader, robots := f.findLeader("s00"), f.listNodes("s00-robot")
	lossy := excludeNames(f.listNodes("s00-gateway"), leader)[:2]
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return !slices.Contains(lossy, from.Name) && !slices.Contains(lossy, to.Name) || f.random.Uint64()%2 == 0
	})
	stream := newTraffic(leader, robots...)
	stream.template.Size, stream.interval = 50_000, 500*time.Millisecond
	// The failover itself waits for the credit of the lost packets, which is K28.
	t.Logf("delay during the failover: %v", f.runTraffic(stream, 5*time.Second))
	if elapsed := f.Now() - stream.sentAt[0]; elapsed > 6*time.Second {
		t.Errorf("5 s of messages took %v, expected at most 6 s", elapsed)
	}
	if delay := f.runTraffic(stream, 40*time.Second); delay > isolationLimit {
		t.Errorf("the later delay is %v, expected at most %v", delay, isolationLimit)
	}
}
