package systemtest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (f *testFleet) closeZoneAs(gateway, holder string) {
	f.t.Helper()
	f.mustCallGateway(gateway, &protocol.CloseZone{Zone: "z00", Holder: holder})
}

// requireState checks the phase and the holders of z00 that gateway reports.
func (f *testFleet) requireState(gateway string, expectedPhase protocol.Phase, expectedHolders ...string) {
	f.t.Helper()
	phase := f.mustCallGateway(gateway, &protocol.HealthQuery{}).Health.Phase
	holders := slices.Sorted(maps.Keys(f.getClosureIDs(gateway)))
	if phase.Phase != expectedPhase || !slices.Equal(holders, expectedHolders) {
		f.t.Fatalf("t=%v: %s reports the phase %s (%s) and the holders %v, expected %s and %v",
			f.Now(), gateway, phase.Phase, phase.Reason, holders, expectedPhase, expectedHolders)
	}
}

// requireNoLedger checks that no ledger answers through gateway, and what `kernwick sites` says there.
func (f *testFleet) requireNoLedger(gateway string, expected charter.Condition) {
	f.t.Helper()
	if response := f.tryCall(gateway, "s00", protocol.Request{Operation: &protocol.HealthQuery{}}, settleTimeout); response != nil {
		f.t.Fatalf("t=%v: a ledger answers through %s with %+v", f.Now(), gateway, response.Health)
	}
	if diagnosis := f.diagnoseSite(gateway, "s00"); diagnosis.Condition != expected {
		f.t.Fatalf("t=%v: %s has the diagnosis %+v, expected %s", f.Now(), gateway, diagnosis, expected)
	}
}

// requireRefusedHistory checks that request fails through gateway with a conflict that has expectedText.
func (f *testFleet) requireRefusedHistory(gateway string, request charter.Request, expectedText string) {
	f.t.Helper()
	response := f.tryCall(gateway, "s00", protocol.Request{Operation: &protocol.BeginHistory{Request: request}}, settleTimeout)
	if response == nil || response.Err == nil || response.Err.Code != protocol.Conflict || !strings.Contains(response.Err.Detail, expectedText) {
		f.t.Fatalf("%s answers %+v with %+v, expected a conflict with %q", gateway, request, response, expectedText)
	}
}

func startFiveGatewaysWithThreeVoters(t *testing.T) (*testFleet, []string) {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		setInitialRoster(config, 1, 5, 0, 1, 2)
	}})
	return f, f.listNodes("s00-gateway")
}

// startTwoRecoveries recovers each of the first two of five gateways as often as recoveryCounts says, while the other
// is off. Each closes z00 in its own name. The second then runs with the last two gateways, which were never voters.
func startTwoRecoveries(t *testing.T, recoveryCounts [2]int, hasDirectory bool) (f *testFleet, startFirst func()) {
	f, gateways := startFiveGatewaysWithThreeVoters(t)
	f.hasFleetDirectory = hasDirectory
	startSpares := f.injectFault(scenario.ActionKill, gateways[3:]...)
	startSecond := f.injectFault(scenario.ActionKill, gateways[1])
	startThird := f.injectFault(scenario.ActionWipe, gateways[2])
	for index, survivor := range gateways[:2] {
		f.recoverAndResume(survivor)
		for range recoveryCounts[index] - 1 {
			startThird()
			f.mustCallGateway(survivor, &protocol.SetVoters{Names: []string{survivor, gateways[2]}})
			f.Run(settleTimeout)
			startThird = f.injectFault(scenario.ActionWipe, gateways[2])
			f.recoverAndResume(survivor)
		}
		f.closeZoneAs(survivor, survivor)
		if index == 0 {
			// The earlier history has the newer roster and the longer log.
			for tokenIndex := range 5 {
				f.mustCallGateway(survivor, &protocol.RevokeToken{ID: fmt.Sprint("token", tokenIndex)})
			}
			f.Run(time.Second)
			startFirst = f.injectFault(scenario.ActionKill, survivor)
			startSecond()
		}
	}
	startSpares()
	f.Run(settleTimeout)
	return f, startFirst
}

// requireHeldHistoryOf requires that both survivors answer with the closure of expected alone, also after its restart.
// The ledger is held, because the other survivor's log has entries that it lacks.
func (f *testFleet) requireHeldHistoryOf(expected string) {
	f.t.Helper()
	for range 2 {
		f.Run(2 * settleTimeout)
		for _, gateway := range f.listNodes("s00-gateway")[:2] {
			f.requireState(gateway, protocol.PhaseHeld, expected)
		}
		f.injectFault(scenario.ActionKill, expected)()
	}
	f.Run(settleTimeout)
}

