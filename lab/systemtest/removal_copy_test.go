package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyOfAnExecutedRemovalExcludesNoVoter(t *testing.T) {
	t.Parallel()
	const nonce = 77
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1}"}})
	leader := f.findLeader("s00")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	f.mustCall("s00", protocol.Request{Nonce: nonce, Operation: &protocol.Remove{Name: "s00-scanner-0000"}})
	f.tryCall(leader, "s00", protocol.Request{Operation: &protocol.ExcludeVoter{Name: followers[0], RemovalNonce: nonce}}, settleTimeout)
	f.Run(time.Second)
	f.injectFault(scenario.ActionKill, followers[1])
	f.mustCallGateway(leader, &protocol.CloseZone{Zone: "z00", Holder: "door"})
}

func TestExcludedVoterReturnsOnceEveryAttemptIsAborted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	leader := f.findLeader("s00")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	for _, id := range []uint64{1, 1, 2} {
		f.mustCallGateway(leader, &protocol.ExcludeVoter{Name: followers[0], AttemptID: id})
	}
	for _, step := range []struct {
		attemptID          uint64
		expectedVoterCount int
	}{{3, 2}, {1, 2}, {1, 2}, {2, 3}} {
		f.mustCallGateway(leader, &protocol.ExcludeVoter{Name: followers[0], AttemptID: step.attemptID, IsAborted: true})
		f.Run(time.Second)
		if voters := f.listVoterHealth(); len(voters) != step.expectedVoterCount {
			t.Fatalf("after attempt %d is aborted, the voters are %+v, expected %d", step.attemptID, voters, step.expectedVoterCount)
		}
	}
	f.injectFault(scenario.ActionKill, followers[1])
	f.mustCallGateway(leader, &protocol.CloseZone{Zone: "z00", Holder: "door"})
}
