package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// measureBacklogTime returns how long a backlog takes beside 100 patches. With those, one datagram in flight on each link already overloads the radio.
func measureBacklogTime(t *testing.T, seed uint64) time.Duration {
	const patchCount = 100
	n := newNetwork(t, seed)
	gateway, radio := n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 30 * megabit}
	var robots []*node
	for index := range patchCount + 1 {
		robots = append(robots, attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway))
		robots[index].bottlenecks = []*bottleneck{radio}
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	for _, robot := range robots[1:] {
		gateway.startTransfer(robot, Bulk, 1<<30)
	}
	n.runFor(2 * time.Second)
	returned := gateway.findLink(robots[0])
	for range 100 {
		returned.Send(Bulk, make([]byte, 8<<10)) // 22 s at an equal share of the radio.
	}
	duration := n.waitUntil(3500*time.Millisecond, "the backlog is sent", func() bool { return returned.QueuedBytes(Bulk) == 0 })
	checkEqual(t, "responsiveness of the link", returned.IsResponsive(), true)
	return duration
}

// One run's time depends on which datagrams the radio drops, so the limit applies to the mean.
func TestBacklogTakesACongestedRadioFromPatches(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const seedCount, maxMeanDuration = 16, 2500 * time.Millisecond
	var sum time.Duration
	for seed := range uint64(seedCount) {
		sum += measureBacklogTime(t, 1+seed)
	}
	if mean := sum / seedCount; mean > maxMeanDuration {
		t.Errorf("the mean time of the backlog is %v, expected at most %v", mean, maxMeanDuration)
	}
}

// The relay runs only once in each turn, as one does that has other work.
func TestLateRelayStillUsesMostOfTheRateForABacklog(t *testing.T) {
	const turn, messageCount, messageBytes = 12 * time.Millisecond, 3000, 1100
	lossless := robotProfile
	lossless.loss, lossless.latency, lossless.jitter = 0, 3*time.Millisecond, 0
	n, gateway, robot := newAttachedPair(t, 1, lossless)
	sender, startedAt := gateway.findLink(robot), n.now
	for sentCount := 0; sentCount < messageCount || sender.QueuedBytes(Normal) > 0; n.runFor(turn) {
		for ; sentCount < messageCount && sender.QueuedBytes(Normal) < 64<<10; sentCount++ {
			sender.Send(Normal, make([]byte, messageBytes))
		}
		gateway.resume()
		gateway.isPaused = true
	}
	fullRateTime := messageCount * messageBytes * time.Second / time.Duration(lossless.capabilities.BytesPerSecond)
	checkAtMost(t, "duration", n.now.Sub(startedAt), fullRateTime*3/2)
}
