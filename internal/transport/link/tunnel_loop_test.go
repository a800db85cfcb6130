package link

import (
	"testing"
	"time"
)

// A burst of loss at one gateway can make the two others choose each other as forwarders.
func TestBusyLinksLeaveTunnelsThatLeadThroughEachOther(t *testing.T) {
	n, gateways := newGatewayChain(t, 3)
	a, b, c := gateways[0], gateways[1], gateways[2]
	n.connect(a, c)
	n.runFor(time.Second)
	links := []*Link{a.findLink(c), b.findLink(c)}
	for index, forwarder := range []*node{b, a} {
		links[index].path.via, links[index].search.probedAt = []string{forwarder.name}, n.now
		links[index].probeCount = steadyProbeCount
	}
	for range 100 {
		a.sendMessage(c, Control, []byte("heartbeat"))
		b.sendMessage(c, Control, []byte("heartbeat"))
		n.runFor(10 * time.Millisecond)
	}
	for _, link := range links {
		checkAtMost(t, "age of the last acknowledged packet", n.now.Sub(link.flight.ackedSentAt), 200*time.Millisecond)
	}
}
