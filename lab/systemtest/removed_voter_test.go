package systemtest

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// restartAfterRemoval removes a follower that is down, or else the leader, and restarts the running gateways at once.
func restartAfterRemoval(t *testing.T, isLeaderRemoved, isDiskOld bool) {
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
	f.mustCallGateway(leader, &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.mustCallGateway(followers[0], &protocol.Remove{Name: removed})
	f.cutPaths([]string{leader}, followers) // The group can commit nothing more.
	f.Run(pollInterval)
	restart := f.injectFault(scenario.ActionKill, running...)
	if isDiskOld {
		f.SetDisk(followers[0], volume)
	}
	f.SetFilter(nil)
	restart()
	f.Run(settleTimeout)
	f.requireClosure(followers[0])
}

func TestColdStartOmitsARemovedVoter(t *testing.T) { restartAfterRemoval(t, false, false) }

func TestColdStartWithAnOldDiskAfterARemovalLosesNothing(t *testing.T) {
	restartAfterRemoval(t, false, true)
}

func TestColdStartOmitsARemovedLeaderWhoseFollowerLags(t *testing.T) {
	restartAfterRemoval(t, true, false)
}

func TestColdStartDoesNotNeedAVoterThatWasExcludedBeforeItsRemoval(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"{gateway: 3}", "{gateway: 5}", "{gateway: 2}"} {
		f := startFleet(t, fleetOptions{sites: []string{site, "{gateway: 3}"}})
		removed := f.findLeader("s00")
		remaining := excludeNames(f.listNodes("s00-gateway"), removed)
		for _, voter := range f.mustCallGateway(remaining[0], &protocol.HealthQuery{}).Health.Voters {
			if strings.HasPrefix(voter.Name, "s01") {
				removed = voter.Name
				f.mustCall("s01", protocol.Request{Operation: &protocol.ExcludeVoter{Name: removed}})
			}
		}
		f.mustCallGateway(remaining[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
		f.mustCallGateway(remaining[0], &protocol.ExcludeVoter{Name: removed})
		// No restart after the removal can find the logs in an earlier state than this one.
		f.injectFault(scenario.ActionKill, removed)
		f.injectFault(scenario.ActionPowerLoss, excludeNames(f.listNodes(""), removed)...)()
		f.Run(settleTimeout)
		if f.getClosureIDs(remaining[0])["door"] == "" {
			t.Errorf("site %s: the closure is lost", site)
		}
	}
}

func TestExcludedVoterReturnsUnlessItIsRemoved(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	leader := f.findLeader("s00")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	f.tryCall(leader, "s00", protocol.Request{Operation: &protocol.ExcludeVoter{Name: followers[0]}}, 0)
	for range 2 {
		for _, operation := range []protocol.Operation{&protocol.Remove{Name: followers[1]}, &protocol.ExcludeVoter{Name: followers[1]}} {
			if response := f.tryCall(leader, "s00", protocol.Request{Operation: operation}, settleTimeout); response == nil || response.Err == nil || response.Err.Code != protocol.Conflict {
				t.Fatalf("%T of a second voter is answered with %+v, expected a conflict", operation, response)
			}
		}
		f.Run(time.Second)
	}
	f.Run(20 * time.Second)
	f.injectFault(scenario.ActionKill, leader)
	f.mustCallGateway(followers[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
}

func TestTwoLossyFollowersOfFiveCauseNoElection(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 2}"}})
	leader, random := f.findLeader("s00"), rand.New(rand.NewPCG(1, 1))
	lossy := excludeNames(f.listNodes("s00-gateway"), leader)[:2]
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return !slices.Contains(lossy, from.Name) && !slices.Contains(lossy, to.Name) || random.IntN(2) == 0
	})
	for endAt := f.Now() + time.Minute; f.Now() < endAt; f.Run(20 * time.Millisecond) {
		f.mustCallGateway(leader, f.buildPublish(protocol.Publish{To: "class=gateway"}))
	}
	if count := f.countLogLines(leader, "Raft leader changed"); count != 1 {
		t.Errorf("the site has had %d leaders, of which the first has resigned %d times, expected 1 leader", count, f.countLogLines(leader, "Raft leader resigns"))
	}
}

func TestFormerVotersResumeNoHistoryWithOneOldDisk(t *testing.T) {
	t.Parallel()
	var rosters []*roster.Roster
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		setInitialRoster(config, 1, 5, 0, 1, 2)
		if rosters != nil {
			config.Rosters = rosters
		}
	}})
	gateways := f.listNodes("s00-gateway")
	volume := f.GetDisk(gateways[0]).Clone()
	startSecond := f.injectFault(scenario.ActionKill, gateways[1])
	f.changeVoters(settleTimeout, "s00", gateways[0], gateways[3], gateways[4])
	f.mustCallGateway(gateways[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.Run(settleTimeout)
	f.Enter(gateways[3], func(_ monotonic.Time, target *engine.Engine) {
		rosters = slices.Clone(relayrole.Engine{Engine: target}.GetRosters())
	})
	startNewVoters := f.injectFault(scenario.ActionKill, gateways[3:]...)
	startFirst := f.injectFault(scenario.ActionKill, gateways[0])
	f.SetDisk(gateways[0], volume)
	f.injectFault(scenario.ActionWipe, gateways[2])()
	startFirst()
	startSecond()
	f.Run(settleTimeout)
	if response := f.tryCall(gateways[0], "s00", protocol.Request{Operation: &protocol.ZonesQuery{}}, settleTimeout); response != nil {
		t.Fatalf("without its current voters, the ledger answers %+v", response.Zones)
	}
	startNewVoters()
	f.Run(settleTimeout)
	if f.getClosureIDs(gateways[0])["door"] == "" {
		t.Error("the closure is lost")
	}
}

func TestVoteIsDroppedBeforeARemovalAlthoughAnotherVoterStillCopiesPayloads(t *testing.T) {
	t.Parallel()
	f, gateways := startTwoSites(t, "{gateway: 5}")
	f.publishToStoppedSite(6, 2<<20)
	followers := excludeNames(gateways, f.findLeader("s00"))
	unthrottle := f.throttleNodes(followers[0])
	f.injectFault(scenario.ActionWipe, followers[0])()
	f.Run(2 * time.Second)
	f.mustCallGateway(followers[2], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	f.mustCallGateway(followers[2], &protocol.Remove{Name: followers[1]})
	restart := f.cutPower(gateways...)
	unthrottle()
	restart()
	f.requireClosure(followers[2])
}
