package link

import (
	"testing"
	"time"
)

func TestLatePatchGetsTheFullRateBesideClosures(t *testing.T) {
	_, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.findLink(robot).SetPatchLate(true)
	gateway.startTransfer(robot, Bulk, 1<<30)
	measureClosures(gateway, robot, 100, 50*time.Millisecond)
	checkAtMost(t, "unused share of the rate", 1-float64(robot.distinctChunkBytes)/5/float64(10*megabit), 0.25)
}

func TestPatchLeavesCreditForThreeClosures(t *testing.T) {
	distant := robotProfile
	distant.latency, distant.jitter, distant.loss = 50*time.Millisecond, 0, 0
	n, gateway, robot := newAttachedPair(t, 1, distant)
	gateway.startTransfer(robot, Bulk, 1<<30)
	measureClosures(gateway, robot, 20, 100*time.Millisecond)
	n.isDropped = func(from, _ *node, _ []byte) bool { return from == robot }
	n.runFor(150 * time.Millisecond)
	for range 3 {
		gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
	}
	n.runFor(10 * time.Millisecond)
	checkEqual(t, "unsent bytes of closures", gateway.findLink(robot).QueuedBytes(Safety), 0)
}
