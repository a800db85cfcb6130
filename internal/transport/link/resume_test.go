package link

import (
	"testing"
	"time"
)

func TestResumedLeafRepeatsALostRequestAtOnce(t *testing.T) {
	lossless := robotProfile
	lossless.loss = 0
	n, gateway, robot := newAttachedPair(t, 1, lossless)
	robot.isPaused = true
	n.runFor(3 * outageDuration)
	requestCount := 0
	n.isDropped = func(from, _ *node, data []byte) bool {
		if from != robot || !IsHandshake(data) {
			return false
		}
		requestCount++
		return requestCount == 1
	}
	robot.resume()
	delay := n.waitUntil(time.Second, "a new link", func() bool { return gateway.findLink(robot) != nil })
	checkAtMost(t, "time to reconnect", delay, 2*minDialInterval)
	checkEqual(t, "requests", requestCount, 2)
}
