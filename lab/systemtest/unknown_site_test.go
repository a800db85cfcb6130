package systemtest

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestWipedSiteLearnsASiteThatItsRostersFileLacks(t *testing.T) {
	t.Parallel()
	for _, addedSite := range []string{defaultSite, "{gateway: 1, robot: 3}"} {
		t.Run(addedSite, func(t *testing.T) {
			t.Parallel()
			hasOldRosters := false
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, addedSite}, configure: func(config *engine.Config, _ *fleet.Authority) {
				if hasOldRosters {
					config.Rosters = slices.DeleteFunc(slices.Clone(config.Rosters), func(site *roster.Roster) bool { return site.Site != "s00" })
				}
			}})
			hasOldRosters = true
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(2 * settleTimeout)
			id := f.requireConfirmedWithin(settleTimeout, ledger.Publish{To: "class=robot"})
			if count := f.getStatus(id).Targets.Total; count != 6 {
				t.Errorf("message %s is complete with %d targets, expected the 6 robots of both sites", id, count)
			}
		})
	}
}
