package systemtest

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The offsets cover the period at which a relay repeats all claims anyway.
func TestGatewayOfAnotherSiteReportsTheFirstClaimsOfADeviceAtOnce(t *testing.T) {
	t.Parallel()
	const gateway = "s00-gateway-0000"
	for offset := time.Duration(0); offset < 2*time.Second; offset += 500 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 3}", defaultSite, defaultSite, defaultSite}})
			f.Run(settleTimeout + offset)
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
				return to.Name != gateway || !strings.Contains(from.Name, "robot")
			})
			id := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
			f.Run(50 * time.Millisecond)
			f.injectFault(scenario.ActionKill, gateway)
			f.waitUntilComplete(isolationLimit*2/3, id)
		})
	}
}
