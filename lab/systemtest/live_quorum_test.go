package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
)

func TestRecoveryIsRefusedWhileARelayReachesTheQuorum(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}})
	majority := f.listNodes("s00-gateway")
	isolated := excludeNames(majority, f.findLeader("s00"))[0]
	f.cutPaths([]string{isolated}, excludeNames(majority, isolated))
	f.Run(settleTimeout)
	response := f.tryCall(isolated, "s00", ledger.Request{Operation: &ledger.Recover{}}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != ledger.Conflict {
		t.Errorf("the recovery on %s was answered with %+v, expected a conflict", isolated, response)
	}
}
