package link

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// runOutage drops every datagram to receiver for duration.
func (n *network) runOutage(receiver *node, duration time.Duration) {
	n.isDropped = func(_, to *node, _ []byte) bool { return to == receiver }
	n.runFor(duration)
	n.isDropped = nil
}

func TestTransferResumesAtOnceAfterAnOutage(t *testing.T) {
	leafScanner := scannerProfile
	leafScanner.role, leafScanner.capabilities.BufferBytes = identity.Leaf, 256<<10
	for _, class := range []profile{leafScanner, scannerProfile} {
		t.Run(fmt.Sprint(class.role), func(t *testing.T) {
			n, gateway, scanner := newAttachedPair(t, 1, class)
			gateway.startTransfer(scanner, Normal, 1<<30)
			n.runFor(time.Second)
			for range 2 {
				n.runOutage(scanner, 200*time.Millisecond)
				expectedBytes := scanner.distinctChunkBytes + 64<<10
				delay := n.waitUntil(2*time.Second, "more data", func() bool { return scanner.distinctChunkBytes >= expectedBytes })
				checkAtMost(t, "time for the next 64 KiB", delay, 300*time.Millisecond)
			}
		})
	}
}

func TestLostCreditDoesNotCutSafetyDataIntoFragments(t *testing.T) {
	const messageCount = 100
	lossless := slowRobotProfile
	lossless.loss = 0
	n, gateway, robot := newAttachedPair(t, 1, lossless)
	link := gateway.findLink(robot)
	// This loss exceeds the reorder allowance, but it is the rate that limits the link.
	link.flight.overtaken.addPacket(math.MaxUint32, &sentPacket{sentAt: n.now, cost: 14 << 10})
	firstCount := gateway.endpoint.Counters().SentDatagrams
	for range messageCount {
		gateway.sendMessage(robot, Safety, testPayload[:1024])
	}
	n.waitUntil(2*time.Second, "every message", func() bool { return len(robot.messages[Safety]) == messageCount })
	checkAtMost(t, "datagrams", gateway.endpoint.Counters().SentDatagrams-firstCount, 2*messageCount)
}

func TestBusyLinkMovesToATunnel(t *testing.T) {
	forEachCut(t, func(t *testing.T, a, _, c *node, cut func()) {
		n := a.network
		n.connect(a, c)
		n.runFor(time.Second)
		cut()
		for range 70 {
			a.sendMessage(c, Control, []byte("heartbeat"))
			c.sendMessage(a, Control, []byte("heartbeat"))
			n.runFor(10 * time.Millisecond)
		}
		checkEqual(t, "messages have arrived in both directions", min(len(a.messages[Control]), len(c.messages[Control])) > 0, true)
	})
}

func TestPauseOfAGatewayMovesNoDataToATunnel(t *testing.T) {
	n, gateways := newGatewayChain(t, 3)
	a, c := gateways[0], gateways[2]
	link, _ := n.connect(a, c)
	a.startTransfer(c, Bulk, 1<<30)
	n.runFor(time.Second)
	forwardedCount := gateways[1].endpoint.Counters().ForwardedDatagrams
	c.isPaused = true
	n.runFor(600 * time.Millisecond)
	c.resume()
	n.runFor(200 * time.Millisecond)
	checkEqual(t, "a side uses a tunnel", link.path.isTunnel() || c.findLink(a).path.isTunnel(), false)
	checkAtMost(t, "forwarded datagrams", gateways[1].endpoint.Counters().ForwardedDatagrams-forwardedCount, 10)
}

func TestRevocationAfterOutagesLeavesRoomForAProbe(t *testing.T) {
	for seed := range uint64(10) {
		n, gateway, robot := newAttachedPair(t, seed, robotProfile)
		gateway.startTransfer(robot, Safety, 1<<30)
		n.runFor(2 * time.Second)
		n.runOutage(robot, 100*time.Millisecond)
		robot.findLink(gateway).SetPreferred(false)
		robot.receiveAndFlush()
		n.runFor(3 * time.Second)
		checkEqual(t, "closed links", robot.downCount, 0)
	}
}

func TestSafetyBacklogIsNotCopiedOnASlowLink(t *testing.T) {
	const closureCount = 60
	class := slowRobotProfile
	class.latency, class.loss, class.jitter = 10*time.Millisecond, 0, 0
	n, gateway, robot := newAttachedPair(t, 1, class)
	// Each closure is written only when the link asks for it, as a relay does.
	link := gateway.findLink(robot)
	for sentCount := 0; len(robot.messages[Safety]) < closureCount; n.runFor(time.Millisecond) {
		if sentCount < closureCount && link.QueuedBytes(Safety) <= closureBytes {
			gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
			sentCount++
		}
	}
	checkAtMost(t, "duplicate bytes", robot.endpoint.Counters().DuplicateStreamBytes, closureCount/4*closureBytes)
}
