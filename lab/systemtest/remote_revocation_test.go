package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A gateway repeats this probe after a revocation, until the other site refuses it.
func TestResolveOfAnotherSiteIsRefusedForARevokedToken(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	f.mustCall("s01", protocol.Request{Operation: &protocol.RevokeToken{ID: "revoked"}})
	for _, tokenID := range []string{"valid", "revoked"} {
		probe := protocol.Request{Operation: &protocol.Resolve{To: protocol.EmptySelector}, TokenID: tokenID}
		response := f.tryCall(f.selectGateway("s00"), "s01", probe, settleTimeout)
		if response == nil || (response.Err != nil && response.Err.Parameter == protocol.TokenParameter) != (tokenID == "revoked") {
			t.Errorf("the probe with token %q returned %+v", tokenID, response)
		}
	}
}
