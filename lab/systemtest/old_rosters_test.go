package systemtest

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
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

func TestWipedFormerVotersJoinVotersThatTheirRosterLacks(t *testing.T) {
	t.Parallel()
	hasOldRoster := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 6}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if hasOldRoster {
			setInitialRoster(config, 1, 3, 0, 1, 2)
		} else {
			setInitialRoster(config, 6, 6, 3, 4, 5)
		}
	}})
	formerVoters := f.listNodes("s00-gateway")[:3]
	hasOldRoster = true
	for _, downtime := range []time.Duration{10 * time.Second, 0} {
		restart := f.injectFault(scenario.ActionWipe, formerVoters...)
		f.Run(downtime)
		restart()
		f.waitUntilReady(formerVoters...)
		f.Run(settleTimeout)
		for _, name := range formerVoters {
			if f.countLogLines(name, "resuming the Raft history") > 0 {
				t.Fatalf("%s started a second ledger after a downtime of %v", name, downtime)
			}
		}
	}
}

func TestCutOffGatewaysWithoutAnyFilesBeginNoSecondHistory(t *testing.T) {
	t.Parallel()
	hasOldRoster := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 6}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if hasOldRoster {
			setInitialRoster(config, 1, 3, 0, 1, 2)
		} else {
			setInitialRoster(config, 6, 6, 3, 4, 5)
		}
	}})
	gateways := f.listNodes("s00-gateway")
	id := f.publishMessage(ledger.Publish{To: "class=gateway"})
	hasOldRoster = true
	f.cutPaths(gateways[:3], gateways[3:])
	f.injectFault(scenario.ActionWipe, gateways[:3]...)()
	f.Run(settleTimeout)
	var symptom error
	if f.countLogLines(gateways[0], "resuming the Raft history") > 0 {
		symptom = errors.New("the former voters began a second history")
	}
	f.SetFilter(nil)
	f.Run(3 * settleTimeout)
	for _, gateway := range gateways {
		response := f.tryCall(gateway, "s00", ledger.Request{Operation: &ledger.StatusQuery{ID: id}}, settleTimeout)
		if response == nil || response.Err != nil {
			t.Fatalf("after the partition, %s answers %+v for %s", gateway, response, id)
		}
	}
	knownbug.ExpectFailure(t, "K1", symptom)
}

func TestVotersWithEmptyLogsFollowTheNewestRoster(t *testing.T) {
	t.Parallel()
	hasOldRoster := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if hasOldRoster {
			setInitialRoster(config, 2, 4, 0, 1, 2)
		} else {
			setInitialRoster(config, 4, 4, 0, 1, 3)
		}
	}})
	voters := excludeNames(f.listNodes("s00-gateway"), "s00-gateway-0002")
	hasOldRoster = true
	f.injectFault(scenario.ActionWipe, voters...)()
	f.waitUntilReady(voters...)
}
