package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestIdleLinkLastsWithFewPackets(t *testing.T) {
	for _, class := range []profile{robotProfile, slowRobotProfile} {
		n, gateway, robot := newAttachedPair(t, 1, class)
		n.runFor(time.Hour)
		checkEqual(t, "closed links", gateway.downCount+robot.downCount, 0)
		checkAtMost(t, "silences", gateway.silenceCount+robot.silenceCount, 2)
		checkAtMost(t, "datagrams per second", float64(gateway.endpoint.Counters().SentDatagrams+robot.endpoint.Counters().SentDatagrams)/3600, 4)
	}
}

func TestShortOutageKeepsTheLink(t *testing.T) {
	for seed := range uint64(60) {
		n, gateway, robot := newAttachedPair(t, seed, robotProfile)
		if seed%2 == 0 {
			gateway.startTransfer(robot, Bulk, 1<<30)
		}
		n.runFor(time.Duration(seed) * 10 * time.Millisecond)
		n.isDropped = func(from, _ *node, _ []byte) bool { return from != []*node{nil, gateway, robot}[seed%3] }
		n.runFor(400 * time.Millisecond)
		n.isDropped = nil
		checkDelivery(gateway, robot)
		n.runFor(credit.Lease)
		checkEqual(t, fmt.Sprint("closed links with seed ", seed), gateway.downCount+robot.downCount, 0)
	}
}

func TestPausedPeerBecomesUnresponsiveAndRecovers(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	link := robot.findLink(gateway)
	link.SetKeepalive(100 * time.Millisecond)
	robot.receiveAndFlush()
	n.runFor(time.Second)
	gateway.isPaused = true
	checkAtMost(t, "detection", n.waitUntil(time.Second, "silence", func() bool { return !link.IsResponsive() }), 420*time.Millisecond)
	n.runFor(300 * time.Millisecond)
	gateway.resume()
	n.waitUntil(50*time.Millisecond, "recovery", link.IsResponsive)
	checkEqual(t, "silences of the robot", robot.silenceCount, 1)
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	n.isDropped = func(*node, *node, []byte) bool { return true }
	robot.sendMessage(gateway, Control, []byte("lost"))
	robot.isPaused = true
	n.runFor(600 * time.Millisecond)
	n.isDropped = nil
	robot.resume()
	n.runFor(time.Second)
	checkEqual(t, "silences", robot.silenceCount, 0)
	checkEqual(t, "messages", len(gateway.messages[Control]), 1)
}

func TestLongPauseStaysWithinTheBufferAndReconnectsAtOnce(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.startTransfer(robot, Bulk, 1<<30)
	n.runFor(time.Second)
	robot.isPaused = true
	for range 100 {
		if gateway.findLink(robot) != nil {
			gateway.sendMessage(robot, Safety, testPayload[:closureBytes])
		}
		n.runFor(100 * time.Millisecond)
	}
	checkEqual(t, "closed links of the gateway", gateway.downCount, 1)
	robot.resume()
	n.waitUntil(50*time.Millisecond, "a new link", func() bool { return gateway.findLink(robot) != nil })
	robot.findLink(gateway).SetPreferred(true)
	robot.hasByte, robot.distinctChunkBytes = nil, 0
	robot.receiveAndFlush()
	gateway.startTransfer(robot, Bulk, 1<<20)
	waitForTransfer(robot, 1<<20, 1300*time.Millisecond)
}

func TestRestartedPeerReplacesItsLink(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	robot.restart()
	robot.dial(gateway)
	n.waitUntil(100*time.Millisecond, "a new link", func() bool { return gateway.upCount == 2 })
	gateway.restart()
	n.waitUntil(credit.Lease+100*time.Millisecond, "a new link", func() bool { return gateway.upCount == 1 })
	checkDelivery(gateway, robot)
}

func TestFullWindowNeedsARecentAcknowledgement(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	robot.isPaused = true
	n.runFor(credit.FullWindowLease)
	gateway.startTransfer(robot, Normal, 1<<20)
	n.runFor(100 * time.Millisecond)
	const renewalWindow = 7168
	checkAtMost(t, "bytes in flight", int(gateway.findLink(robot).flight.bytes), renewalWindow-closureBytes)
	robot.resume()
	waitForTransfer(robot, 1<<20, 2*time.Second)
}

func TestRoundTripBeyondTheFullWindowLeaseStillCarriesLargeDatagrams(t *testing.T) {
	class := scannerProfile
	class.latency, class.loss = credit.FullWindowLease*3/5, 0
	class.capabilities.BufferBytes, class.capabilities.DatagramBytes = 64<<10, 8972
	_, gateway, leaf := newAttachedPair(t, 1, class)
	gateway.startTransfer(leaf, Normal, 100_000)
	waitForTransfer(leaf, 100_000, 20*time.Second)
}

