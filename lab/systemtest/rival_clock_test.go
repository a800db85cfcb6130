package systemtest

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// setClockOffset shifts the wall clocks of the named nodes for the rest of the test.
func (f *testFleet) setClockOffset(offset time.Duration, names ...string) {
	f.Apply(scenario.Fault{Action: scenario.ActionClockSkew, Offset: offset}, names...)
}

func TestWallClockThatWentBackDoesNotChooseTheEarlierRecovery(t *testing.T) {
	t.Parallel()
	for _, recoveryCounts := range [][2]int{{1, 1}, {2, 1}, {1, 2}} {
		for _, offsets := range [][2]time.Duration{{-time.Hour, 0}, {0, -time.Hour}, {-time.Hour, -30 * time.Minute}, {-30 * time.Minute, -time.Hour}} {
			for _, fault := range []string{"none", "restart", "cut off"} {
				t.Run(fmt.Sprintf("recoveries=%v offsets=%v fault=%s", recoveryCounts, offsets, fault), func(t *testing.T) {
					t.Parallel()
					f, startFirst := startRivalHistories(t, recoveryCounts)
					gateways := f.listNodes("s00-gateway")
					f.setClockOffset(offsets[0], gateways[0])
					f.setClockOffset(offsets[1], gateways[1])
					switch fault {
					case "restart":
						f.injectFault(scenario.ActionKill, gateways[1])()
					case "cut off":
						f.cutPaths(gateways[:1], gateways[1:])
					}
					startFirst()
					f.Run(settleTimeout)
					f.SetFilter(nil)
					f.requireHistoryOf(gateways[1])
				})
			}
		}
	}
}

// startRivalsWithSlowClock recovers the first of three gateways, and then the second with a wall clock that is 2 h behind the first's. The second closes z00.
func startRivalsWithSlowClock(t *testing.T) (f *testFleet, startFirst func()) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	f.injectFault(scenario.ActionKill, gateways[2])
	startSecond := f.injectFault(scenario.ActionKill, gateways[1])
	f.setClockOffset(time.Hour, gateways[0])
	f.recoverAndRelease(gateways[0])
	startFirst = f.injectFault(scenario.ActionKill, gateways[0])
	f.setClockOffset(-time.Hour, gateways[1])
	startSecond()
	f.recoverAndRelease(gateways[1])
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: gateways[1]})
	return f, startFirst
}

func TestRecoveryOnAWallClockThatIsAlreadyBehindPrevails(t *testing.T) {
	t.Parallel()
	f, startFirst := startRivalsWithSlowClock(t)
	startFirst()
	f.requireHistoryOf(f.listNodes("s00-gateway")[1])
}

func TestEstablishedHistoryWithASlowClockDoesNotRepeatItsRecovery(t *testing.T) {
	t.Parallel()
	f, startFirst := startRivalsWithSlowClock(t)
	gateways := f.listNodes("s00-gateway")
	f.Run(time.Minute)
	f.setClockOffset(-time.Hour, gateways[0])
	startFirst()
	f.Run(settleTimeout)
	expected := f.getClosureIDs(gateways[1])
	f.Run(settleTimeout)
	if actual := f.getClosureIDs(gateways[1]); actual[gateways[1]] == "" || !maps.Equal(actual, expected) {
		t.Errorf("the closures are %v, expected %v with that of %s", actual, expected, gateways[1])
	}
}

func TestWallClockThatStoodStillDoesNotChooseTheEarlierRecovery(t *testing.T) {
	t.Parallel()
	f, startFirst := startRivalHistories(t, [2]int{1, 1})
	gateways := f.listNodes("s00-gateway")
	f.Run(2 * time.Minute)
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	f.setClockOffset(-2*time.Minute-2*settleTimeout, gateways[0])
	f.injectFault(scenario.ActionKill, gateways[1])()
	startFirst()
	f.Run(3 * settleTimeout)
	var symptom error
	if closures := f.getClosureIDs(gateways[1]); closures["door"] == "" {
		symptom = fmt.Errorf("the closure of door is lost, and z00 has only %v", closures)
	}
	knownbug.ExpectFailure(t, "t-history-2", symptom)
}

func TestRecoveryOnASlowWallClockPrevailsAfterThatClockRestarts(t *testing.T) {
	t.Parallel()
	f, startFirst := startRivalsWithSlowClock(t)
	later := f.listNodes("s00-gateway")[1]
	startLater := f.injectFault(scenario.ActionKill, later)
	f.setClockOffset(-time.Minute, later)
	startFirst()
	f.Run(time.Second)
	startLater()
	f.Run(3 * settleTimeout)
	var symptom error
	if closures := f.getClosureIDs(later); closures[later] == "" {
		symptom = fmt.Errorf("the closure of %s is lost, and z00 has only %v", later, closures)
	}
	knownbug.ExpectFailure(t, "t-history-2", symptom)
}

