package systemtest

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// mustCallGateway is mustCall for s00 through one gateway.
func (f *testFleet) mustCallGateway(gateway string, operation ledger.Operation) *ledger.Response {
	f.t.Helper()
	response := f.tryCall(gateway, "s00", ledger.Request{Operation: operation}, settleTimeout)
	if response == nil || response.Err != nil {
		f.t.Fatalf("%s answers %T with %+v", gateway, operation, response)
	}
	return response
}

// getClosureIDs returns the closure ID of each holder of z00.
func (f *testFleet) getClosureIDs(gateway string) map[string]string {
	f.t.Helper()
	ids := map[string]string{}
	for _, holder := range f.mustCallGateway(gateway, &ledger.ZonesQuery{}).Zones.Zones[0].Holders {
		ids[holder.Name] = holder.ClosureID
	}
	return ids
}

// recoverAndRelease forces a recovery on gateway, and releases the closure that follows it. Robots that are cut off are declared immobilized for that.
func (f *testFleet) recoverAndRelease(gateway string) {
	f.t.Helper()
	f.Run(settleTimeout)
	f.mustCallGateway(gateway, newRecovery())
	f.Run(settleTimeout)
	f.waitUntil(settleTimeout, "recovery is released", func() bool {
		for _, name := range f.listNodes("") {
			if strings.HasPrefix(name, "s00-robot") && f.GetHealth(name).Primary != gateway {
				f.mustCallGateway(gateway, &ledger.Immobilize{Name: name, Duration: time.Second, Reason: "cut off"})
			}
		}
		id := f.getClosureIDs(gateway)[ledger.RecoveryHolder]
		release := &ledger.ReleaseZone{Zone: "z00", Holder: ledger.RecoveryHolder, ClosureID: id, IsAdministrator: true}
		response := f.tryCall(gateway, "s00", ledger.Request{Operation: release}, settleTimeout)
		if response == nil || response.Err != nil && response.Err.Code != ledger.Unavailable {
			f.t.Fatalf("%s answers the release with %+v", gateway, response)
		}
		return response.Err == nil
	})
}

func TestSurvivorOfAnEarlierRecoveryDoesNotReplaceTheRunningLedger(t *testing.T) {
	t.Parallel()
	for _, publishCount := range []int{0, 60} {
		for _, newerRosterIndex := range []int{-1, 0, 1} {
			t.Run(fmt.Sprintf("publishes=%d newer_roster=%d", publishCount, newerRosterIndex), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
				gateways := f.listNodes("s00-gateway")
				f.injectFault(scenario.ActionKill, gateways[2])
				startOther := f.injectFault(scenario.ActionKill, gateways[1])
				for index, survivor := range gateways[:2] {
					f.recoverAndRelease(survivor)
					if index == newerRosterIndex {
						f.mustCallGateway(survivor, &ledger.RevokeToken{ID: "token"})
					}
					if index == 0 {
						for range publishCount {
							f.mustCallGateway(survivor, f.buildPublish(ledger.Publish{To: "class=gateway"}))
						}
						startSecond := startOther
						startOther = f.injectFault(scenario.ActionKill, survivor)
						startSecond()
					}
				}
				expected := f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"}).ClosureID
				for _, step := range []string{"the return of the first survivor", "an outage of the second"} {
					startOther()
					f.Run(settleTimeout)
					if actual := f.getClosureIDs(gateways[1]); actual["door"] != expected {
						t.Fatalf("after %s the closures are %v, expected %s of door", step, actual, expected)
					}
					startOther = f.injectFault(scenario.ActionKill, gateways[1])
					f.Run(settleTimeout)
				}
			})
		}
	}
}

func TestClosureOfAForkClosesTheZonesOnceTheForkEnds(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted=%t", isRestarted), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{})
			gateways := f.listNodes("s00-gateway")
			f.cutPaths(gateways[:1], gateways[1:])
			f.recoverAndRelease(gateways[0])
			f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
			if isRestarted {
				f.injectFault(scenario.ActionKill, gateways[1:]...)()
			}
			f.Run(settleTimeout)
			f.SetFilter(nil)
			f.Run(settleTimeout)
			for _, gateway := range gateways {
				if actual := f.getClosureIDs(gateway); actual[ledger.RecoveryHolder] == "" {
					t.Errorf("%s reports the closures %v, expected one of %s", gateway, actual, ledger.RecoveryHolder)
				}
			}
		})
	}
}

func TestVotersThatWereOffDuringARecoveryCloseNoZone(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths(gateways[:1], gateways[1:])
	f.Run(settleTimeout)
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	restart := f.injectFault(scenario.ActionKill, gateways[1:]...)
	f.SetFilter(nil)
	f.recoverAndRelease(gateways[0])
	restart()
	f.Run(settleTimeout)
	f.changeVoters(settleTimeout, "s00", gateways...)
	f.Run(settleTimeout)
	if actual := f.getClosureIDs(gateways[0]); len(actual) > 0 {
		t.Errorf("the closures are %v, expected none", actual)
	}
}

