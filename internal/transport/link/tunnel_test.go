package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// newGatewayChain returns gateways of different sites, each linked to the next.
func newGatewayChain(t *testing.T, count int) (*network, []*node) {
	n := newNetwork(t, 1)
	class := gatewayProfile
	class.latency, class.loss = 10*time.Millisecond, 0.001
	var gateways []*node
	for index := range count {
		gateways = append(gateways, n.addNode(string(rune('a'+index)), class))
		if index > 0 {
			n.connect(gateways[index-1], gateways[index])
		}
	}
	return n, gateways
}

// forEachCut runs test with each combination of blocked directions between a and c, which b can both reach.
func forEachCut(t *testing.T, test func(t *testing.T, a, b, c *node, cut func())) {
	for _, directions := range [][]string{{"ac"}, {"ca"}, {"ac", "ca"}} {
		t.Run(fmt.Sprint(directions), func(t *testing.T) {
			n, gateways := newGatewayChain(t, 3)
			test(t, gateways[0], gateways[1], gateways[2], func() {
				n.isDropped = func(from, to *node, _ []byte) bool { return slices.Contains(directions, from.name+to.name) }
			})
		})
	}
}

func checkReturnToDirectPath(t *testing.T, a, forwarder, c *node) {
	t.Helper()
	n := a.network
	n.isDropped = nil
	n.runFor(3 * time.Second)
	forwardedCount := forwarder.endpoint.Counters().ForwardedDatagrams
	checkDelivery(a, c)
	n.runFor(5 * time.Second)
	checkEqual(t, "forwarded datagrams", forwarder.endpoint.Counters().ForwardedDatagrams, forwardedCount)
}

func TestDialUsesATunnel(t *testing.T) {
	forEachCut(t, func(t *testing.T, a, b, c *node, cut func()) {
		n := a.network
		b.endpoint.Disconnect(n.now, c.name) // The forwarder has to dial the target.
		b.receiveAndFlush()
		cut()
		start := n.now
		link, _ := n.connect(a, c)
		checkAtMost(t, "duration", n.now.Sub(start), 700*time.Millisecond)
		a.startTransfer(c, Bulk, 4<<20)
		waitForTransfer(c, 4<<20, 5*time.Second)
		n.runFor(20 * time.Second)
		checkDelivery(a, c)
		checkReturnToDirectPath(t, a, b, c)
		checkEqual(t, "the link is responsive", link.IsResponsive(), true)
		checkEqual(t, "the forwarder keeps its link to the target", b.findLink(c) != nil, false)
	})
}

func TestEstablishedLinkMovesToATunnel(t *testing.T) {
	forEachCut(t, func(t *testing.T, a, b, c *node, cut func()) {
		n := a.network
		link, _ := n.connect(a, c)
		n.runFor(time.Second)
		cut()
		checkDelivery(a, c)
		n.runFor(20 * time.Second)
		checkDelivery(a, c)
		checkReturnToDirectPath(t, a, b, c)
		checkEqual(t, "the link is responsive", link.IsResponsive(), true)
	})
}

func TestTunnelSpansSeveralForwarders(t *testing.T) {
	n, gateways := newGatewayChain(t, 4)
	n.isDropped = func(from, to *node, _ []byte) bool {
		distance := int(from.name[0]) - int(to.name[0])
		return distance*distance > 1
	}
	gateways[1].dial(gateways[3])
	n.connect(gateways[0], gateways[3])
	n.runFor(10 * time.Second)
	checkDelivery(gateways[0], gateways[3])
	checkEqual(t, "closed links", gateways[0].downCount, 0)
}

func TestDeadTargetCostsFewDatagrams(t *testing.T) {
	n, gateways := newGatewayChain(t, 3)
	dead := n.addNode("z", gatewayProfile)
	dead.isPaused = true
	gateways[1].dial(dead)
	n.runFor(time.Minute)
	checkAtMost(t, "datagrams per second", float64(len(dead.socket))/60, 4)
	gateways[1].endpoint.Disconnect(n.now, dead.name)
	n.runFor(2 * credit.Lease)
	for _, gateway := range gateways {
		checkEqual(t, "state for the target remains", gateway.endpoint.peers[dead.name] != nil, false)
	}
}
