package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The pause begins in turn during the staging, the proposal and the commit of an abandoned publish.
func TestPausedLeaderKeepsThePayloadOfAnUncommittedEntry(t *testing.T) {
	t.Parallel()
	for delay := 5 * time.Millisecond; delay < 80*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{
				sites: []string{"{gateway: 1, robot: 1}"}, gatewayClass: "{formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 10ms}",
			})
			leader := f.findLeader("s00")
			f.tryCall(leader, "s00", protocol.Request{Operation: f.buildPublish(protocol.Publish{Size: 17_000})}, delay)
			resume := f.injectFault(scenario.ActionPause, leader)
			f.Run(time.Minute)
			resume()
			f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
		})
	}
}