// meetings are the ways in which the survivor of the first recovery meets the voters of the second.
var meetings = map[string]func(f *testFleet, gateways []string, startFirst func()){
	"at once": func(_ *testFleet, _ []string, startFirst func()) { startFirst() },
	"in a cold start": func(f *testFleet, gateways []string, startFirst func()) {
		f.injectFault(scenario.ActionPowerLoss, gateways[1], gateways[3], gateways[4])()
		startFirst()
	},
	"while a voter is down": func(f *testFleet, gateways []string, startFirst func()) {
		startVoter := f.injectFault(scenario.ActionKill, gateways[4])
		startFirst()
		f.Run(3 * settleTimeout)
		startVoter()
	},
	"after both have run": func(f *testFleet, gateways []string, startFirst func()) {
		f.cutPaths(gateways[:1], gateways[1:])
		startFirst()
		f.Run(settleTimeout)
		f.mustCallGateway(gateways[0], f.buildPublish(protocol.Publish{To: "class=gateway"}))
		f.SetFilter(nil)
	},
	"after the first has run alone for minutes": func(f *testFleet, gateways []string, startFirst func()) {
		startSecond := f.injectFault(scenario.ActionKill, gateways[1], gateways[3], gateways[4])
		startFirst()
		f.Run(2 * time.Minute)
		startSecond()
	},
}

func TestLaterRecoveryContinuesWhereverItMeetsAnEarlierOne(t *testing.T) {
	t.Parallel()
	for _, recoveryCounts := range [][2]int{{1, 1}, {3, 1}, {1, 2}} {
		for _, voterCount := range []int{1, 3} {
			for name, meet := range meetings {
				t.Run(fmt.Sprintf("recoveries=%v voters=%d %s", recoveryCounts, voterCount, name), func(t *testing.T) {
					t.Parallel()
					f, startFirst := startTwoRecoveries(t, recoveryCounts, true)
					gateways := f.listNodes("s00-gateway")
					f.mustCallGateway(gateways[1], &protocol.SetVoters{Names: []string{gateways[1], gateways[3], gateways[4]}[:voterCount]})
					f.Run(settleTimeout)
					meet(f, gateways, startFirst)
					f.requireHeldHistoryOf(gateways[1])
					if !f.getGossipedRoster(gateways[1], "s00").IsTokenRevoked("token4") {
						t.Error("the later history has not repeated the revocations of the earlier one")
					}
					f.changeVoters(settleTimeout, "s00", gateways[0], gateways[1], gateways[3])
					f.requireHeldHistoryOf(gateways[1])
				})
			}
		}
	}
}

func TestWallClocksDoNotChooseBetweenRecoveries(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{
		{-time.Hour, 0}, {0, -time.Hour}, {time.Hour, -time.Hour}, {-30 * time.Minute, -time.Hour}, {-2*time.Minute - 2*settleTimeout, 0}, {0, time.Hour},
	} {
		for name, meet := range meetings {
			t.Run(fmt.Sprintf("offsets=%v %s", offsets, name), func(t *testing.T) {
				t.Parallel()
				f, startFirst := startTwoRecoveries(t, [2]int{1, 1}, true)
				gateways := f.listNodes("s00-gateway")
				f.setClockOffset(offsets[0], gateways[0])
				f.setClockOffset(offsets[1], gateways[1])
				meet(f, gateways, startFirst)
				f.requireHeldHistoryOf(gateways[1])
			})
		}
	}
}

func TestTwoRecoveriesWithOneNumberStopBothUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	for name, meet := range meetings {
		for sourceIndex := range 2 {
			t.Run(fmt.Sprintf("%s source=%d", name, sourceIndex), func(t *testing.T) {
				t.Parallel()
				f, startFirst := startTwoRecoveries(t, [2]int{1, 1}, false)
				gateways := f.listNodes("s00-gateway")
				meet(f, gateways, startFirst)
				for range 2 {
					f.Run(settleTimeout)
					f.requireNoLedger(gateways[0], charter.NeedsRecovery)
					f.requireNoLedger(gateways[1], charter.NeedsRecovery)
					f.cutPower(gateways[:2]...)()
				}
				f.requireRefusedHistory(gateways[3], charter.Request{Kind: charter.Recover}, "--source")
				source := gateways[sourceIndex]
				if planned := f.recoverThrough(gateways[3], "s00", charter.Request{Source: source}); planned.History.Number != 3 {
					t.Errorf("the recovery began history %v, expected number 3", planned.History)
				}
				f.Run(settleTimeout)
				for _, gateway := range gateways[:2] {
					f.requireState(gateway, protocol.PhaseHeld, source)
				}
			})
		}
	}
}

