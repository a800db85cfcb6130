package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

// runStarved runs the network while starved reports a pause every 100 ms.
func (n *network) runStarved(starved *node, duration time.Duration) {
	const stepDuration = 100 * time.Millisecond
	for range duration / stepDuration {
		starved.endpoint.lag.RecordLateness(n.now, health.StallLateness)
		n.runFor(stepDuration)
	}
}

// recordAttempts loses every datagram of dialer, and returns the distinct requests for each destination.
func (n *network) recordAttempts(dialer *node) map[string]map[string]bool {
	attempts := map[string]map[string]bool{}
	n.isDropped = func(from, to *node, data []byte) bool {
		if from == dialer && IsHandshake(data) {
			if attempts[to.name] == nil {
				attempts[to.name] = map[string]bool{}
			}
			attempts[to.name][string(data)] = true
		}
		return from == dialer
	}
	return attempts
}

func TestStarvedLeafLimitsItsHandshakesAndDialsEveryRelay(t *testing.T) {
	const relayCount, duration = 4, 24 * time.Second
	n := newNetwork(t, 1)
	robot := n.addNode("a-robot", robotProfile)
	n.runStarved(robot, time.Second)
	attempts := n.recordAttempts(robot)
	for index := range relayCount {
		robot.dial(n.addNode(fmt.Sprint("a-relay-", index), gatewayProfile))
	}
	n.runStarved(robot, duration)
	attemptCount := 0
	for _, requests := range attempts {
		attemptCount += len(requests)
		checkAtMost(t, "attempts to one relay", len(requests), 4)
	}
	checkAtMost(t, "attempts", attemptCount, 12)
	checkEqual(t, "dialed relays", len(attempts), relayCount)
}

func TestLeafDialsAtItsUsualRateOnceItIsNotStarved(t *testing.T) {
	n := newNetwork(t, 1)
	robot, gateway := n.addNode("a-robot", robotProfile), n.addNode("a-gateway", gatewayProfile)
	attempts := n.recordAttempts(robot)
	robot.dial(gateway)
	n.runStarved(robot, 10*time.Second)
	n.waitUntil(4*time.Second, "the end of the starvation", func() bool { return !robot.endpoint.lag.IsStarved(n.now) })
	clear(attempts)
	n.runFor(5 * time.Second)
	if actual := len(attempts[gateway.name]); actual < 5 {
		t.Errorf("the leaf made %d attempts in 5 s, expected at least 5", actual)
	}
}

func TestStarvedRelayProbesASilentLeafRarely(t *testing.T) {
	n, gateway, robot := newLosslessPair(t)
	n.runStarved(gateway, time.Second)
	gateway.sendMessage(robot, Normal, []byte{1}) // Its acknowledgement renews the lease.
	n.runStarved(gateway, 100*time.Millisecond)
	robot.isPaused = true
	countBefore := gateway.endpoint.counters.ProbeTimeouts
	gateway.sendMessage(robot, Normal, []byte{1})
	n.runStarved(gateway, time.Second)
	checkAtMost(t, "probe timeouts in 1 s", gateway.endpoint.counters.ProbeTimeouts-countBefore, 3)
	robot.resume()
	n.runStarved(gateway, 3*time.Second)
	checkEqual(t, "closed links", gateway.endpoint.counters.ClosedLinks, 0)
}

func TestStarvedGatewayAlertsNoLeaf(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		n, gateway, robot := newLosslessPair(t)
		if isStarved {
			n.runStarved(gateway, time.Second)
		}
		alertTime := n.now
		gateway.endpoint.alertLeaves(alertTime)
		gateway.receiveAndFlush()
		n.runFor(50 * time.Millisecond)
		checkEqual(t, fmt.Sprintf("alert with isStarved %t", isStarved), robot.findLink(gateway).AlertedAt() >= alertTime, !isStarved)
	}
}
