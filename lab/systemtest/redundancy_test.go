package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// slowLinkBytesPerSecond is 8 Mbit/s.
	slowLinkBytesPerSecond = 1_000_000
	transferTimeout        = 2 * time.Minute
	// longOutage exceeds the time for which the payload store keeps a payload without a reference.
	longOutage = 100 * time.Second
)

func (f *testFleet) throttleNodes(names ...string) (undo func()) {
	return f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: slowLinkBytesPerSecond}, names...)
}

func (f *testFleet) listVoterHealth() []protocol.VoterHealth {
	f.t.Helper()
	return f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters
}

func (f *testFleet) waitUntilRedundant(timeout time.Duration) time.Duration {
	f.t.Helper()
	return f.waitUntil(timeout, "every voter of s00 is active", func() bool {
		f.Run(50 * time.Millisecond)
		return !slices.ContainsFunc(f.listVoterHealth(), func(voter protocol.VoterHealth) bool { return !voter.Reachable || voter.Recovering || voter.Lag > 100 })
	})
}

// publishToStoppedSite publishes payloads that only the voters of s00 store, because site s01 is down.
// The returned function starts that site, and requires the delivery.
func (f *testFleet) publishToStoppedSite(count int, size uint32) (requireDelivery func()) {
	f.t.Helper()
	startSite := f.injectFault(scenario.ActionKill, f.listNodes("s01")...)
	ids := f.publishMany(count, protocol.Publish{To: "site=s01,class=scanner", Size: size, Priority: message.Normal})
	return func() {
		f.t.Helper()
		startSite()
		f.waitUntilComplete(transferTimeout/4, ids...)
		f.requireLog(formatIDs(ids...), "s01-scanner-0000")
	}
}

func startTwoSites(t *testing.T, firstSite string) (f *testFleet, gateways []string) {
	t.Helper()
	f = startFleet(t, fleetOptions{sites: []string{firstSite, "{gateway: 3, scanner: 1}", "{gateway: 3}"}})
	return f, f.listNodes("s00-gateway")
}

func TestVoterChangeSurvivesTheLossOfAnyMachine(t *testing.T) {
	t.Parallel()
	tests := map[string]func(f *testFleet, staying string, leaving, voters []string){
		"old voters stop after the change": func(f *testFleet, staying string, leaving, voters []string) {
			f.changeVoters(transferTimeout, "s00", voters...)
			f.injectFault(scenario.ActionWipe, leaving...)
			f.injectFault(scenario.ActionWipe, staying)()
		},
		"old voters restart during the change": func(f *testFleet, staying string, leaving, voters []string) {
			startNewVoters := f.injectFault(scenario.ActionKill, excludeNames(voters, staying)...)
			f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: voters}})
			f.Run(2 * time.Second)
			f.cutPower(leaving...)()
			f.Run(longOutage)
			f.injectFault(scenario.ActionWipe, staying)()
			startNewVoters()
			f.changeVoters(transferTimeout, "s00", voters...)
		},
		"power is cut during the transfer": func(f *testFleet, staying string, leaving, voters []string) {
			f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: voters}})
			f.Run(2 * time.Second)
			f.injectFault(scenario.ActionWipe, staying)()
			f.cutPower(slices.Concat(leaving, excludeNames(voters, staying))...)()
			f.recoverWipedSite("s00")
			f.changeVoters(transferTimeout, "s00", voters...)
		},
	}
	for name, changeVoters := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, gateways := startTwoSites(t, "{gateway: 3}")
			requireDelivery := f.publishToStoppedSite(3, 2<<20)
			newVoters := f.listNodes("s02-gateway")[:2]
			unthrottle := f.throttleNodes(newVoters...)
			changeVoters(f, gateways[0], gateways[1:], slices.Concat(gateways[:1], newVoters))
			unthrottle()
			requireDelivery()
		})
	}
}

