package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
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
	f.startPublish(gateway, ledger.Publish{})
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