func TestTwoRunningRecoveriesCloseTheZonesOnceTheyMeet(t *testing.T) {
	t.Parallel()
	for _, newerRosterIndex := range []int{-1, 0, 1} {
		for _, restartedIndex := range []int{-1, 0, 1} {
			t.Run(fmt.Sprintf("newer_roster=%d restarted=%d", newerRosterIndex, restartedIndex), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
				gateways := f.listNodes("s00-gateway")
				f.injectFault(scenario.ActionKill, gateways[2])
				f.cutPaths(gateways[:1], gateways[1:])
				f.recoverAndRelease(gateways[0])
				f.recoverAndRelease(gateways[1])
				for index, survivor := range gateways[:2] {
					f.mustCallGateway(survivor, &ledger.CloseZone{Zone: "z00", Holder: survivor})
					if index == newerRosterIndex {
						f.mustCallGateway(survivor, &ledger.RevokeToken{ID: "token"})
					}
					if index == restartedIndex {
						f.Run(time.Second)
						f.injectFault(scenario.ActionKill, survivor)()
					}
				}
				f.SetFilter(nil)
				f.Run(2 * settleTimeout)
				first, second := f.getClosureIDs(gateways[0]), f.getClosureIDs(gateways[1])
				if !maps.Equal(first, second) || first[ledger.RecoveryHolder] == "" || len(first) != 2 {
					t.Errorf("the closures are %v and %v, expected twice that of one survivor and of %s", first, second, ledger.RecoveryHolder)
				}
			})
		}
	}
}

func TestSurvivorOfMoreRecoveriesDoesNotReplaceTheRunningLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	startSecond, startThird := f.injectFault(scenario.ActionKill, gateways[1]), f.injectFault(scenario.ActionKill, gateways[2])
	f.injectFault(scenario.ActionKill, gateways[0])()
	startThird()
	f.recoverAndRelease(gateways[0])
	f.injectFault(scenario.ActionKill, gateways[2])
	f.recoverAndRelease(gateways[0])
	startFirst := f.injectFault(scenario.ActionKill, gateways[0])
	startSecond()
	f.recoverAndRelease(gateways[1])
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	startFirst()
	f.Run(settleTimeout)
	closures := f.getClosureIDs(gateways[1])
	if len(closures) == 0 {
		t.Fatal("the closure is lost, and z00 is open")
	}
	if closures["door"] == "" {
		t.Errorf("the closure of door is lost, and z00 has only %v", closures)
	}
}

