package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyOfAnExecutedRemovalExcludesNoVoter(t *testing.T) {
	t.Parallel()
	const nonce = 77
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}"}})
	leader := f.findLeader("s00")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	f.mustCall("s00", ledger.Request{Nonce: nonce, Operation: &ledger.Remove{Name: "s00-scanner-0000"}})
	f.tryCall(leader, "s00", ledger.Request{Operation: &ledger.ExcludeVoter{Name: followers[0], RemovalNonce: nonce}}, settleTimeout)
	f.Run(time.Second)
	f.injectFault(scenario.ActionKill, followers[1])
	f.mustCallGateway(leader, &ledger.CloseZone{Zone: "z00", Holder: "door"})
}