func TestWipedVoterIsActiveOnlyWithEveryPayload(t *testing.T) {
	t.Parallel()
	// The small payloads are in log entries that a snapshot has replaced.
	for name, size := range map[string]uint32{"large payloads": 2 << 20, "small payloads": protocol.MaxInlinePayload} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, gateways := startTwoSites(t, "{gateway: 3}")
			requireDelivery := f.publishToStoppedSite(int(12<<20/size), size)
			for _, gateway := range gateways {
				unthrottle := f.throttleNodes(gateway)
				f.injectFault(scenario.ActionWipe, gateway)()
				f.Run(time.Second)
				t.Logf("%s was active after %v", gateway, f.waitUntilRedundant(transferTimeout)+time.Second)
				defer unthrottle()
			}
			requireDelivery()
		})
	}
}

func TestStagedPayloadOutlastsALongOutage(t *testing.T) {
	t.Parallel()
	f, gateways := startTwoSites(t, "{gateway: 3}")
	f.injectFault(scenario.ActionKill, f.listNodes("s02")...)
	startAbsent := f.injectFault(scenario.ActionKill, gateways[2])
	requireDelivery := f.publishToStoppedSite(1, 1<<20)
	startWiped := f.injectFault(scenario.ActionWipe, gateways[0])
	f.cutPower(gateways[1])()
	f.Run(longOutage)
	startAbsent()
	startWiped()
	f.recoverWipedSite("s00")
	requireDelivery()
}

func TestForcedRecoveryContinuesFromTheBestSurvivor(t *testing.T) {
	t.Parallel()
	f, gateways := startTwoSites(t, "{gateway: 3}")
	lost, current, lagging := gateways[0], gateways[1], gateways[2]
	startLagging := f.injectFault(scenario.ActionKill, lagging)
	requireDelivery := f.publishToStoppedSite(2, 1<<20)
	f.injectFault(scenario.ActionWipe, lost)
	f.cutPower(current)()
	startLagging()
	f.Run(longOutage)
	if response := f.tryCall(lagging, "s00", protocol.Request{Operation: newRecovery()}, settleTimeout); response == nil || response.Err != nil {
		t.Fatalf("the recovery returned %+v", response)
	}
	requireDelivery()
}

// startBlockedVoterChange replaces the third of three voters with the fourth gateway, which is down until startNewVoter.
func startBlockedVoterChange(t *testing.T) (f *testFleet, gateways []string, startNewVoter func()) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 4}"}})
	gateways = f.listNodes("s00-gateway")
	f.changeVoters(settleTimeout, "s00", gateways[:3]...)
	startNewVoter = f.injectFault(scenario.ActionKill, gateways[3])
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: []string{gateways[0], gateways[1], gateways[3]}}})
	f.Run(settleTimeout)
	return f, gateways, startNewVoter
}

func TestDemotedLeavingVoterVotesAgainUntilItsReplacementDoes(t *testing.T) {
	t.Parallel()
	f, gateways, startNewVoter := startBlockedVoterChange(t)
	startLeavingVoter := f.injectFault(scenario.ActionKill, gateways[2])
	f.Run(longOutage)
	startLeavingVoter()
	f.Run(30 * time.Second)
	startStayingVoter := f.injectFault(scenario.ActionKill, gateways[1])
	f.Run(settleTimeout)
	f.closeZoneAs(gateways[0], "door")
	startStayingVoter()
	startNewVoter()
	f.changeVoters(transferTimeout, "s00", gateways[0], gateways[1], gateways[3])
}

func TestChangeOfVotersContinuesInALaterHistory(t *testing.T) {
	t.Parallel()
	for name, isRestore := range map[string]bool{"recovery": false, "restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, gateways, startNewVoter := startBlockedVoterChange(t)
			backup, restart := f.writeBackup("s00"), f.cutPower(gateways[1:3]...)
			f.injectFault(scenario.ActionWipe, gateways[0])()
			restart()
			startNewVoter()
			if f.Run(settleTimeout); isRestore {
				f.restoreBackup("s00", backup)
			} else {
				f.recoverSite("s00")
			}
			f.Run(30 * time.Second)
			if voters := f.listVoterHealth(); len(voters) != 3 || slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool { return voter.Name == gateways[2] }) {
				t.Errorf("the voters are %+v, expected three without %s", voters, gateways[2])
			}
		})
	}
}
