package link

import (
	"fmt"
	"testing"
	"time"
)

// The network checks the limits, and counts a late datagram against the buffer until it has been read.
func TestLimitsHoldWhenPacketsAreLateByTheirLifetime(t *testing.T) {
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
