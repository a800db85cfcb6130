package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// demotionTime covers the minute after which a leader demotes a silent voter.
const demotionTime = time.Minute + 5*time.Second

func (f *testFleet) hasLedger(gateway string) bool {
	response := f.tryCall(gateway, "s00", protocol.Request{Operation: &protocol.ZonesQuery{}}, settleTimeout)
	return response != nil && response.Err == nil
}

func (f *testFleet) requireClosure(gateway string) {
	f.t.Helper()
	if f.getClosureIDs(gateway)["door"] == "" {
		f.t.Error("the closure is lost")
	}
}

// startFleetWithDemotedVoter closes z00 after the first of three voters has been demoted.
func startFleetWithDemotedVoter(t *testing.T, action scenario.Action) (f *testFleet, gateways []string, undo func()) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
	gateways = f.listNodes("s00-gateway")
	undo = f.injectFault(action, gateways[0])
	f.Run(demotionTime)
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	return f, gateways, undo
}

func TestRestartDuringALongOutageOfAnotherVoterStopsNoSite(t *testing.T) {
	t.Parallel()
	f, gateways, _ := startFleetWithDemotedVoter(t, scenario.ActionKill)
	for _, restarted := range [][]string{gateways[1:2], gateways[2:], gateways[1:]} {
		f.cutPower(restarted...)()
		f.requireClosure(gateways[1])
		f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	}
}

func TestTwoOfFiveVotersAreDemoted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 1}"}})
	gateways := f.listNodes("s00-gateway")
	f.injectFault(scenario.ActionKill, gateways[:2]...)
	f.Run(demotionTime)
	f.injectFault(scenario.ActionKill, gateways[2])
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
}

func TestDemotedVoterVotesAgainAndAColdStartNeedsIt(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionKill, scenario.ActionPause, scenario.ActionWipe} {
		f, gateways, undo := startFleetWithDemotedVoter(t, action)
		undo()
		f.Run(settleTimeout)
		restartSecond := f.injectFault(scenario.ActionKill, gateways[1])
		f.requireClosure(gateways[0])
		restartSecond()
		f.Run(settleTimeout)
		restartFirst := f.cutPower(gateways[0])
		f.cutPower(gateways[1:]...)()
		if f.hasLedger(gateways[1]) {
			t.Errorf("%s: a cold start omits the voter that has returned", action)
		}
		restartFirst()
		f.requireClosure(gateways[0])
	}
}

func TestDemotedVoterAndAnOldDiskResumeNoLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	volume := f.GetDisk(gateways[1]).Clone()
	restartDemoted := f.injectFault(scenario.ActionKill, gateways[0])
	f.Run(demotionTime)
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	restartIntact, restartOld := f.cutPower(gateways[2]), f.cutPower(gateways[1])
	f.SetDisk(gateways[1], volume)
	restartOld()
	restartDemoted()
	if f.hasLedger(gateways[0]) {
		t.Fatal("the ledger resumes without the only disk that has the closure")
	}
	restartIntact()
	f.requireClosure(gateways[0])
}

// A recovery can continue the log of a demoted voter, so its silence still counts.
func TestDemotedVoterThatIsRecoveredAloneBlocksTheOldMajority(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, zoneCount: 2, hasZoneState: true})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths([]string{gateways[0], robot1}, gateways[1:])
	f.Run(demotionTime)
	f.recoverAndResume(gateways[0])
	f.mustCallGateway(gateways[1], &protocol.SetPositions{Positions: map[string][]string{robot1: {"z01"}}, TTL: time.Minute})
	f.mustCallGateway(gateways[1], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	if clearance := f.mustCallGateway(gateways[1], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Cause != protocol.CausePossibleFork {
		t.Errorf("the old majority answers %+v, expected the cause %s", clearance, protocol.CausePossibleFork)
	}
}
