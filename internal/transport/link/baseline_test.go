package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// newFullRadio returns 10 robots on radio, whose patches from gateway fill it.
func newFullRadio(t *testing.T) (n *network, gateway *node, radio *bottleneck, robots []*node) {
	n = newNetwork(t, 1)
	gateway, radio = n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 20 * megabit}
	for index := range 10 {
		robots = append(robots, attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway))
		robots[index].bottlenecks = []*bottleneck{radio}
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	for _, robot := range robots {
		gateway.startTransfer(robot, Bulk, 1<<30)
	}
	n.runFor(2 * time.Second)
	return n, gateway, radio, robots
}

func TestLinksThatOpenOnAFullRadioFindTheirBase(t *testing.T) {
	n, gateway, radio, robots := newFullRadio(t)
	restarted := n.addNode("a-restarted", gatewayProfile)
	var latecomers []*node
	for index := range 10 {
		latecomer := attachLeaf(n, fmt.Sprint("b", index), robotProfile, restarted)
		latecomer.bottlenecks, latecomers = []*bottleneck{radio}, append(latecomers, latecomer)
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	for _, latecomer := range latecomers {
		restarted.startTransfer(latecomer, Bulk, 1<<30)
	}
	n.runFor(8 * time.Second)
	for _, latecomer := range latecomers {
		checkAtMost(t, "the base", restarted.findLink(latecomer).rtt.Base(), gateway.findLink(robots[0]).rtt.Base()+5*time.Millisecond)
	}
}

func TestNewLinkKeepsTheInheritedBaseOnAFullRadio(t *testing.T) {
	n, gateway, _, robots := newFullRadio(t)
	robot := robots[0]
	base := gateway.findLink(robot).rtt.Base()
	robot.isPaused = true
	n.runFor(2 * credit.ReclaimDelay)
	robot.resume()
	n.runFor(6 * time.Second)
	checkAtMost(t, "the base of the new link", gateway.findLink(robot).rtt.Base(), base)
}
