package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestOnlyGatewayOfASiteForwardsPayloadsWithAFullDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 3}", defaultSite}})
	f.injectFault(scenario.ActionDiskFull, "s00-gateway-0000")
	for range 10 {
		f.requireConfirmedWithin(isolationLimit/2, protocol.Publish{Sender: "s01/orders"})
		f.Run(200 * time.Millisecond)
	}
}

// One of the gateways is the WAN subscriber. At 1 Mbit/s it still answers polls in time, and so keeps that role.
func TestPullsLeaveAThrottledSource(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	gateways := f.listNodes("s00-gateway")
	for _, throttled := range gateways {
		undo := f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 125_000}, throttled)
		id := f.publishMessage(protocol.Publish{Sender: "s01/maps", To: "site=s00,class=gateway", Priority: message.Bulk, Size: 1 << 20})
		f.waitUntilDelivered(isolationLimit, id, excludeNames(gateways, throttled)...)
		undo()
		f.waitUntilComplete(settleTimeout, id)
		f.Run(settleTimeout)
	}
}

func TestNoGatewaySendsMoreThanTwoCopiesOfALargePayload(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 3}"}})
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{To: "class=gateway", Priority: message.Bulk, Size: size})
	for _, gateway := range f.listNodes("s00-gateway") {
		if sentBytes := f.GetCounters(gateway).Link.SentBytes; sentBytes > size*5/2 {
			t.Errorf("%s sent %d bytes for a payload of %d", gateway, sentBytes, size)
		}
	}
}
