package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// The network checks the limits, and counts a late datagram against the buffer until it has been read.
func TestLimitsHoldWhenPacketsAreLateByTheirLifetime(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n, gateway, receiver := newAttachedPair(t, seed, []profile{robotProfile, slowRobotProfile, scannerProfile}[seed%3])
			for range 20 {
				n.reordering = []float64{0, 0.02, 0.1, 0.5}[n.random.IntN(4)]
				if link := gateway.findLink(receiver); link != nil {
					gateway.startTransfer(receiver, Normal, 1<<30)
				}
				if link := receiver.findLink(gateway); link != nil {
					link.SetPreferred(true)
				}
				n.runFor(time.Duration(n.random.IntN(1500)) * time.Millisecond)
				if n.random.IntN(4) == 0 {
					// Late datagrams reach the socket, where they outlast their lifetime.
					receiver.isPaused = true
					n.runFor(1500 * time.Millisecond)
					receiver.resume()
				}
			}
		})
	}
}

func TestWindowOfAClosedLinkCoversThePacketsThatItsCloseOvertook(t *testing.T) {
	for seed := range uint64(8) {
		n, gateway, robot := newAttachedPair(t, seed, robotProfile)
		gateway.startTransfer(robot, Normal, 1<<30)
		n.runFor(time.Second)
		n.isLate = func(from *node) bool { return from == gateway }
		n.runFor(50 * time.Millisecond)
		n.isLate = nil
		gateway.findLink(robot).Close(n.now, "test")
		gateway.receiveAndFlush()
		n.runFor(20 * time.Millisecond)
		link, _ := n.connect(robot, gateway)
		link.SetPreferred(true)
		gateway.startTransfer(robot, Normal, 1<<30)
		n.runFor(2 * time.Second)
	}
}

func TestLostPacketDoesNotBlockTheReceiptsInAMinimumWindow(t *testing.T) {
	n, small := newNetwork(t, 1), gatewayProfile
	small.capabilities.BufferBytes = credit.MinBufferBytes
	gateway := n.addNode("a-gateway", small)
	lossless := robotProfile
	lossless.loss = 0
	// A starting relay with so many links has no surplus for a blocked one.
	var robot *node
	for index := range 28 {
		robot = attachLeaf(n, fmt.Sprint("a-leaf", index), lossless, gateway)
	}
	n.runFor(200 * time.Millisecond)
	isFirst := true
	n.isDropped = func(from, _ *node, _ []byte) bool {
		isDropped := from == robot && isFirst
		isFirst = isFirst && !isDropped
		return isDropped
	}
	robot.sendMessage(gateway, Control, testPayload[:100])
	n.runFor(100 * time.Millisecond)
	robot.sendMessage(gateway, Control, testPayload[:200])
	checkAtMost(t, "delay", n.waitUntil(2*time.Second, "both messages", func() bool { return len(gateway.messages[Control]) == 2 }), 200*time.Millisecond)
}