func TestClosureOfAForkClosesTheZonesAfterTheWallClockWentBack(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths(gateways[:1], gateways[1:])
	f.recoverAndRelease(gateways[0])
	f.setClockOffset(-time.Hour, gateways[0])
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	f.SetFilter(nil)
	f.Run(settleTimeout)
	f.requireRecoveryClosure(gateways[0])
}

func TestClosureOfAForkClosesTheZonesWithAnOffsetBetweenVoters(t *testing.T) {
	t.Parallel()
	t.Run("the fork's leader is behind and then lost", func(t *testing.T) {
		t.Parallel()
		f := startFleet(t, fleetOptions{})
		gateways := f.listNodes("s00-gateway")
		leader := f.findLeader("s00")
		followers := excludeNames(gateways, leader)
		f.setClockOffset(-time.Hour, leader)
		f.cutPaths(followers[:1], []string{leader, followers[1]})
		f.recoverAndRelease(followers[0])
		f.mustCallGateway(leader, &ledger.CloseZone{Zone: "z00", Holder: "door"})
		f.Run(time.Second)
		f.injectFault(scenario.ActionKill, leader)
		f.Run(settleTimeout)
		f.SetFilter(nil)
		f.Run(settleTimeout)
		var symptom error
		if closures := f.getClosureIDs(followers[0]); closures[ledger.RecoveryHolder] == "" {
			symptom = fmt.Errorf("the closure of door is lost, and z00 has only %v", closures)
		}
		knownbug.ExpectFailure(t, "clocks-1", symptom)
	})
	t.Run("the next leader of the recovered history is behind", func(t *testing.T) {
		t.Parallel()
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
			setInitialRoster(config, 1, 5, 0, 1, 2)
		}})
		gateways := f.listNodes("s00-gateway")
		forked, recovered := gateways[1:3], []string{gateways[0], gateways[3], gateways[4]}
		f.setClockOffset(-2*time.Minute, recovered[1:]...)
		f.cutPaths(forked, recovered)
		f.recoverAndRelease(recovered[0])
		f.mustCallGateway(recovered[0], &ledger.SetVoters{Names: recovered})
		f.Run(settleTimeout)
		f.mustCallGateway(forked[0], &ledger.CloseZone{Zone: "z00", Holder: "door"})
		startFork := f.injectFault(scenario.ActionKill, forked...)
		f.injectFault(scenario.ActionKill, recovered[0])
		f.Run(3 * time.Minute)
		f.SetFilter(nil)
		startFork()
		f.Run(settleTimeout)
		f.requireRecoveryClosure(recovered[1])
	})
}

func (f *testFleet) requireRecoveryClosure(gateway string) {
	f.t.Helper()
	if actual := f.getClosureIDs(gateway); actual[ledger.RecoveryHolder] == "" {
		f.t.Fatalf("%s reports the closures %v, expected one of %s", gateway, actual, ledger.RecoveryHolder)
	}
}

func TestClosureOfAForkClosesTheZonesAfterARestartWithAnOffsetBetweenVoters(t *testing.T) {
	t.Parallel()
	hasRecoveryClosure := func(offset time.Duration) bool {
		f := startFleet(t, fleetOptions{})
		leader := f.findLeader("s00")
		followers := excludeNames(f.listNodes("s00-gateway"), leader)
		f.setClockOffset(offset, leader)
		f.cutPaths(followers[:1], []string{leader, followers[1]})
		f.recoverAndRelease(followers[0])
		f.mustCallGateway(leader, &ledger.CloseZone{Zone: "z00", Holder: "door"})
		f.Run(time.Second)
		f.injectFault(scenario.ActionKill, leader)
		f.injectFault(scenario.ActionKill, followers[1])()
		f.Run(settleTimeout)
		f.SetFilter(nil)
		f.Run(settleTimeout)
		return f.getClosureIDs(followers[0])[ledger.RecoveryHolder] != ""
	}
	if !hasRecoveryClosure(0) {
		t.Fatal("z00 has no closure of recovery although all wall clocks agree")
	}
	var symptom error
	if !hasRecoveryClosure(-time.Hour) {
		symptom = errors.New("the closure of door is lost, and z00 has no closure of recovery")
	}
	knownbug.ExpectFailure(t, "clocks-1", symptom)
}
