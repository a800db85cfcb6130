package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (f *testFleet) enrollScanner(site, name string) {
	enrollment := &protocol.Enroll{Name: name, Class: "scanner"}
	copy(enrollment.PublicKey[:], name)
	f.mustCall(site, protocol.Request{Operation: enrollment})
}

func (f *testFleet) labelRepeatedly(name, key string, count int) {
	for i := range count {
		f.mustCall("s00", protocol.Request{Operation: &protocol.SetLabels{Name: name, Set: map[string]string{key: fmt.Sprint(i)}}})
	}
}

func (f *testFleet) getGossipedRoster(gateway, site string) (gossiped *roster.Roster) {
	f.Enter(gateway, func(_ monotonic.Time, target *engine.Engine) { gossiped = target.GetRoster(site) })
	return gossiped
}

func TestLaterHistoryTakesOnlyTheRemovalsOfALostRoster(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ lostCount, newCount int }{{1, 3}, {5, 1}, {1, 7}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
			local, remote := f.listNodes("s00"), f.listNodes("s01")
			f.enrollScanner("s00", "lost")
			f.enrollScanner("s00", "restored")
			f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: robot1}})
			f.mustCall("s00", protocol.Request{Operation: &protocol.RevokeToken{ID: "leaked"}})
			f.labelRepeatedly(robot3, "lost", test.lostCount)
			f.Run(time.Second)
			id := f.publishMessage(protocol.Publish{Sender: "s01/safety", To: "name=lost"})

			f.cutPaths(local, remote)
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.recoverSite("s00")
			f.Run(settleTimeout)
			f.enrollScanner("s00", "successor")
			f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: robot2}})
			f.labelRepeatedly(robot3, "new", test.newCount)
			f.SetFilter(nil)
			f.Run(settleTimeout)

			current := f.getGossipedRoster("s00-gateway-0000", "s00")
			for _, name := range slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway")) {
				if actual := f.getGossipedRoster(name, "s00"); !slices.Equal(actual.Append(nil), current.Append(nil)) {
					t.Errorf("%s has version %d of the roster, which differs from version %d of its ledger", name, actual.Version, current.Version)
				}
			}
			if names := listLeafNames(current); !slices.Equal(names, []string{robot3, "successor"}) || !current.IsTokenRevoked("leaked") {
				t.Errorf("the roster has the leaves %v and the revocations %v", names, current.RevokedTokens)
			}
			if labels := f.getMember("s00", robot3).Labels; labels["new"] == "" || labels["lost"] != "" {
				t.Errorf("%s has the labels %v, expected only that of the later history", robot3, labels)
			}
			f.requirePeerState(id, "lost", protocol.PeerRefused, protocol.ReasonRemoved)
		})
	}
}

func listLeafNames(site *roster.Roster) (names []string) {
	for _, member := range site.Members {
		if member.Role == identity.Leaf && !member.Removed {
			names = append(names, member.Name)
		}
	}
	return names
}

// reuseIndexOfRobot3 returns a retained message to a lost member whose index robot3, which runs, has now.
func reuseIndexOfRobot3(t *testing.T) (*testFleet, message.ID) {
	return reuseIndexAfterPublish(t, func(f *testFleet) message.ID {
		f.Run(time.Second)
		return f.publishMessage(protocol.Publish{Sender: "s01/safety", To: "name=lost"})
	})
}

// A recovery leaves indexes unused, but only beyond the rosters that it knows. Two recoveries from the same outdated
// files therefore assign the same index. robot3 has the last one, and is enrolled again in each of those histories.
func reuseIndexAfterPublish(t *testing.T, publishMessage func(*testFleet) message.ID) (*testFleet, message.ID) {
	const skippedIndexCount = 256
	var successor roster.Member
	var successorIndex memberset.Index
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, configure: func(config *engine.Config, authority *fleet.Authority) {
		if successor.Name != "" && len(config.Rosters) > 0 {
			genesis := *config.Rosters[0]
			genesis.Members = genesis.Members[:len(genesis.Members)-1]
			config.Rosters = []*roster.Roster{&genesis, config.Rosters[1]}
		} else if config.Credentials.Certificate.Name == successor.Name {
			credentials := *config.Credentials
			credentials.Certificate.Index = successorIndex
			credentials.Certificate.Sign(authority.Key)
			config.Credentials = &credentials
		}
	}})
	f.hasFleetDirectory = true
	members := f.getGossipedRoster("s00-gateway-0000", "s00").Members
	successor, successorIndex = members[len(members)-1], memberset.Index(len(members)-1+skippedIndexCount)
	startSuccessor := f.injectFault(scenario.ActionWipe, robot3)
	f.injectFault(scenario.ActionWipe, slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway"))...)()
	f.recoverSite("s00")
	f.recoverSite("s01")
	f.Run(settleTimeout)
	f.enrollScanner("s00", "lost")
	id := publishMessage(f)

	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverSite("s00")
	f.mustCall("s00", protocol.Request{Operation: &protocol.Enroll{Name: robot3, Class: successor.Class, PublicKey: successor.PublicKey}})
	startSuccessor()
	f.resumeThrough("s00-gateway-0000")
	f.waitUntilReady(robot3)
	f.SetFilter(nil)
	f.Run(settleTimeout)
	return f, id
}

