package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startFleetWithAddedSite returns a fleet whose nodes restart with a rosters file that lacks site s01.
func startFleetWithAddedSite(t *testing.T, firstSite, addedSite string) *testFleet {
	hasOldRosters := false
	f := startFleet(t, fleetOptions{sites: []string{firstSite, addedSite}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if hasOldRosters {
			config.Rosters = slices.DeleteFunc(slices.Clone(config.Rosters), func(site *roster.Roster) bool { return site.Site != "s00" })
			config.Relays = slices.DeleteFunc(slices.Clone(config.Relays), func(relay wire.RelayAddress) bool { return relay.Weight == 0 })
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
			f := startFleetWithAddedSite(t, defaultSite, addedSite)
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(2 * settleTimeout)
			f.recoverSite("s00")
			if addedSite != defaultSite { // It has borrowed two of the wiped gateways as voters.
				f.recoverWipedSite("s01")
			}
			id := f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "class=robot"})
			if count := f.getStatus(id).Targets.Total; count != 6 {
				t.Errorf("message %s is complete with %d targets, expected the 6 robots of both sites", id, count)
			}
		})
	}
}

func TestWipedSiteDoesNotCompleteWithoutAnUnreachableAddedSite(t *testing.T) {
	t.Parallel()
	for name, wipedPrefix := range map[string]string{"gateways": "s00-gateway", "all nodes": "s00"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleetWithAddedSite(t, defaultSite, defaultSite)
			// The fleet directory has the added site.
			recovery := newRecovery()
			recovery.Rosters = []*roster.Roster{f.getGossipedRoster("s01-gateway-0000", "s01")}
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
			f.injectFault(scenario.ActionWipe, f.listNodes(wipedPrefix)...)()
			f.requireNoLedger("s00-gateway-0000", charter.NeedsStart)
			f.mustCallGateway("s00-gateway-0000", recovery)
			f.cutPower(f.listNodes("s00-gateway")...)()
			id := f.publishMessage(protocol.Publish{To: "class=robot"})
			f.Run(settleTimeout)
			if status := f.getStatus(id); status.Outcome != protocol.OutcomePending || status.Targets.Delivered != 3 {
				t.Errorf("message %s is %s with the targets %+v, expected it to wait for the added site", id, status.Outcome, status.Targets)
			}
			f.SetFilter(nil)
			f.waitUntilComplete(2*settleTimeout, id)
			if count := f.getStatus(id).Targets.Total; count != 6 {
				t.Errorf("message %s is complete with %d targets, expected the 6 robots of both sites", id, count)
			}
		})
	}
}

func TestRecoveryKeepsASiteThatOnlyOneGatewayKnows(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, "{gateway: 4, robot: 3}", defaultSite)
	f.Run(time.Second)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")[:3]...)()
	if sites := f.recoverThrough("s00-gateway-0000", "s00", charter.Request{}).Sites; len(sites) != 2 {
		t.Fatalf("the charter lists the sites %v, expected both", sites)
	}
	id := f.publishMessage(protocol.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	if status := f.getStatus(id); status.Outcome != protocol.OutcomePending {
		t.Errorf("message %s is %s with the targets %+v, expected it to wait for the added site", id, status.Outcome, status.Targets)
	}
}

// The robots know fallback gateways of the added site, but a recovery asks only gateways.
func TestRecoveryWithoutTheFleetDirectoryDoesNotCompleteWithoutAnAddedSite(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, defaultSite, defaultSite)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverAndResume("s00-gateway-0000")
	id := f.publishMessage(protocol.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	var symptom error
	if status := f.getStatus(id); status.Outcome == protocol.OutcomeComplete {
		symptom = fmt.Errorf("message %s is complete with %d of 6 robots", id, status.Targets.Total)
	}
	knownbug.ExpectFailure(t, "operations2-1", symptom)
}
