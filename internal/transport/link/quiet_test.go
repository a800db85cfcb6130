package link

import (
	"testing"
	"time"
)

func TestBurstWakesARobotOnceForEachWindow(t *testing.T) {
	// A window holds 15 messages. The other wake-ups are for keepalives and credit, and grow with the time.
	for messageCount, maxWakeCount := range map[int]int{12: 62, 28: 140} {
		if wakeCount := countWakeUps(t, messageCount, 50); wakeCount > maxWakeCount {
			t.Errorf("50 bursts of %d messages woke the robot %d times, expected at most %d", messageCount, wakeCount, maxWakeCount)
		}
	}
}

// countWakeUps sends burstCount bursts of messageCount messages at about 150 messages a second, on a link that has warmed up.
func countWakeUps(t *testing.T, messageCount, burstCount int) int {
	n, class := newNetwork(t, 1), robotProfile
	class.jitter, class.loss = 0, 0
	robot, relay := n.addNode("a-robot", class), n.addNode("a-gateway", gatewayProfile)
	uplink, _ := n.connect(robot, relay)
	uplink.SetPreferred(true)
	robot.receiveAndFlush()
	sendBursts := func(burstCount int) {
		for range burstCount {
			for range messageCount {
				relay.findLink(robot).Send(Normal, make([]byte, 1130))
			}
			relay.receiveAndFlush()
			n.runFor(time.Duration(messageCount) * time.Second / 150)
		}
	}
	sendBursts(200)
	robot.arrivalWakeCount = 0
	sendBursts(burstCount)
	return robot.arrivalWakeCount
}
