package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// setInitialRoster replaces the rosters file of a gateway in a fleet of one site.
func setInitialRoster(config *engine.Config, version uint64, memberCount int, voters ...memberset.Index) {
	initial := *config.Rosters[0]
	initial.Version, initial.Members, initial.Voters = version, initial.Members[:memberCount], nil
	for _, index := range voters {
		initial.Voters = append(initial.Voters, roster.Voter{Site: initial.Site, Index: index})
	}
	config.Rosters = []*roster.Roster{&initial}
}

// startFleetWithMovedVotes returns a fleet whose votes have moved to voterIndexes. A gateway that restarts has the rosters file
// of the fleet's creation, which lists memberCount gateways and the first three as voters.
func startFleetWithMovedVotes(t *testing.T, gatewayCount, memberCount int, voterIndexes ...int) (f *testFleet, gateways, voters []string) {
	listedCount := gatewayCount
	f = startFleet(t, fleetOptions{sites: []string{fmt.Sprintf("{gateway: %d}", gatewayCount)}, configure: func(config *engine.Config, _ *fleet.Authority) {
		setInitialRoster(config, 1, listedCount, 0, 1, 2)
	}})
	gateways, listedCount = f.listNodes("s00-gateway"), memberCount
	for _, index := range voterIndexes {
		voters = append(voters, gateways[index])
	}
	f.changeVoters(settleTimeout, "s00", voters...)
	f.Run(time.Second)
	return f, gateways, voters
}

func (f *testFleet) countColdStarts(names ...string) (count int) {
	for _, name := range names {
		count += f.countLogLines(name, "resuming the Raft history")
	}
	return count
}

func TestWipedFormerVotersJoinVotersThatTheirRosterLacks(t *testing.T) {
	t.Parallel()
	f, gateways, _ := startFleetWithMovedVotes(t, 6, 3, 3, 4, 5)
	formerVoters := gateways[:3]
	for _, downtime := range []time.Duration{10 * time.Second, 0} {
		restart := f.injectFault(scenario.ActionWipe, formerVoters...)
		f.Run(downtime)
		restart()
		f.waitUntilReady(formerVoters...)
		f.Run(settleTimeout)
		if f.countColdStarts(formerVoters...) != 1 {
			t.Fatalf("the former voters started a second ledger after a downtime of %v", downtime)
		}
	}
}

func TestCutOffGatewaysWithoutAnyFilesBeginNoSecondHistory(t *testing.T) {
	t.Parallel()
	f, gateways, _ := startFleetWithMovedVotes(t, 6, 3, 3, 4, 5)
	id := f.publishMessage(protocol.Publish{To: "class=gateway"})
	f.cutPaths(gateways[:3], gateways[3:])
	f.injectFault(scenario.ActionWipe, gateways[:3]...)()
	f.Run(time.Minute)
	if f.countColdStarts(gateways[:3]...) != 1 {
		t.Error("the former voters began a second history")
	}
	f.SetFilter(nil)
	f.Run(3 * settleTimeout)
	for _, gateway := range gateways {
		f.mustCallGateway(gateway, &protocol.StatusQuery{ID: id})
	}
}

func TestRecoveryOfVotersWithEmptyLogsFollowsTheNewestRoster(t *testing.T) {
	t.Parallel()
	f, gateways, voters := startFleetWithMovedVotes(t, 4, 4, 0, 1, 3)
	f.injectFault(scenario.ActionWipe, voters...)()
	if actual := f.recoverThrough(gateways[0], "s00", charter.Request{}).ListVoterNames(); !slices.Equal(actual, voters) {
		t.Errorf("the voters are %v, expected %v", actual, voters)
	}
}
