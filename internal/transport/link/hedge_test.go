package link

import (
	"testing"
	"time"
)

func TestLaterPacketDoesNotPostponeTheRepairOfAClosure(t *testing.T) {
	lossless := robotProfile
	lossless.jitter, lossless.loss = 0, 0
	n, gateway, robot := newAttachedPair(t, 1, lossless)
	n.isDropped = func(from, _ *node, _ []byte) bool { return from == gateway }
	gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
	n.runFor(25 * time.Millisecond)
	n.isDropped = nil
	gateway.sendMessage(robot, Normal, testPayload[:closureBytes])
	delay := 25*time.Millisecond + n.waitUntil(time.Second, "the closure", func() bool { return len(robot.messages[Safety]) == 1 })
	checkAtMost(t, "delay", delay, 55*time.Millisecond)
}
