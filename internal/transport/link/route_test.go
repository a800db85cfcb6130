package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// newNearbyRobots returns robotCount idle robots with a one-way delay of 2 ms on radio.
func newNearbyRobots(t *testing.T, robotCount int, radio *bottleneck) (n *network, gateway *node, robots []*node) {
	n = newNetwork(t, 1)
	gateway = n.addNode("a-gateway", gatewayProfile)
	class := robotProfile
	class.latency, class.jitter = 2*time.Millisecond, 0
	for index := range robotCount {
		robots = append(robots, attachLeaf(n, fmt.Sprint("a", index), class, gateway))
		robots[index].bottlenecks = []*bottleneck{radio}
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	return n, gateway, robots
}

// findStallOnLongerRoute returns an error if a transfer takes 2 s more than twice the link's time after the routes have become 15 ms longer.
func findStallOnLongerRoute(t *testing.T, class Class, robotCount int, preparations ...func(gateway *node)) error {
	const size = 4 << 20
	n, gateway, robots := newNearbyRobots(t, robotCount, &bottleneck{bytesPerSecond: 200 * megabit})
	for _, prepare := range preparations {
		prepare(gateway)
	}
	for _, robot := range robots {
		robot.latency += 15 * time.Millisecond
		gateway.startTransfer(robot, class, size)
	}
	startedAt := n.now
	for _, robot := range robots {
		waitForTransfer(robot, size, 5*time.Minute)
	}
	limit := 2*time.Second + 2*size*time.Second/time.Duration(robotProfile.capabilities.BytesPerSecond)
	if duration := n.now.Sub(startedAt); duration > limit {
		return fmt.Errorf("%d transfers took %v, expected at most %v", robotCount, duration, limit)
	}
	return nil
}

func TestPromotedDataKeepsItsRateOnALongerRoute(t *testing.T) {
	if err := findStallOnLongerRoute(t, Promoted, 1); err != nil {
		t.Error(err)
	}
}

func TestPromotedDataKeepsItsRateOnManyLongerRoutes(t *testing.T) {
	if err := findStallOnLongerRoute(t, Promoted, 8); err != nil {
		t.Error(err)
	}
}

func TestBulkDataKeepsItsRateOnALongerRoute(t *testing.T) {
	if err := findStallOnLongerRoute(t, Bulk, 1); err != nil {
		t.Error(err)
	}
}

func TestBulkDataKeepsItsRateOnALongerRouteBesideClosures(t *testing.T) {
	for _, robotCount := range []int{1, 8} {
		if err := findStallOnLongerRoute(t, Bulk, robotCount, func(gateway *node) { gateway.endpoint.bulk.limitedUntil = monotonic.Never }); err != nil {
			t.Error(err)
		}
	}
}

func TestNormalDataBetweenSitesKeepsItsRateOnLongerRoutes(t *testing.T) {
	const size = 4 << 20
	n, class := newNetwork(t, 1), gatewayProfile
	class.latency = 12 * time.Millisecond
	origin := n.addNode("a-gateway", class)
	var receivers []*node
	for _, site := range "bcdefg" {
		receiver := n.addNode(string(site)+"-gateway", class)
		n.connect(origin, receiver)
		receivers = append(receivers, receiver)
	}
	n.runFor(5 * time.Second)
	origin.latency += 15 * time.Millisecond
	for _, receiver := range receivers {
		origin.startTransfer(receiver, Normal, size)
	}
	startedAt := n.now
	for _, receiver := range receivers {
		waitForTransfer(receiver, size, time.Minute)
	}
	checkAtMost(t, "duration", n.now.Sub(startedAt), 5*time.Second)
}

func TestQueueOfManyPromotedTransfersIsNotALongerRoute(t *testing.T) {
	radio := &bottleneck{bytesPerSecond: 20 * megabit}
	n, gateway, robots := newNearbyRobots(t, 40, radio)
	for _, robot := range robots {
		gateway.startTransfer(robot, Promoted, 1<<30)
	}
	n.runFor(20 * time.Second)
	checkAtMost(t, "the queue delay", radio.idleAt.Sub(n.now), health.SuspicionDelay)
}

func TestTransfersKeepTheirRateAfterAnyIncreaseOfTheRoute(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const size, robotCount = 4 << 20, 6
	for _, jitter := range []time.Duration{0, 5 * time.Millisecond} {
		for _, increase := range []int{2, 4, 6, 8, 11} {
			n, gateway, robots := newNearbyRobots(t, robotCount, &bottleneck{bytesPerSecond: 200 * megabit})
			for _, robot := range robots {
				robot.jitter = jitter
				gateway.startTransfer(robot, Bulk, size)
			}
			startedAt := n.now
			n.runFor(300 * time.Millisecond)
			for _, robot := range robots {
				robot.latency += time.Duration(increase) * time.Millisecond
			}
			for _, robot := range robots {
				waitForTransfer(robot, size, 5*time.Minute)
			}
			checkAtMost(t, fmt.Sprintf("the duration with %d ms more and a jitter of %v", increase, jitter), n.now.Sub(startedAt), 8700*time.Millisecond)
		}
	}
}

// The wall clocks of this network stand still, so each relay probes at times of its own.
func TestQueueOfRelaysThatProbeAtDifferentTimesStaysBounded(t *testing.T) {
	n, radio := newNetwork(t, 1), &bottleneck{bytesPerSecond: 20 * megabit}
	for relayIndex := range 3 {
		gateway := n.addNode(fmt.Sprint("a-gateway", relayIndex), gatewayProfile)
		for index := range 4 {
			robot := attachLeaf(n, fmt.Sprint("a", relayIndex, "-", index), robotProfile, gateway)
			robot.bottlenecks = []*bottleneck{radio}
			gateway.startTransfer(robot, Bulk, 1<<30)
		}
		n.runFor(330 * time.Millisecond)
	}
	n.runFor(30 * time.Second)
	const sampleCount = 500
	var delaySum time.Duration
	for range sampleCount {
		n.runFor(10 * time.Millisecond)
		delaySum += max(radio.idleAt.Sub(n.now), 0)
	}
	checkAtMost(t, "the mean queue delay", delaySum/sampleCount, health.SuspicionDelay)
}
