package link

import (
	"testing"
	"time"
)

const burstInterval = 80 * time.Millisecond

// startBursts returns a robot with its steady window, and a function that sends it 12 more messages.
func startBursts(t *testing.T) (n *network, relay, robot *node, sendBurst func()) {
	n, class := newNetwork(t, 1), robotProfile
	class.jitter, class.loss = 0, 0
	robot, relay = n.addNode("a-robot", class), n.addNode("a-gateway", gatewayProfile)
	uplink, _ := n.connect(robot, relay)
	uplink.SetPreferred(true)
	robot.receiveAndFlush()
	sendBurst = func() {
		for range 12 {
			relay.findLink(robot).Send(Normal, make([]byte, 1130))
		}
		relay.receiveAndFlush()
	}
	for range 200 {
		sendBurst()
		n.runFor(burstInterval)
	}
	return n, relay, robot, sendBurst
}

func TestBurstWithinTheWindowWakesARobotOnce(t *testing.T) {
	const burstCount = 50
	n, _, robot, sendBurst := startBursts(t)
	robot.arrivalWakeCount = 0
	for range burstCount {
		sendBurst()
		n.runFor(burstInterval)
	}
	if robot.arrivalWakeCount > burstCount*5/4 {
		t.Errorf("%d bursts woke the robot %d times, expected about once each", burstCount, robot.arrivalWakeCount)
	}
}

func TestBurstThatReachesTheClosureReserveWakesTheRobotWithoutAProbe(t *testing.T) {
	n, relay, robot, sendBurst := startBursts(t)
	for closureBytes := 100; closureBytes < 4000; closureBytes += 300 {
		initialCount := len(robot.messages[Normal])
		relay.sendMessage(robot, Safety, make([]byte, closureBytes))
		n.runFor(time.Millisecond)
		sendBurst()
		n.runFor(robot.latency + 2*pacingBurst)
		if len(robot.messages[Normal]) == initialCount {
			t.Errorf("after a closure of %d bytes, the robot has read none of the burst", closureBytes)
		}
		n.runFor(2 * burstInterval)
	}
}