// startRivalHistories recovers each of the first two of five gateways as often as recoveryCounts says, while the other is off.
// Each closes z00 in its own name. The second then runs with the last two gateways, which were never voters.
func startRivalHistories(t *testing.T, recoveryCounts [2]int) (f *testFleet, startFirst func()) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		setInitialRoster(config, 1, 5, 0, 1, 2)
	}})
	gateways := f.listNodes("s00-gateway")
	startSpares := f.injectFault(scenario.ActionKill, gateways[3:]...)
	startSecond := f.injectFault(scenario.ActionKill, gateways[1])
	startThird := f.injectFault(scenario.ActionWipe, gateways[2])
	for index, survivor := range gateways[:2] {
		f.recoverAndRelease(survivor)
		for range recoveryCounts[index] - 1 {
			startThird()
			f.mustCallGateway(survivor, &ledger.SetVoters{Names: []string{survivor, gateways[2]}})
			f.Run(settleTimeout)
			startThird = f.injectFault(scenario.ActionWipe, gateways[2])
			f.recoverAndRelease(survivor)
		}
		f.mustCallGateway(survivor, &ledger.CloseZone{Zone: "z00", Holder: survivor})
		if index == 0 {
			for tokenIndex := range 5 {
				f.mustCallGateway(survivor, &ledger.RevokeToken{ID: fmt.Sprint("token", tokenIndex)})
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

// requireHistoryOf requires that both survivors answer with the closure of expected, also after its restart.
func (f *testFleet) requireHistoryOf(expected string) {
	f.t.Helper()
	for range 2 {
		f.Run(3 * settleTimeout)
		for _, gateway := range f.listNodes("s00-gateway")[:2] {
			if closures := f.getClosureIDs(gateway); closures[expected] == "" {
				f.t.Fatalf("%s reports the closures %v, expected that of %s", gateway, closures, expected)
			}
		}
		f.injectFault(scenario.ActionKill, expected)()
	}
	f.Run(settleTimeout)
}

func TestHistoryWhoseLossWasAcceptedNeverReturns(t *testing.T) {
	t.Parallel()
	for _, recoveryCounts := range [][2]int{{1, 1}, {2, 1}, {1, 2}} {
		for _, voterCount := range []int{1, 3} {
			for _, fault := range []string{"none", "restart", "failed voter"} {
				t.Run(fmt.Sprintf("recoveries=%v voters=%d fault=%s", recoveryCounts, voterCount, fault), func(t *testing.T) {
					t.Parallel()
					f, startFirst := startRivalHistories(t, recoveryCounts)
					gateways := f.listNodes("s00-gateway")
					voters := []string{gateways[1], gateways[3], gateways[4]}
					f.mustCallGateway(gateways[1], &ledger.SetVoters{Names: voters[:voterCount]})
					f.Run(settleTimeout)
					switch fault {
					case "restart":
						f.injectFault(scenario.ActionPowerLoss, voters...)()
						startFirst()
					case "failed voter":
						startVoter := f.injectFault(scenario.ActionKill, gateways[4])
						startFirst()
						f.Run(3 * settleTimeout)
						startVoter()
					default:
						startFirst()
					}
					f.requireHistoryOf(gateways[1])
					f.changeVoters(settleTimeout, "s00", gateways[0], gateways[1], gateways[3])
					f.requireHistoryOf(gateways[1])
				})
			}
		}
	}
}

func TestEarlierSurvivorContinuesOnlyIfItHasRunForAMinute(t *testing.T) {
	t.Parallel()
	for expectedIndex, uptime := range []time.Duration{time.Minute, 5 * time.Second} {
		f, startFirst := startRivalHistories(t, [2]int{1, 2})
		gateways := f.listNodes("s00-gateway")
		f.injectFault(scenario.ActionKill, gateways[3:]...)
		startSecond := f.injectFault(scenario.ActionKill, gateways[1])
		startFirst()
		f.Run(uptime)
		startSecond()
		f.requireHistoryOf(gateways[expectedIndex])
	}
}

func TestSurvivorThatStartsCutOffDoesNotReplaceTheRunningLedger(t *testing.T) {
	t.Parallel()
	for _, recoveryCounts := range [][2]int{{1, 1}, {2, 1}, {3, 1}, {1, 2}} {
		for _, voterCount := range []int{1, 3} {
			for _, fault := range []string{"none", "restart", "failed voter"} {
				t.Run(fmt.Sprintf("recoveries=%v voters=%d fault=%s", recoveryCounts, voterCount, fault), func(t *testing.T) {
					t.Parallel()
					f, startFirst := startRivalHistories(t, recoveryCounts)
					gateways := f.listNodes("s00-gateway")
					f.mustCallGateway(gateways[1], &ledger.SetVoters{Names: []string{gateways[1], gateways[3], gateways[4]}[:voterCount]})
					f.Run(settleTimeout)
					f.cutPaths(gateways[:1], gateways[1:])
					startFirst()
					f.Run(settleTimeout)
					f.SetFilter(nil)
					switch fault {
					case "restart":
						f.injectFault(scenario.ActionPowerLoss, excludeNames(gateways, gateways[2])...)()
					case "failed voter":
						startVoter := f.injectFault(scenario.ActionKill, gateways[4])
						f.Run(3 * settleTimeout)
						response := f.tryCall(gateways[0], "s00", ledger.Request{Operation: &ledger.ZonesQuery{}}, time.Second)
						if response != nil && response.Err == nil && f.getClosureIDs(gateways[0])[gateways[1]] == "" {
							t.Error("the earlier history still answers")
						}
						startVoter()
					}
					f.requireHistoryOf(gateways[1])
					if closures := f.getClosureIDs(gateways[1]); closures[ledger.RecoveryHolder] == "" {
						t.Errorf("z00 has only %v, expected a declared loss too", closures)
					}
				})
			}
		}
	}
}

func TestLaterRecoveryThatHasLongStoppedDoesNotReturnAtARestart(t *testing.T) {
	t.Parallel()
	for _, hasMet := range []bool{false, true} {
		t.Run(fmt.Sprintf("met=%t", hasMet), func(t *testing.T) {
			t.Parallel()
			f, startFirst := startRivalHistories(t, [2]int{2, 1})
			gateways := f.listNodes("s00-gateway")
			f.injectFault(scenario.ActionKill, gateways[3:]...)
			startSecond := f.injectFault(scenario.ActionKill, gateways[1])
			startFirst()
			f.Run(2 * time.Minute)
			if hasMet {
				startSecond()
				f.Run(settleTimeout)
				startSecond = func() {}
			} else {
				f.mustCallGateway(gateways[0], &ledger.CloseZone{Zone: "z00", Holder: "door"})
			}
			f.injectFault(scenario.ActionKill, gateways[0])()
			startSecond()
			f.requireHistoryOf(gateways[0])
		})
	}
}

func TestVotersOfAnEarlierRecoveryThatReturnTogetherDoNotReplaceTheRunningLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}})
	gateways := f.listNodes("s00-gateway")
	startLast := f.injectFault(scenario.ActionKill, gateways[4])
	for _, lost := range gateways[2:4] {
		f.injectFault(scenario.ActionKill, lost)
		f.injectFault(scenario.ActionKill, gateways[:2]...)()
		f.recoverAndRelease(gateways[0])
	}
	startFirst := f.injectFault(scenario.ActionKill, gateways[:2]...)
	startLast()
	f.recoverAndRelease(gateways[4])
	f.mustCallGateway(gateways[4], &ledger.CloseZone{Zone: "z00", Holder: gateways[4]})
	f.cutPaths(gateways[:2], gateways[2:])
	startFirst()
	f.Run(time.Second)
	f.SetFilter(nil)
	f.requireHistoryOf(gateways[4])
}
