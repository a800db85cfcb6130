package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestWipedGatewayLoadsRevocationsBeforeItAuthorizes(t *testing.T) {
	t.Parallel()
	const gateway = "s00-gateway-0002"
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	sites := []string{"s00", "s01"}
	for _, site := range sites {
		f.mustCall(site, protocol.Request{Operation: &protocol.RevokeToken{ID: site}})
	}
	f.Run(time.Second)
	isLoaded := func() bool { return !f.GetHealth(gateway).IsLoadingRosters }

	reconnect := f.injectFault(scenario.ActionIsolate, gateway)
	f.injectFault(scenario.ActionWipe, gateway)()
	f.Run(2 * time.Second)
	if isLoaded() {
		t.Fatal("the rosters count as loaded while the gateway is isolated")
	}
	reconnect()
	f.waitUntil(2*time.Second, "the rosters are loaded", isLoaded)
	f.Enter(gateway, func(_ monotonic.Time, target *engine.Engine) {
		for _, site := range sites {
			if !target.GetRoster(site).IsTokenRevoked(site) {
				t.Errorf("the loaded roster of %s lacks its revocation", site)
			}
		}
	})

	f.injectFault(scenario.ActionIsolate, gateway)
	f.injectFault(scenario.ActionKill, gateway)()
	f.waitUntil(5100*time.Millisecond, "the isolated gateway stops waiting", isLoaded)
}
