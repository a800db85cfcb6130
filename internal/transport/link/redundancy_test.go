package link

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/parity"
)

// oneWayLimit is far below the time of any retransmission to a robot.
const oneWayLimit = 20 * time.Millisecond

// newParityPair returns a gateway that has the extension, and a robot that is attached to it.
func newParityPair(t *testing.T, class profile, hasParity bool) (n *network, gateway, robot *node) {
	relayProfile := gatewayProfile
	relayProfile.capabilities.HasParity, class.capabilities.HasParity = true, hasParity
	n = newNetwork(t, 1)
	gateway = n.addNode("a-gateway", relayProfile)
	robot = attachLeaf(n, "a-leaf", class, gateway)
	n.runFor(5 * time.Second)
	return n, gateway, robot
}

func newLosslessParityPair(t *testing.T, hasParity bool) (n *network, gateway, robot *node) {
	lossless := robotProfile
	lossless.loss = 0
	return newParityPair(t, lossless, hasParity)
}

// dropDatagrams drops the next datagrams with data from sender whose bits are set in mask, and returns the sizes of all such datagrams.
func (n *network) dropDatagrams(sender *node, mask uint) *[]int {
	var sizes []int
	n.isDropped = func(from, _ *node, data []byte) bool {
		if from != sender || len(data) < 100 {
			return false
		}
		sizes = append(sizes, len(data))
		return mask>>(len(sizes)-1)&1 != 0
	}
	return &sizes
}

func TestClosureNeedsNoRetransmissionAfterAnyTwoLosses(t *testing.T) {
	const pieceCount = parity.ShardCount + parity.RowCount
	for mask := range uint(1 << pieceCount) {
		n, gateway, robot := newLosslessParityPair(t, true)
		n.dropDatagrams(gateway, mask)
		gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
		n.runFor(oneWayLimit)
		checkEqual(t, fmt.Sprintf("delivered at once with the losses %05b", mask), len(robot.messages[Safety]) == 1, bits.OnesCount(mask) <= parity.RowCount)
		n.runFor(time.Second)
		if messages := robot.messages[Safety]; len(messages) != 1 || !bytes.Equal(messages[0], testPayload[:closureBytes]) {
			t.Errorf("losses %05b: got %d messages, expected the closure once", mask, len(messages))
		}
	}
}

func TestParityTakesLessAirtimeThanACopy(t *testing.T) {
	byteCounts := map[bool]int{}
	for hasParity, expectedCount := range map[bool]int{false: 2, true: parity.ShardCount + parity.RowCount} {
		n, gateway, robot := newLosslessParityPair(t, hasParity)
		sizes := n.dropDatagrams(gateway, 0)
		gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
		n.runFor(time.Second)
		checkEqual(t, "datagrams", len(*sizes), expectedCount)
		for _, size := range *sizes {
			byteCounts[hasParity] += size
		}
		if duplicateBytes := robot.endpoint.Counters().DuplicateStreamBytes; duplicateBytes < closureBytes*2/3 {
			t.Errorf("DuplicateStreamBytes is %d, expected it to include the redundancy", duplicateBytes)
		}
	}
	checkAtMost(t, "bytes with parity", byteCounts[true], byteCounts[false]*19/20)
}

func TestUnawaitedDataIsRepeatedOnlyInFrontOfAClosure(t *testing.T) {
	for _, hasParity := range []bool{false, true} {
		n, gateway, robot := newLosslessParityPair(t, hasParity)
		sizes := n.dropDatagrams(gateway, 1)
		gateway.findLink(robot).SendQuietly(Safety, testPayload[1:][:closureBytes])
		gateway.receiveAndFlush()
		n.runFor(5 * time.Millisecond)
		checkEqual(t, "datagrams of unawaited data", len(*sizes), 1)
		gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
		n.runFor(oneWayLimit)
		checkEqual(t, "messages", len(robot.messages[Safety]), 2)
	}
}

func TestParityKeepsMessagesIntactAndInOrder(t *testing.T) {
	lossy := robotProfile
	lossy.loss = 0.1
	n, gateway, robot := newParityPair(t, lossy, true)
	n.duplication = 0.05
	var expected [][]byte
	for range 2000 {
		data := testPayload[n.random.IntN(1000):][:n.random.IntN(2500)]
		expected = append(expected, data)
		if n.random.IntN(4) == 0 {
			gateway.findLink(robot).SendQuietly(Safety, data)
			gateway.receiveAndFlush()
		} else {
			gateway.sendMessage(robot, Safety, data)
		}
		n.runFor(time.Duration(n.random.IntN(2)*n.random.IntN(100)) * time.Millisecond)
	}
	n.waitUntil(time.Minute, "every message", func() bool { return len(robot.messages[Safety]) >= len(expected) })
	if !slices.EqualFunc(robot.messages[Safety], expected, bytes.Equal) {
		t.Error("the messages differ from those that were sent")
	}
}

// The network checks the robot's buffer and rate.
func TestParityKeepsTheLimitsOfASmallBufferUnderBurstLoss(t *testing.T) {
	for _, bufferBytes := range []uint64{credit.MinBufferBytes, 64 << 10} {
		for _, class := range []profile{robotProfile, slowRobotProfile} {
			class.capabilities.BufferBytes = bufferBytes
			n, gateway, robot := newParityPair(t, class, true)
			robot.findLink(gateway).SetPreferred(false)
			robot.receiveAndFlush()
			n.runFor(5 * time.Second)
			n.reordering = 0.01
			var burstEndsAt monotonic.Time
			n.isDropped = func(_, _ *node, _ []byte) bool {
				if n.now >= burstEndsAt && n.random.IntN(100) == 0 {
					burstEndsAt = n.now.Add(time.Duration(1+n.random.IntN(100)) * time.Millisecond)
				}
				return n.now < burstEndsAt
			}
			gateway.startTransfer(robot, Bulk, 1<<30)
			var expected [][]byte
			for index := range 600 {
				robot.findLink(gateway).SetPreferred(index >= 50) // Until then, the gateway has the window of a standby.
				expected = append(expected, testPayload[index:][:maxTripledBytes+n.random.IntN(900)])
				gateway.sendMessage(robot, Safety, expected[index])
				n.runFor(time.Duration(n.random.IntN(2)*n.random.IntN(200)) * time.Millisecond)
			}
			n.waitUntil(time.Minute, "every message", func() bool { return len(robot.messages[Safety]) >= len(expected) })
			if !slices.EqualFunc(robot.messages[Safety], expected, bytes.Equal) {
				t.Errorf("with a buffer of %d bytes, the messages differ from those that were sent", bufferBytes)
			}
		}
	}
}

func TestParityWithoutTheExtensionIsAnError(t *testing.T) {
	n, gateway, robot := newLosslessParityPair(t, false)
	if err := robot.findLink(gateway).restoreSafetyData(n.now, &frame.Packet{Kinds: frame.Parity, GroupLength: 9, Data: make([]byte, 3)}); err == nil {
		t.Error("a leaf without the extension accepted a PARITY frame")
	}
}
