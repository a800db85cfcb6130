package systemtest

import (
	"strconv"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRosterChangesDoNotKeepAThrottledWANSubscriber(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}", defaultSite}})
	gateways, leader := f.listNodes("s00-gateway"), f.findLeader("s01")
	changeCount := 0
	runLoad := func(duration time.Duration) {
		for deadline := f.Now() + duration; f.Now() < deadline; changeCount++ {
			f.mustCall("s01", protocol.Request{Operation: &protocol.SetLabels{Name: "s01-robot-0000", Set: map[string]string{"shift": strconv.Itoa(changeCount)}}})
			for range 20 {
				f.startPublish(leader, protocol.Publish{Sender: "s01/orders", To: "site=s00", Priority: message.Normal})
				f.Run(5 * time.Millisecond)
			}
		}
	}
	for _, throttled := range gateways {
		f.Run(2 * settleTimeout)
		undo := f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 64_000}, throttled)
		runLoad(5 * time.Second)
		id := f.publishMessage(protocol.Publish{Sender: "s01/doors", To: "site=s00"})
		runLoad(isolationLimit)
		for _, healthy := range excludeNames(gateways, throttled) {
			f.requirePeerState(id, healthy, protocol.PeerDelivered, protocol.ReasonNone)
		}
		undo()
	}
}
