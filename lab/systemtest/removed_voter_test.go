package systemtest

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

// restartAfterRemoval removes a follower that is down, or else the leader, and restarts the running gateways at once.
func restartAfterRemoval(t *testing.T, isLeaderRemoved, isDiskOld bool) (hasResumed bool) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	leader, running := f.findLeader("s00"), f.listNodes("s00-gateway")
	followers, removed := excludeNames(running, leader), leader
	volume := f.GetDisk(followers[0]).Clone()
	if isLeaderRemoved {
		f.cutPaths([]string{leader}, followers[1:])
	} else {
		removed, running = followers[1], []string{leader, followers[0]}
		f.injectFault(scenario.ActionKill, removed)
	}
	f.mustCallGateway(leader, &ledger.CloseZone{Zone: "z00", Holder: "door"})
	f.mustCallGateway(leader, &ledger.Remove{Name: removed})
	if !isLeaderRemoved {
		f.cutPaths([]string{leader}, followers) // The group cannot commit its own change.
	}
	f.Run(pollInterval)
	restart := f.injectFault(scenario.ActionKill, running...)
	if isDiskOld {
		f.SetDisk(followers[0], volume)
	}
	f.SetFilter(nil)
	restart()
	f.Run(settleTimeout)
	response := f.tryCall(followers[0], "s00", ledger.Request{Operation: &ledger.ZonesQuery{}}, settleTimeout)
	hasResumed = response != nil && response.Err == nil
	if hasResumed && f.getClosureIDs(followers[0])["door"] == "" {
		t.Error("the closure is lost")
	}
	return hasResumed
}

func TestColdStartOmitsARemovedVoter(t *testing.T) {
	if !restartAfterRemoval(t, false, false) {
		t.Error("the ledger has not resumed")
	}
}

func TestColdStartWithAnOldDiskNeedsARemovedVoter(t *testing.T) {
	if restartAfterRemoval(t, false, true) {
		t.Error("the ledger resumed from an old disk and one other")
	}
}

func TestColdStartOmitsARemovedLeaderWhoseFollowerLags(t *testing.T) {
	var symptom error
	if !restartAfterRemoval(t, true, false) {
		symptom = errors.New("the ledger has not resumed")
	}
	knownbug.ExpectFailure(t, "admin-10", symptom)
}
