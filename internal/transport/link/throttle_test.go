package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// A queue of 5 Mbit/s is either on the gateway's own link or on the radio, and four robots fetch patches through it.
func TestOnlyAThrottledGatewayShedsItsPatches(t *testing.T) {
	for _, isGatewayThrottled := range []bool{true, false} {
		n := newNetwork(t, 1)
		gateway, queue := n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 5 * megabit}
		for index := range 2 {
			neighbor := n.addNode(fmt.Sprint("a-neighbor", index), gatewayProfile)
			n.connect(gateway, neighbor)
			if isGatewayThrottled {
				neighbor.pathBottlenecks = map[*node]*bottleneck{gateway: queue}
			}
		}
		var robots []*node
		for index := range 4 {
			robots = append(robots, attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway))
			robots[index].pathBottlenecks = map[*node]*bottleneck{gateway: queue}
		}
		n.runFor(credit.ReclaimDelay + time.Second)
		var links []*Link
		for _, robot := range robots {
			gateway.startTransfer(robot, Bulk, 1<<30)
			links = append(links, gateway.findLink(robot))
		}
		n.runFor(1200 * time.Millisecond)
		if !isGatewayThrottled {
			n.runFor(10 * time.Second)
		}
		for _, link := range links {
			checkEqual(t, fmt.Sprintf("with isGatewayThrottled %t, the link is closed", isGatewayThrottled), link.state != stateEstablished, isGatewayThrottled)
		}
	}
}

// Firmware that does not resume would otherwise restart its patch after each closed link, and never finish it.
func TestThrottledGatewayKeepsThePatchOfALeafThatHasJustConnected(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, queue := n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 3 * megabit}
	for index := range 2 {
		neighbor := n.addNode(fmt.Sprint("a-neighbor", index), gatewayProfile)
		n.connect(gateway, neighbor)
		neighbor.pathBottlenecks = map[*node]*bottleneck{gateway: queue}
	}
	earlier := attachLeaf(n, "a0", robotProfile, gateway)
	n.runFor(credit.ReclaimDelay + time.Second)
	later := attachLeaf(n, "a1", robotProfile, gateway)
	earlierLink, laterLink := gateway.findLink(earlier), gateway.findLink(later)
	for _, robot := range []*node{earlier, later} {
		robot.pathBottlenecks = map[*node]*bottleneck{gateway: queue}
		gateway.startTransfer(robot, Bulk, 1<<30)
	}
	n.runFor(15 * time.Second)
	checkEqual(t, "the earlier link is established", earlierLink.state == stateEstablished, false)
	checkEqual(t, "the later link is established", laterLink.state == stateEstablished, true)
}

// The only other gateway answers late, and the patches are slow because their source is.
func TestQueueOfTheOnlyOtherGatewayShedsNoPatch(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, neighbor := n.addNode("a-gateway", gatewayProfile), n.addNode("a-neighbor", gatewayProfile)
	n.connect(gateway, neighbor)
	robot := attachLeaf(n, "a0", robotProfile, gateway)
	n.runFor(credit.ReclaimDelay + time.Second)
	link := gateway.findLink(robot)
	neighbor.latency += 20 * time.Millisecond
	for range 50 {
		gateway.startTransfer(robot, Bulk, 2*unpacedPayloadBytes)
		n.runFor(100 * time.Millisecond)
		if link.state != stateEstablished {
			t.Fatal("the gateway has closed the link of its robot")
		}
	}
}
