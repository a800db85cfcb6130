package link

import (
	"testing"
	"time"
)

func TestBurstWithinTheWindowWakesARobotOnce(t *testing.T) {
	n, class := newNetwork(t, 1), robotProfile
	class.jitter, class.loss = 0, 0
	robot, relay := n.addNode("a-robot", class), n.addNode("a-gateway", gatewayProfile)
	uplink, _ := n.connect(robot, relay)
	uplink.SetPreferred(true)
	robot.receiveAndFlush()
	sendBursts := func(burstCount int) {
		for range burstCount {
			for range 12 {
				relay.findLink(robot).Send(Normal, make([]byte, 1130))
			}
			relay.receiveAndFlush()
			n.runFor(80 * time.Millisecond)
		}
	}
	sendBursts(200)
	const burstCount = 50
	robot.arrivalWakeCount = 0
	sendBursts(burstCount)
	if robot.arrivalWakeCount > burstCount*5/4 {
		t.Errorf("%d bursts woke the robot %d times, expected about once each", burstCount, robot.arrivalWakeCount)
	}
}
