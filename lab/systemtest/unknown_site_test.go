package systemtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startFleetWithAddedSite returns a fleet whose nodes restart with a rosters file that lacks site s01.
func startFleetWithAddedSite(t *testing.T, addedSite string) *testFleet {
	hasOldRosters := false
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, addedSite}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if hasOldRosters {
			config.Rosters = slices.DeleteFunc(slices.Clone(config.Rosters), func(site *roster.Roster) bool { return site.Site != "s00" })
		}
	}})
	hasOldRosters = true
	return f
}

func TestWipedSiteLearnsASiteThatItsRostersFileLacks(t *testing.T) {
	t.Parallel()
	for _, addedSite := range []string{defaultSite, "{gateway: 1, robot: 3}"} {
		t.Run(addedSite, func(t *testing.T) {
			t.Parallel()
			f := startFleetWithAddedSite(t, addedSite)
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(2 * settleTimeout)
			id := f.requireConfirmedWithin(settleTimeout, ledger.Publish{To: "class=robot"})
			if count := f.getStatus(id).Targets.Total; count != 6 {
				t.Errorf("message %s is complete with %d targets, expected the 6 robots of both sites", id, count)
			}
		})
	}
}

func TestWipedSiteDoesNotCompleteWithoutAnUnreachableAddedSite(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, defaultSite)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.Run(settleTimeout)
	id := f.publishMessage(ledger.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	var symptom error
	if status := f.getStatus(id); status.Outcome.String() == "complete" {
		symptom = fmt.Errorf("message %s is complete with %d of 6 robots", id, status.Targets.Total)
	}
	knownbug.ExpectFailure(t, "operations2-1", symptom)
}