func TestRunningSuccessorDoesNotConfirmForTheLostMember(t *testing.T) {
	t.Parallel()
	f, id := reuseIndexOfRobot3(t)
	f.requirePeerState(id, "lost", protocol.PeerRefused, protocol.ReasonRemoved)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/safety", To: "name=" + robot3})
}

func TestSuccessorGetsNoMessageOfAMemberWhoseRosterNeverLeftItsSite(t *testing.T) {
	t.Parallel()
	var lostName string
	f, id := reuseIndexAfterPublish(t, func(f *testFleet) message.ID {
		// The selectors reach s00, and the later request for its roster does not.
		f.Schedule(5*time.Millisecond, func() {
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return from.Name[:3] != "s01" || to.Name[:3] != "s00" })
		})
		id := f.publishMessage(protocol.Publish{Sender: "s01/safety", To: "name=lost"})
		lostIndex := len(f.getGossipedRoster("s00-gateway-0000", "s00").Members) - 1
		lostName = fmt.Sprint("s00#", lostIndex)
		return id
	})
	if count := len(f.ListHandoffs(robot3)); count > 0 {
		t.Errorf("%s was handed %d messages, although %s is for another member", robot3, count, id)
	}
	f.requirePeerState(id, lostName, protocol.PeerRefused, protocol.ReasonRemoved)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/safety", To: "name=" + robot3})
}

func TestSuccessorIsNotHandedTheMessagesOfTheLostMember(t *testing.T) {
	t.Parallel()
	f, id := reuseIndexOfRobot3(t)
	if count := len(f.ListHandoffs(robot3)); count > 0 {
		t.Fatalf("%s was handed %d messages, although %s is for another member", robot3, count, id)
	}
	later := f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/safety", To: "name=" + robot3})
	f.cutPower(f.listNodes("s00")...)()
	f.injectFault(scenario.ActionWipe, robot3)()
	f.waitUntilReady(robot3)
	f.requireLog(formatIDs(later), robot3)
}

func TestRelayWithALostRosterHonorsALaterRemoval(t *testing.T) {
	t.Parallel()
	const relay = "s00-relay-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}})
	f.labelRepeatedly(robot3, "lost", 5)
	f.Run(time.Second)
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverSite("s00")
	f.resumeSite("s00")
	f.pinRelay(robot1, relay)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: robot1}})
	f.Run(2 * settleTimeout)
	if !f.GetHealth(robot1).Removed {
		t.Errorf("%s is removed, and %s has not rejected it", robot1, relay)
	}
}

func TestRelayWithALostRosterDoesNotKeepTheLostMemberFresh(t *testing.T) {
	t.Parallel()
	isReplaced := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if isReplaced && len(config.Rosters) > 0 {
			genesis := *config.Rosters[0]
			index, _ := genesis.Find(robot3)
			genesis.Members = slices.Clone(genesis.Members)
			genesis.Members[index].Name, genesis.Members[index].PublicKey = "successor", identity.PublicKey{1}
			config.Rosters = []*roster.Roster{&genesis}
		}
	}})
	f.labelRepeatedly(robot1, "lost", 5)
	f.requireConfirmedWithin(time.Second, protocol.Publish{})
	f.Run(time.Second)
	isReplaced = true
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	f.recoverSite("s00")
	f.resumeThrough("s00-gateway-0000")
	f.Run(2 * settleTimeout)
	if staleness := f.GetHealth(robot3).Staleness; staleness < settleTimeout {
		t.Errorf("%s has a staleness of %v, although its ledger lacks it", robot3, staleness)
	}
	if staleness := f.GetHealth("s00-relay-0000").Staleness; staleness > isolationLimit {
		t.Errorf("the relay has a staleness of %v", staleness)
	}
}
