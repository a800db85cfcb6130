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

func TestLatePatchDoesNotStarveNormalData(t *testing.T) {
	distant := robotProfile
	distant.latency, distant.jitter, distant.loss = 25*time.Millisecond, 0, 0
	for _, interval := range []time.Duration{100 * time.Millisecond, 5 * time.Millisecond} {
		n, gateway, robot := newAttachedPair(t, 1, distant)
		gateway.findLink(robot).SetPatchLate(true)
		gateway.startTransfer(robot, Bulk, 1<<30)
		measureClosures(gateway, robot, int(2*time.Second/interval), interval)
		for range 100 {
			gateway.sendMessage(robot, Normal, testPayload[:closureBytes])
		}
		n.runFor(safetyMemory / 2)
		checkEqual(t, "unsent bytes of normal messages", gateway.findLink(robot).QueuedBytes(Normal), 0)
	}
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

func TestLongTransferBetweenGatewaysGetsHalfOfTheRateBesideClosures(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	receiver := n.addNode("b-gateway", gatewayProfile)
	n.connect(gateway, receiver)
	n.runFor(4 * time.Second)
	gateway.startTransfer(receiver, Bulk, 1<<30)
	measureClosures(gateway, robot, 30, 50*time.Millisecond)
	startBytes := receiver.distinctChunkBytes
	measureClosures(gateway, robot, 10, 50*time.Millisecond)
	bytesPerSecond := 2 * float64(receiver.distinctChunkBytes-startBytes)
	checkAtMost(t, "unused share of the rate", 1-bytesPerSecond/float64(1000*megabit), 0.5)
}

func TestRareSafetyDataIsCopiedBesideAnyPatch(t *testing.T) {
	class := robotProfile
	class.loss, class.jitter = 0, 0
	for _, isLate := range []bool{false, true} {
		n, gateway, robot := newAttachedPair(t, 1, class)
		gateway.findLink(robot).SetPatchLate(isLate)
		gateway.startTransfer(robot, Bulk, 1<<20)
		gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
		n.runFor(2 * class.latency) // An overdue closure is repeated later.
		checkEqual(t, "the closure was sent twice", robot.endpoint.Counters().DuplicateStreamBytes >= closureBytes, true)
	}
}

func TestFrequentSafetyDataIsNotCopiedBesideALatePatch(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		_, gateway, robot := newAttachedPair(t, 1, robotProfile)
		gateway.findLink(robot).SetPatchLate(isLate)
		gateway.startTransfer(robot, Bulk, 1<<30)
		const count, interval = 400, 5 * time.Millisecond
		measureClosures(gateway, robot, count, interval)
		previousBytes := robot.endpoint.Counters().DuplicateStreamBytes
		measureClosures(gateway, robot, count, interval)
		checkEqual(t, "most closures were sent twice", robot.endpoint.Counters().DuplicateStreamBytes-previousBytes > count*closureBytes/2, !isLate)
	}
}
