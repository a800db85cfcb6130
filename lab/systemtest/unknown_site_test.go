package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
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

// Only the robots know of the added site, by its fallback gateways.
func TestRecoveryWithoutTheFleetDirectoryDoesNotCompleteWithoutAnAddedSite(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, defaultSite, defaultSite)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverAndResume("s00-gateway-0000")
	id := f.publishMessage(protocol.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	f.requireFailureWithoutAddedSite(id)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "site=s00,class=robot"})
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "class=robot", Threshold: protocol.Threshold{Count: 3}})
	f.cutPower(f.listNodes("s00")...)()
	later := f.publishMessage(protocol.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	f.requireFailureWithoutAddedSite(id, later)
	f.SetFilter(nil)
	f.Run(settleTimeout)
	if count := f.getStatus(f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "class=robot"})).Targets.Total; count != 6 {
		t.Errorf("with the WAN, a message has %d targets, expected the 6 robots of both sites", count)
	}
}

func (f *testFleet) requireFailureWithoutAddedSite(ids ...message.ID) {
	f.t.Helper()
	for _, id := range ids {
		if status := f.getStatus(id); status.Outcome != protocol.OutcomeFailed || status.Cause != protocol.FailureRosterOutdated || status.Targets.Delivered != 3 {
			f.t.Errorf("message %s is %s (%s) with the targets %+v, expected 3 receipts and roster_outdated", id, status.Outcome, status.Cause, status.Targets)
		}
	}
}

func TestMessageThatPrecedesTheFirstSignOfAnAddedSiteDoesNotComplete(t *testing.T) {
	t.Parallel()
	for _, returnsWANFirst := range []bool{false, true} {
		f := startFleetWithAddedSite(t, defaultSite, defaultSite)
		f.Run(settleTimeout) // The robots store a relay list.
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		restartRobots := f.cutPower(f.listNodes("s00-robot")...)
		f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
		f.recoverSite("s00")
		id := f.publishMessage(protocol.Publish{To: "class=robot"})
		if returnsWANFirst {
			f.SetFilter(nil)
		}
		f.Run(settleTimeout)
		restartRobots()
		f.Run(settleTimeout)
		f.requireFailureWithoutAddedSite(id)
	}
}

func TestMistypedFallbackFailsNoMessageOfASiteThatKeepsALog(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{configure: func(config *engine.Config, _ *fleet.Authority) {
		if config.Credentials.Certificate.Name == robot1 {
			config.Relays = append(slices.Clone(config.Relays), wire.RelayAddress{Name: "mistyped", Address: netip.MustParseAddrPort("192.0.2.1:7400")})
		}
	}})
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "class=robot"})
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")[:2]...)()
	f.recoverAndResume("s00-gateway-0000")
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "class=robot"})
}

// The log that the second recovery continues has never had the added site, and no witness.
func TestSecondRecoveryDoesNotCompleteWithoutAnAddedSite(t *testing.T) {
	t.Parallel()
	for _, isRestore := range []bool{false, true} {
		f := startFleetWithAddedSite(t, defaultSite, defaultSite)
		gateways := f.listNodes("s00-gateway")
		f.Run(settleTimeout) // The robots store a relay list.
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		restartRobots := f.cutPower(f.listNodes("s00-robot")...)
		f.injectFault(scenario.ActionWipe, gateways...)()
		f.recoverSite("s00")
		f.Run(settleTimeout)
		if isRestore {
			backup := f.writeBackup("s00")
			f.injectFault(scenario.ActionWipe, gateways...)()
			f.restoreBackup("s00", backup)
		} else {
			f.injectFault(scenario.ActionWipe, gateways[1:]...)()
			f.Run(settleTimeout)
			f.recoverSite("s00")
		}
		restartRobots()
		f.resumeThrough(gateways[0])
		id := f.publishMessage(protocol.Publish{To: "class=robot"})
		f.Run(settleTimeout)
		f.requireFailureWithoutAddedSite(id)
	}
}

// The robots are wiped too and cannot reach the relay, so only the relay knows of the added site.
func TestRelayRevealsAnAddedSite(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionPause, scenario.ActionKill} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			const relay = "s00-relay-0000"
			f := startFleetWithAddedSite(t, "{gateway: 3, relay: 1, robot: 3}", defaultSite)
			f.cutPaths(f.listNodes("s00-robot"), []string{relay})
			f.injectFault(scenario.ActionWipe, relay)()
			f.Run(settleTimeout) // The relay receives and stores its fallbacks.
			f.injectFault(scenario.ActionKill, f.listNodes("s01")...)
			restartRelay := f.injectFault(action, relay)
			f.injectFault(scenario.ActionWipe, slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-robot"))...)()
			restartRelay()
			f.recoverAndResume("s00-gateway-0000")
			id := f.publishMessage(protocol.Publish{To: "class=robot"})
			f.Run(settleTimeout)
			f.requireFailureWithoutAddedSite(id)
		})
	}
}

// TestMessageThatPrecedesTheFirstSignOfAnAddedSiteDoesNotComplete is the same with a message from before the resume.
func TestMessageBetweenTheResumeAndTheFirstWitnessDoesNotComplete(t *testing.T) {
	t.Parallel()
	f := startFleetWithAddedSite(t, defaultSite, defaultSite)
	f.Run(settleTimeout) // The robots store a relay list.
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	restartRobots := f.cutPower(f.listNodes("s00-robot")...)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverAndResume("s00-gateway-0000")
	id := f.publishMessage(protocol.Publish{To: "class=robot"})
	restartRobots()
	f.Run(settleTimeout)
	later := f.publishMessage(protocol.Publish{To: "class=robot"})
	f.Run(settleTimeout)
	f.requireFailureWithoutAddedSite(later)
	f.requireFailureWithoutAddedSite(id)
}
