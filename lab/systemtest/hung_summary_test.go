package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestRelayWithAHungDiskDelaysARemoteReceiptOnlyBriefly(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	f.StallDisk(f.GetHealth(robot1).Primary, time.Minute)
	for range 2 {
		id := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
		f.Run(isolationLimit)
		if state := f.getPeer(id, robot1).State; state != protocol.PeerDelivered {
			t.Fatalf("the robot is %s after %v, expected delivered", state, isolationLimit)
		}
	}
}
