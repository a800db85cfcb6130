package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// One of the gateways takes the other site's feed over the WAN, and takes that role back when it resumes.
func TestResumedRelayDoesNotReportARobotCurrentWithoutAnotherSitesSafetyMessage(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"} {
		// The outcome depends on the phases of polls and digests.
		for pause := 1100 * time.Millisecond; pause < 3*time.Second; pause += 70 * time.Millisecond {
			t.Run(relay+" for "+pause.String(), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, manualApplications: []string{robot1}})
				f.pinRelay(robot1, relay)
				resume := f.injectFault(scenario.ActionPause, relay)
				f.Run(pause - time.Second)
				id := f.publishMessage(protocol.Publish{Sender: "s01/orders", To: "site=s00,class=robot"})
				f.waitUntilDelivered(settleTimeout, id, robot2)
				reachedAt := f.Now()
				f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
					isWANOfRelay := from.SiteIndex != to.SiteIndex && (from.Name == relay || to.Name == relay)
					return !isWANOfRelay && (from.Name != robot1 || to.Name == relay)
				})
				resume()
				f.waitUntil(settleTimeout, robot1+" is current", func() bool { return f.GetHealth(robot1).Staleness < f.Now()-reachedAt })
				if len(f.listDurableMessages(robot1)) == 0 {
					t.Errorf("%s has staleness %v without a message that reached its site %v ago", robot1, f.GetHealth(robot1).Staleness, f.Now()-reachedAt)
				}
			})
		}
	}
}
