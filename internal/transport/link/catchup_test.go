package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestPromotedDataTakesACongestedRadioFromBulkData(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, radio := n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 40 * megabit}
	var robots []*node
	for index := range 20 {
		robots = append(robots, attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway))
		robots[index].bottlenecks = []*bottleneck{radio}
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	for _, robot := range robots[1:] {
		gateway.startTransfer(robot, Bulk, 1<<30)
	}
	n.runFor(time.Second)
	const size = 1 << 20 // 4.4 s at an equal share of the radio.
	gateway.startTransfer(robots[0], Promoted, size)
	checkAtMost(t, "duration", waitForTransfer(robots[0], size, time.Minute), 2*time.Second)
}

func TestNewLinkInheritsTheBaseRoundTripForAShortTime(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	base := gateway.findLink(robot).rtt.Base()
	robot.isPaused = true
	n.runFor(2 * credit.ReclaimDelay)
	robot.latency += 20 * time.Millisecond
	robot.resume()
	n.runFor(2 * time.Second)
	checkEqual(t, "the base of the new link", gateway.findLink(robot).rtt.Base(), base)
	n.runFor(4 * time.Second)
	if actual := gateway.findLink(robot).rtt.Base(); actual < base+20*time.Millisecond {
		t.Errorf("the base is %v, expected at least 20 ms above the inherited %v", actual, base)
	}
}
