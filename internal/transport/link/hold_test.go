package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const beaconInterval = 102400 * time.Microsecond

// measureTransfers returns the time in which robotCount robots get a patch after change has been applied to each.
func measureTransfers(t *testing.T, robotCount int, hasClosures bool, change func(*node)) time.Duration {
	const size = 4 << 20
	n, gateway, robots := newNearbyRobots(t, robotCount, &bottleneck{bytesPerSecond: 1000 * megabit})
	if hasClosures {
		gateway.endpoint.bulk.limitedUntil = monotonic.Never
	}
	for _, robot := range robots {
		change(robot)
		gateway.startTransfer(robot, Bulk, size)
	}
	startedAt := n.now
	for _, robot := range robots {
		waitForTransfer(robot, size, 30*time.Minute)
	}
	return n.now.Sub(startedAt)
}

func TestPatchKeepsItsRateUnderPowerSave(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, interval := range []time.Duration{beaconInterval / 3, beaconInterval, 3 * beaconInterval} {
		for _, robotCount := range []int{1, 8} {
			for _, hasClosures := range []bool{false, true} {
				description := fmt.Sprintf("%d patches with a beacon every %v, closures %t", robotCount, interval, hasClosures)
				duration := measureTransfers(t, robotCount, hasClosures, func(robot *node) { robot.beaconInterval = interval })
				// The grant needs about 110 intervals for the patch, its pacing needs 6 s, and a window of one datagram needs 3,500 intervals.
				limit := 500*interval + 6*time.Second
				checkAtMost(t, "the duration of "+description, duration, limit)
			}
		}
	}
}

func TestNormalDataKeepsItsRateUnderPowerSaveBesideClosures(t *testing.T) {
	const size = 1 << 20
	n, gateway, robots := newNearbyRobots(t, 1, &bottleneck{bytesPerSecond: 1000 * megabit})
	gateway.endpoint.bulk.limitedUntil, robots[0].beaconInterval = monotonic.Never, beaconInterval
	gateway.startTransfer(robots[0], Normal, size)
	startedAt := n.now
	waitForTransfer(robots[0], size, 30*time.Minute)
	// A window of one datagram needs about 900 intervals.
	checkAtMost(t, "the duration", n.now.Sub(startedAt), 130*beaconInterval)
}

func TestQueueEndsAfterPowerSaveEnds(t *testing.T) {
	radio := &bottleneck{bytesPerSecond: 2 * megabit}
	n, gateway, robots := newNearbyRobots(t, 1, radio)
	robots[0].beaconInterval = beaconInterval
	gateway.startTransfer(robots[0], Bulk, 1<<30)
	n.runFor(5 * time.Second)
	robots[0].beaconInterval = 0
	n.runFor(18 * time.Second)
	checkAtMost(t, "the queue delay", radio.idleAt.Sub(n.now), health.SuspicionDelay)
}

func TestSlowLinkIsNotTakenForPowerSave(t *testing.T) {
	n, gateway, robots := newNearbyRobots(t, 1, &bottleneck{bytesPerSecond: megabit / 8})
	gateway.startTransfer(robots[0], Bulk, 1<<30)
	sender := gateway.findLink(robots[0])
	var maxBase time.Duration
	for range 3000 {
		n.runFor(10 * time.Millisecond)
		maxBase = max(maxBase, sender.delayWindow.GetBase(&sender.rtt))
	}
	checkAtMost(t, "the highest base", maxBase, 30*time.Millisecond)
}
