package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// With 100 patches, one datagram in flight on each link already overloads the radio.
func TestBacklogTakesACongestedRadioFromPatches(t *testing.T) {
	const patchCount = 100
	n := newNetwork(t, 1)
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
	n.runFor(2500 * time.Millisecond)
	checkEqual(t, "responsiveness of the link", returned.IsResponsive(), true)
	checkEqual(t, "unsent bytes of the backlog", returned.QueuedBytes(Bulk), 0)
}