// Without the fleet directory, the recovery that an operator ran last can have the lower number.
func TestHigherNumberStopsALaterRecoveryThatLackedTheCounter(t *testing.T) {
	t.Parallel()
	f, startFirst := startTwoRecoveries(t, [2]int{2, 1}, false)
	gateways := f.listNodes("s00-gateway")
	startFirst()
	f.requireHeldHistoryOf(gateways[0])
	if count := len(f.listFilesContaining(gateways[1], voterrecord.FormatLogName(1)+"~raft")); count == 0 {
		t.Errorf("%s has not kept the log of its superseded history", gateways[1])
	}
}

func TestClosureOfAnExcludedMajorityHoldsTheSiteOnceTheyMeet(t *testing.T) {
	t.Parallel()
	for name, endFork := range map[string]func(f *testFleet, leader, follower string){
		"running":          func(*testFleet, string, string) {},
		"restarted":        func(f *testFleet, leader, follower string) { f.injectFault(scenario.ActionKill, leader, follower)() },
		"without a leader": func(f *testFleet, leader, _ string) { f.injectFault(scenario.ActionKill, leader) },
		"restarted without a leader": func(f *testFleet, leader, follower string) {
			f.injectFault(scenario.ActionKill, leader)
			f.injectFault(scenario.ActionKill, follower)()
		},
	} {
		for _, offsets := range [][2]time.Duration{{0, 0}, {-time.Hour, 0}, {0, -time.Hour}} {
			t.Run(fmt.Sprintf("%s offsets=%v", name, offsets), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{})
				leader := f.findLeader("s00")
				followers := excludeNames(f.listNodes("s00-gateway"), leader)
				survivor, robots := followers[0], f.listNodes("s00-robot")
				f.setClockOffset(offsets[0], leader)
				f.cutPaths(append(robots, survivor), []string{leader, followers[1]})
				f.recoverAndResume(survivor)
				f.setClockOffset(offsets[1], survivor)
				f.closeZoneAs(leader, "door")
				f.Run(time.Second)
				endFork(f, leader, followers[1])
				f.Run(settleTimeout)
				f.requireState(survivor, protocol.PhaseServing)
				f.SetFilter(nil)
				f.Run(settleTimeout)
				f.requireState(survivor, protocol.PhaseHeld)
				f.requireState(followers[1], protocol.PhaseHeld)
				// Each voter and position holds the site once.
				f.resumeThrough(survivor)
				f.injectFault(scenario.ActionKill, followers[1])()
				f.Run(settleTimeout)
				f.requireState(followers[1], protocol.PhaseServing)
			})
		}
	}
}

func TestExcludedVotersHoldTheSiteOnlyIfTheyHaveFurtherEntries(t *testing.T) {
	t.Parallel()
	for hasFurtherEntries, expected := range map[bool]protocol.Phase{false: protocol.PhaseServing, true: protocol.PhaseHeld} {
		t.Run(fmt.Sprint(hasFurtherEntries), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{})
			survivor := f.findLeader("s00")
			others := excludeNames(f.listNodes("s00-gateway"), survivor)
			if hasFurtherEntries {
				f.cutPaths([]string{survivor}, others)
				f.Run(settleTimeout)
				f.closeZoneAs(others[0], "door")
			}
			restart := f.injectFault(scenario.ActionKill, others...)
			f.SetFilter(nil)
			f.recoverAndResume(survivor)
			restart()
			f.Run(settleTimeout)
			f.changeVoters(settleTimeout, "s00", append(others, survivor)...)
			f.cutPower(append(others, survivor)...)()
			f.Run(settleTimeout)
			f.requireState(survivor, expected)
		})
	}
}

func TestBackupOfAnEarlierHistoryDoesNotReplaceAReinstalledLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	f.hasFleetDirectory = true
	gateways := f.listNodes("s00-gateway")
	startOthers := f.injectFault(scenario.ActionWipe, gateways[1:]...)
	f.recoverAndResume(gateways[0])
	startOthers()
	f.changeVoters(settleTimeout, "s00", gateways...)
	backup := f.GetDisk(gateways[0]).Clone()

	f.injectFault(scenario.ActionWipe, gateways...)()
	f.requireNoLedger(gateways[0], charter.NeedsStart)
	f.recoverAndResume(gateways[0])
	f.closeZoneAs(gateways[1], "door")
	requireNoError(t, f.RestartOnDisk(gateways[0], backup))
	f.Run(settleTimeout)
	f.waitUntilRedundant(settleTimeout)
	f.requireState(gateways[0], protocol.PhaseHeld, "door")
}

