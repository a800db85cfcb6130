package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRobotLearnsThatItsFallbackGatewaysWereRemoved(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"s00-gateway-0000", "s00-relay-0000"} {
		t.Run(relay, func(t *testing.T) {
			const robot = "s00-robot-0000"
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 1}", "{gateway: 6}"}})
			siteRelays, remoteGateways := append(f.listNodes("s00-gateway"), "s00-relay-0000"), f.listNodes("s01-gateway")
			f.cutPaths([]string{robot}, append(excludeNames(siteRelays, relay), remoteGateways...))
			f.changeVoters(settleTimeout, "s01", remoteGateways[3:]...)
			for _, name := range remoteGateways[:3] {
				f.tryCall(remoteGateways[3], "s01", protocol.Request{Operation: &protocol.Remove{Name: name}}, settleTimeout)
			}
			f.Run(settleTimeout)
			f.injectFault(scenario.ActionKill, append(siteRelays, remoteGateways[:3]...)...)
			f.SetFilter(nil)
			f.waitUntil(3*settleTimeout, "the robot uses a remaining gateway", func() bool { return len(f.listFallbackUsers([]string{robot})) > 0 })
		})
	}
}

// replaceInitialFallbacks moves both ledgers to the last three gateways of s01, removes its first three, and stops all but the new voters.
func (f *testFleet) replaceInitialFallbacks() {
	remoteGateways := f.listNodes("s01-gateway")
	for _, site := range []string{"s00", "s01"} {
		f.changeVoters(settleTimeout, site, remoteGateways[3:]...)
	}
	for _, name := range remoteGateways[:3] {
		f.tryCall(remoteGateways[3], "s01", protocol.Request{Operation: &protocol.Remove{Name: name}}, settleTimeout)
	}
	f.Run(settleTimeout)
	f.injectFault(scenario.ActionKill, append(f.listNodes("s00-gateway"), remoteGateways[:3]...)...)
}

func TestRestartedRelayKnowsTheGatewaysThatReplacedItsFallbacks(t *testing.T) {
	t.Parallel()
	const relay = "s00-relay-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, relay: 1}", "{gateway: 6}"}})
	f.replaceInitialFallbacks()
	f.cutPower(relay)()
	f.waitUntilReady(relay)
}

func TestRestartedRelayPassesItsStoredFallbacksToAWipedRobot(t *testing.T) {
	t.Parallel()
	const relay, robot = "s00-relay-0000", "s00-robot-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, relay: 1, robot: 1}", "{gateway: 6}"}})
	f.replaceInitialFallbacks()
	f.cutPower(relay)()
	f.injectFault(scenario.ActionWipe, robot)()
	f.waitUntilReady(relay, robot)
	f.Run(settleTimeout)
	f.injectFault(scenario.ActionKill, relay)
	f.waitUntil(3*settleTimeout, "the robot uses a remaining gateway", func() bool { return len(f.listFallbackUsers([]string{robot})) > 0 })
}
