package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// reinstallWithSlowClocks starts every gateway of s00 after outage, on an empty disk and with a wall clock that is 1 h behind.
// It recovers the site, and returns the first message that they accept.
func (f *testFleet) reinstallWithSlowClocks(outage time.Duration) (id message.ID) {
	f.t.Helper()
	gateways := f.listNodes("s00-gateway")
	start := f.injectFault(scenario.ActionWipe, gateways...)
	f.Run(outage)
	f.setClockOffset(-time.Hour-outage, gateways...)
	start()
	f.recoverWipedSite("s00")
	request := protocol.Request{Operation: f.buildPublish(protocol.Publish{To: "class=robot", IdempotencyKey: "first", Retention: time.Hour})}
	f.waitUntil(settleTimeout, "the publish is accepted", func() bool {
		response := f.tryCall(gateways[0], "s00", request, settleTimeout)
		if response != nil && response.Err == nil {
			id = response.Status.ID
			f.digests[id.String()] = response.Status.Digest
		}
		return id.Sender != ""
	})
	return id
}

func TestFirstMessageAfterAReinstallationWithSlowClocksReachesConnectedRobots(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, time.Second, 7 * time.Second, time.Minute, 5 * time.Minute} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{})
			f.requireConfirmedWithin(time.Second, protocol.Publish{})
			f.waitUntilComplete(settleTimeout, f.reinstallWithSlowClocks(outage))
		})
	}
}

func TestFirstMessageAfterAReinstallationWithSlowClocksReachesCutOffRobots(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.requireConfirmedWithin(time.Second, protocol.Publish{})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths(gateways, excludeNames(f.listNodes(""), gateways...))
	id := f.reinstallWithSlowClocks(0)
	f.SetFilter(nil)
	f.Run(settleTimeout)
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{}))
	if log := f.readApplicationLog(robot1); !slices.Contains(log, id.String()) {
		t.Errorf("%s has %v, expected %s too", robot1, log, id)
	}
}
