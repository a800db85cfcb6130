package systemtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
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
			id := f.requireConfirmedWithin(settleTimeout, ledger.Publish{To: "class=robot"})
			if count := f.getStatus(id).Targets.Total; count != 6 {
				t.Errorf("message %s is complete with %d targets, expected the 6 robots of both sites", id, count)
			}
		})
	}
}

func TestWipedSiteDoesNotCompleteWithoutAnUnreachableAddedSite(t *testing.T) {
	t.Parallel()
	for _, firstSite := range []string{defaultSite, "{gateway: 3, robot: 1}", "{gateway: 3, relay: 1}"} {
		t.Run(firstSite, func(t *testing.T) {
			t.Parallel()
			f := startFleetWithAddedSite(t, firstSite, defaultSite)
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			toDevices := ledger.Publish{To: "class in (robot,relay)"}
			// The first publish reaches the ledger as soon as it has a leader.
			for range 2 {
				id := f.publishMessage(toDevices)
				f.Run(settleTimeout)
				if status := f.getStatus(id); status.Cause != ledger.FailureRosterOutdated || status.Targets.Delivered == 0 || status.Targets.Pending > 0 {
					t.Errorf("message %s is %s with cause %q and targets %+v, expected local deliveries and roster_outdated", id, status.Outcome, status.Cause, status.Targets)
				}
			}
			f.requireConfirmedWithin(isolationLimit, ledger.Publish{To: toDevices.To, Require: "site=s00"})
			f.SetFilter(nil)
			f.Run(2 * settleTimeout)
			if status := f.getStatus(f.requireConfirmedWithin(settleTimeout, toDevices)); len(status.Sites) != 2 {
				t.Errorf("message %s is complete in the sites %+v, expected both", status.ID, status.Sites)
			}
		})
	}
}

func TestFallbackOfADeviceFailsNoMessageOfTheOnlySite(t *testing.T) {
	t.Parallel()
	for fallback, isWiped := range map[string]bool{"s00-gateway-0002": true, "unknown": false} {
		t.Run(fallback, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{configure: func(config *engine.Config, _ *fleet.Authority) {
				if config.Credentials.Certificate.Name == robot1 {
					config.Relays = slices.Clone(config.Relays)
					config.Relays[2].Name, config.Relays[2].Weight = fallback, 0
				}
			}})
			if isWiped {
				f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			}
			f.Run(settleTimeout)
			f.requireConfirmedWithin(isolationLimit, ledger.Publish{To: "class=robot"})
		})
	}
}

// The robot has no stored relay list, and attaches long after a loss that nothing has revealed.
func TestIssuedFallbackOfALateDeviceRevealsAnAddedSite(t *testing.T) {
	t.Parallel()
	hasOldRosters := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}", defaultSite}, configure: func(config *engine.Config, _ *fleet.Authority) {
		config.HasIssuedFallback = len(config.Relays) > 0
		if hasOldRosters {
			config.Rosters = slices.DeleteFunc(slices.Clone(config.Rosters), func(site *roster.Roster) bool { return site.Site != "s00" })
		}
	}})
	hasOldRosters = true
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	startRobot := f.injectFault(scenario.ActionWipe, robot1)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.Run(settleTimeout)
	id := f.publishMessage(ledger.Publish{To: "class=robot"})
	startRobot()
	f.Run(settleTimeout)
	if status := f.getStatus(id); status.Cause != ledger.FailureRosterOutdated {
		t.Errorf("message %s is %s with cause %q, expected roster_outdated", id, status.Outcome, status.Cause)
	}
}

func TestSiteWithoutAWitnessDoesNotCompleteWithoutAnAddedSite(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, defaultSite, defaultSite)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00")...)()
	f.Run(settleTimeout)
	id := f.publishMessage(ledger.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	var symptom error
	if status := f.getStatus(id); status.Outcome == ledger.OutcomeComplete {
		symptom = fmt.Errorf("message %s is complete with %d of 6 robots", id, status.Targets.Total)
	}
	knownbug.ExpectFailure(t, "operations2-1", symptom)
}

func TestSiteWitnessesSurviveARestartOfAllGateways(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, "{gateway: 3, robot: 1}", defaultSite)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.Run(2 * settleTimeout)
	startRobots := f.cutPower(f.listNodes("s00-robot")...)
	f.cutPower(f.listNodes("s00-gateway")...)()
	f.Run(settleTimeout)
	id := f.publishMessage(ledger.Publish{To: "class=robot"})
	startRobots()
	f.Run(settleTimeout)
	if status := f.getStatus(id); status.Cause != ledger.FailureRosterOutdated {
		t.Errorf("message %s is %s with cause %q, expected roster_outdated", id, status.Outcome, status.Cause)
	}
}

func TestMessageThatPrecedesTheFirstWitnessDoesNotComplete(t *testing.T) {
	t.Parallel()
	for name, isWANRestored := range map[string]bool{"device": false, "roster of the added site": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleetWithAddedSite(t, "{gateway: 3, robot: 1}", defaultSite)
			f.Run(2 * settleTimeout) // The robot stores a relay list with fallbacks.
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
			startRobots := f.cutPower(f.listNodes("s00-robot")...)
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(settleTimeout)
			id, localID := f.publishMessage(ledger.Publish{To: "class=robot"}), f.publishMessage(ledger.Publish{To: "site=s00,class=robot"})
			if isWANRestored {
				f.SetFilter(nil)
				f.Run(2 * settleTimeout)
			}
			startRobots()
			f.Run(settleTimeout)
			if status := f.getStatus(id); status.Outcome != ledger.OutcomeFailed || status.Cause != ledger.FailureRosterOutdated {
				t.Errorf("message %s is %s with cause %q and %d of 4 robots, expected roster_outdated", id, status.Outcome, status.Cause, status.Targets.Total)
			}
			f.waitUntilComplete(isolationLimit, localID)
		})
	}
}
