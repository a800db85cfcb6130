package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// runOverloaded runs the network while observer gets late answers of two relays.
func (n *network) runOverloaded(observer *node, duration time.Duration) {
	const stepDuration = 100 * time.Millisecond
	for range duration / stepDuration {
		observer.endpoint.lag.RecordPeerDelay(n.now, "first", health.MaxTimeoutExtension)
		observer.endpoint.lag.RecordPeerDelay(n.now, "second", health.MaxTimeoutExtension)
		n.runFor(stepDuration)
	}
}

func TestLeafBacksOffOnlyWhenBothRelaysAnswerLate(t *testing.T) {
	for lateCount := range 3 {
		n, first, robot := newLosslessPair(t)
		second := n.addNode("a-second", gatewayProfile)
		robot.dial(second)
		n.runFor(time.Second)
		for _, relay := range []*node{first, second}[:lateCount] {
			relay.latency += 100 * time.Millisecond
		}
		n.runFor(2 * time.Second)
		checkEqual(t, fmt.Sprintf("backoff with %d late relays", lateCount), robot.endpoint.lag.GetOverloadBackoff(n.now) > 0, lateCount == 2)
		first.isPaused, second.isPaused = true, true
		n.runFor(4 * time.Second)
		checkEqual(t, "backoff with silent relays", robot.endpoint.lag.GetOverloadBackoff(n.now), 0)
	}
}

func TestLateRelayAnswersOneLeafInEachTurn(t *testing.T) {
	const robotCount = 5
	for lateness, expectedCount := range map[time.Duration]int{0: robotCount, health.StallLateness: 1} {
		n := newNetwork(t, 1)
		gateway := n.addNode("a-gateway", gatewayProfile)
		gateway.endpoint.lag.RecordLateness(n.now, lateness)
		for turn := range 2 {
			for index := range robotCount {
				robot := n.addNode(fmt.Sprint("a-robot-", turn, index), robotProfile)
				attempt, err := robot.endpoint.local.Initiate(1)
				if err != nil {
					t.Fatal(err)
				}
				gateway.endpoint.HandleDatagram(n.now, datagram.Datagram{Address: robot.address, Data: attempt.Datagram})
			}
			replies, _ := gateway.endpoint.Flush(n.now)
			checkEqual(t, fmt.Sprintf("replies in turn %d with lateness %v", turn, lateness), len(replies), expectedCount)
		}
	}
}

func TestOverloadedRelayProbesASilentLeafRarely(t *testing.T) {
	n, gateway, robot := newLosslessPair(t)
	n.runOverloaded(gateway, time.Second)
	gateway.sendMessage(robot, Normal, []byte{1}) // Its acknowledgement renews the lease.
	n.runOverloaded(gateway, 100*time.Millisecond)
	robot.isPaused = true
	countBefore := gateway.endpoint.counters.ProbeTimeouts
	gateway.sendMessage(robot, Normal, []byte{1})
	n.runOverloaded(gateway, time.Second)
	checkAtMost(t, "probe timeouts in 1 s", gateway.endpoint.counters.ProbeTimeouts-countBefore, 3)
	robot.resume()
	n.runOverloaded(gateway, 3*time.Second)
	checkEqual(t, "closed links", gateway.endpoint.counters.ClosedLinks, 0)
}

func TestOverloadedGatewayAlertsNoLeaf(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		n, gateway, robot := newLosslessPair(t)
		if isOverloaded {
			n.runOverloaded(gateway, time.Second)
		}
		alertTime := n.now
		gateway.endpoint.alertLeaves(alertTime)
		gateway.receiveAndFlush()
		n.runFor(50 * time.Millisecond)
		checkEqual(t, fmt.Sprintf("alert with isOverloaded %t", isOverloaded), robot.findLink(gateway).AlertedAt() >= alertTime, !isOverloaded)
	}
}