func TestLeafReplacesBothRelaysAtOnce(t *testing.T) {
	n, primary, robot := newAttachedPair(t, 1, robotProfile)
	standby := n.addNode("a-standby", gatewayProfile)
	n.connect(robot, standby)
	n.runFor(time.Second)
	for _, failed := range []*node{primary, standby} {
		failed.isPaused = true
		robot.endpoint.Disconnect(n.now, failed.name)
	}
	start := n.now
	for _, name := range []string{"a-third", "a-fourth"} {
		replacement := n.addNode(name, gatewayProfile)
		n.connect(robot, replacement)
		checkDelivery(robot, replacement)
	}
	checkAtMost(t, "duration", n.now.Sub(start), 300*time.Millisecond)
}

func TestRelayWithASmallBufferServesManyLeaves(t *testing.T) {
	n := newNetwork(t, 1)
	class := gatewayProfile
	class.capabilities.BufferBytes = 200 << 10
	gateway := n.addNode("a-gateway", class)
	var robots []*node
	for index := range 300 {
		robots = append(robots, n.addNode(fmt.Sprint("a", index), robotProfile))
		robots[index].dial(gateway)
	}
	n.waitUntil(time.Second, "every link", func() bool { return gateway.upCount == len(robots) })
	for _, robot := range robots {
		robot.sendMessage(gateway, Control, testPayload[:5000])
		gateway.sendMessage(robot, Normal, testPayload[:5000])
	}
	n.waitUntil(5*time.Second, "every message", func() bool { return len(gateway.messages[Control]) == len(robots) })
	n.runFor(5 * time.Second)
	checkEqual(t, "closed links", gateway.downCount, 0)
}

// TestLimitsHoldUnderFaults relies on the network's monitor while every sender has unlimited data.
func TestLimitsHoldUnderFaults(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for seed := range uint64(64) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := newNetwork(t, seed)
			n.duplication, n.reordering = 0.01, []float64{0, 0.02, 0.1, 0.5}[seed/16]
			receiverClass := []profile{robotProfile, slowRobotProfile, robotProfile, scannerProfile}[seed%4]
			receiverClass.capabilities.BytesPerSecond = min(receiverClass.capabilities.BytesPerSecond, 10*megabit)
			receiver := n.addNode("a-receiver", receiverClass)
			senders := []*node{n.addNode("a1", gatewayProfile), n.addNode("a2", gatewayProfile), n.addNode("a3", gatewayProfile)}
			for range 120 {
				injectFault(receiver, senders)
				for _, sender := range senders {
					if link := sender.findLink(receiver); link != nil && !sender.isPaused {
						sender.sendMessage(receiver, Safety, testPayload[:closureBytes])
						sender.sources[sourceKey{link, Normal}] = &source{size: 1 << 30}
						link.Wake(Normal)
						sender.receiveAndFlush()
					}
				}
				n.runFor(time.Duration(n.random.IntN(500)) * time.Millisecond)
			}
			n.isDropped, n.reordering = nil, 0
			for _, member := range append(senders, receiver) {
				clear(member.sources)
				member.resume()
			}
			n.runFor(2 * credit.ReclaimDelay)
			for _, sender := range senders {
				n.connect(receiver, sender)
			}
		})
	}
}

func injectFault(receiver *node, senders []*node) {
	n := receiver.network
	sender := senders[n.random.IntN(len(senders))]
	faulty := []*node{receiver, sender}[n.random.IntN(2)]
	duration := time.Duration(n.random.IntN(1<<n.random.IntN(13))) * time.Millisecond
	switch action := n.random.IntN(16); {
	case action < 2:
		faulty.isPaused = true
		n.scheduleEvent(n.now.Add(duration), faulty.resume)
	case action == 2:
		faulty.restart()
	case action == 3:
		n.isDropped = func(from, _ *node, _ []byte) bool { return from == faulty }
		n.scheduleEvent(n.now.Add(duration), func() { n.isDropped = nil })
	case receiver.isPaused:
	case action == 4:
		receiver.endpoint.Disconnect(n.now, sender.name)
	case action < 10:
		receiver.dial(sender)
	default:
		for _, other := range senders {
			if link := receiver.findLink(other); link != nil {
				link.SetPreferred(other == sender)
			}
		}
	}
	receiver.receiveAndFlush()
}