func TestColdStartIsUnattendedOnlyWithEveryOriginalDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{hasZoneState: true})
	gateways := f.listNodes("s00-gateway")
	f.closeZoneAs(gateways[0], "door")
	f.Run(time.Second)
	f.cutPower(f.listNodes("")...)()
	restartedAt := f.Now()
	f.waitUntil(settleTimeout, "the zone is clear", func() bool {
		return f.mustCallGateway(gateways[0], &protocol.ClearanceQuery{Zone: "z00"}).Clearance.Clear
	})
	if elapsed := f.Now() - restartedAt; elapsed > 5*time.Second {
		t.Errorf("the zone was clear %v after a power cut, expected at most 5s", elapsed)
	}

	startLast := f.cutPower(gateways[2])
	f.cutPower(gateways[:2]...)()
	f.requireNoLedger(gateways[0], charter.Waiting)
	f.SetDisk(gateways[2], store.NewMemFS())
	startLast()
	f.requireNoLedger(gateways[0], charter.NeedsRecovery)
	if f.countLogLines(gateways[2], "kernwick sites recover s00") == 0 {
		t.Errorf("the log of %s does not say what to do", gateways[2])
	}
	f.requireRefusedHistory(gateways[2], charter.Request{Kind: charter.Start}, "has had a history")
	if planned := f.recoverThrough(gateways[2], "s00", charter.Request{}); planned.Continuity != charter.ContinuityMajority || len(planned.Voters) != 3 {
		t.Errorf("the recovery has the charter %+v, expected three voters of which a majority has its disk", planned)
	}
	f.requireState(gateways[2], protocol.PhaseHeld, "door")
}

// interruptCommand sends request through gateway, and cuts the power of victims after delay.
func (f *testFleet) interruptCommand(gateway string, request charter.Request, delay time.Duration, victims []string) {
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: &protocol.BeginHistory{Request: request}}, func(*protocol.Response) {})
	})
	f.Run(delay)
	f.cutPower(victims...)()
	f.Run(settleTimeout)
}

func TestInterruptedStartIsCompletedByARepetition(t *testing.T) {
	t.Parallel()
	for step := range 40 {
		for _, victimCount := range []int{1, 3} {
			delay := time.Duration(step) * 500 * time.Microsecond
			t.Run(fmt.Sprintf("after %v victims=%d", delay, victimCount), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
				gateways := f.listNodes("s00-gateway")
				f.injectFault(scenario.ActionWipe, gateways...)()
				f.Run(time.Second)
				start := charter.Request{Kind: charter.Start}
				f.interruptCommand(gateways[0], start, delay, gateways[:victimCount])
				if condition := f.diagnoseSite(gateways[1], "s00").Condition; condition == charter.NeedsStart {
					f.mustCallGateway(gateways[1], &protocol.BeginHistory{Request: start})
				} else {
					f.requireRefusedHistory(gateways[1], start, "has had a history")
				}
				f.requireState(gateways[2], protocol.PhaseServing)
			})
		}
	}
}

func TestInterruptedRecoveryIsCompletedByARepetition(t *testing.T) {
	t.Parallel()
	// The survey of a site with a silent voter takes this long.
	const surveyDuration = 3500 * time.Millisecond
	for step := range 40 {
		for victimIndex, victimCount := range []int{2, 1} {
			delay := surveyDuration + time.Duration(step)*3*time.Millisecond
			t.Run(fmt.Sprintf("after %v victims=%d", delay, victimCount), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}, gatewayClass: "{formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 1ms, fsync: 3ms}"})
				gateways := f.listNodes("s00-gateway")
				startLagging := f.injectFault(scenario.ActionKill, gateways[1])
				f.closeZoneAs(gateways[0], "door")
				f.injectFault(scenario.ActionWipe, gateways[2])
				startLagging()
				f.Run(settleTimeout)
				f.interruptCommand(gateways[1], charter.Request{Kind: charter.Recover}, delay, gateways[victimIndex:2])
				if f.diagnoseSite(gateways[0], "s00").Condition != charter.Running {
					f.recoverThrough(gateways[0], "s00", charter.Request{})
				}
				f.requireState(gateways[1], protocol.PhaseHeld, "door")
				if wait := f.getPhase("s00").RemainingWait; wait == 0 {
					t.Error("the hold has no wait, although a voter was excluded")
				}
			})
		}
	}
}

func TestRecoveryNeedsNoOtherSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 2}", "{gateway: 3}"}})
	gateway := f.listNodes("s00-gateway")[0]
	f.closeZoneAs(gateway, "door")
	f.Run(time.Second)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.cutPower(gateway)()
	f.recoverAndResume(gateway)
	f.requireState(gateway, protocol.PhaseServing, "door")
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{})

	f.SetFilter(nil)
	f.Run(settleTimeout)
	own := f.getGossipedRoster(gateway, "s00").History()
	for _, other := range f.listNodes("s01-gateway") {
		if actual := f.getGossipedRoster(other, "s00").History(); actual != own || own.Number != 2 {
			t.Errorf("%s follows history %v, expected the recovered one, %v", other, actual, own)
		}
	}
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/safety"})
}

func TestSiteWhoseVotersAreAllLostIsRecoveredOnItsOtherGateways(t *testing.T) {
	t.Parallel()
	f, gateways := startFiveGatewaysWithThreeVoters(t)
	f.enrollScanner("s00", "enrolled")
	f.Run(time.Second)
	f.injectFault(scenario.ActionWipe, gateways[:3]...)
	planned := f.recoverThrough(gateways[3], "s00", charter.Request{})
	if !slices.Equal(planned.ListVoterNames(), gateways[3:]) || !slices.Equal(planned.Excluded, gateways[:3]) {
		t.Errorf("the charter has the voters %v and excludes %v", planned.ListVoterNames(), planned.Excluded)
	}
	f.getMember("s00", "enrolled")
}

func TestReplacedVoterGivesUpItsLog(t *testing.T) {
	t.Parallel()
	f, gateways := startFiveGatewaysWithThreeVoters(t)
	f.closeZoneAs(gateways[0], "door")
	startSecond := f.injectFault(scenario.ActionKill, gateways[1])
	f.changeVoters(settleTimeout, "s00", gateways[2:]...)
	f.Run(settleTimeout)
	startSecond()
	f.Run(settleTimeout)
	for _, former := range gateways[:2] {
		if names := f.listFilesContaining(former, "~raft"); len(names) > 0 {
			t.Errorf("%s is no voter, and still has %v", former, names)
		}
	}
	f.changeVoters(settleTimeout, "s00", gateways[:3]...)
	f.cutPower(gateways...)()
	f.Run(settleTimeout)
	f.requireState(gateways[0], protocol.PhaseServing, "door")
}

// The old disk has a quorum by itself, so it begins an epoch before it hears of the others. They cannot explain that epoch.
func TestSoleVoterWhoseDiskPredatesTheOthersHaltsThemWithoutALoss(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		setInitialRoster(config, 1, 3, 0)
	}})
	gateways := f.listNodes("s00-gateway")
	f.Run(time.Second)
	volume := f.GetDisk(gateways[0]).Clone()
	f.changeVoters(settleTimeout, "s00", gateways...)
	f.closeZoneAs(gateways[0], "door")
	requireNoError(t, f.RestartOnDisk(gateways[0], volume))
	f.Run(settleTimeout)
	f.requireState(gateways[0], protocol.PhaseHalted, "door")
	f.recoverAndResume(gateways[0])
	f.requireState(gateways[0], protocol.PhaseServing, "door")
}

func TestNewerRosterHaltsVotersThatWereRolledBack(t *testing.T) {
	t.Parallel()
	f, gateways := startFiveGatewaysWithThreeVoters(t)
	f.Run(time.Second)
	var volumes []*store.MemFS
	for _, voter := range gateways[:3] {
		volumes = append(volumes, f.GetDisk(voter).Clone())
	}
	f.mustCallGateway(gateways[0], &protocol.RevokeToken{ID: "leaked"})
	f.Run(time.Second)
	restart := f.injectFault(scenario.ActionKill, gateways[:3]...)
	for index, volume := range volumes {
		f.SetDisk(gateways[index], volume)
	}
	restart()
	f.Run(settleTimeout)
	f.requireState(gateways[0], protocol.PhaseHalted)
	if planned := f.recoverSite("s00"); planned.Continuity != charter.ContinuityUnknown {
		t.Errorf("the recovery of a halted ledger has the continuity %d", planned.Continuity)
	}
	f.requireState(gateways[0], protocol.PhaseHeld)
	if !f.getGossipedRoster(gateways[0], "s00").IsTokenRevoked("leaked") {
		t.Error("the recovery has revived the token")
	}
}
