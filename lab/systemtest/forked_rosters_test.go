package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (f *testFleet) enrollScanner(site, name string) {
	enrollment := &ledger.Enroll{Name: name, Class: "scanner"}
	copy(enrollment.PublicKey[:], name)
	f.mustCall(site, ledger.Request{Operation: enrollment})
}

func (f *testFleet) labelRepeatedly(name, key string, count int) {
	for i := range count {
		f.mustCall("s00", ledger.Request{Operation: &ledger.SetLabels{Name: name, Set: map[string]string{key: fmt.Sprint(i)}}})
	}
}

func (f *testFleet) getGossipedRoster(gateway, site string) (gossiped *roster.Roster) {
	f.Enter(gateway, func(_ monotonic.Time, target *engine.Engine) { gossiped = target.GetRoster(site) })
	return gossiped
}

func TestRostersOfALostAndANewHistoryAreMerged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ lostCount, newCount int }{{1, 3}, {5, 1}, {1, 7}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
			local, remote := f.listNodes("s00"), f.listNodes("s01")
			f.enrollScanner("s00", "lost")
			f.enrollScanner("s00", "restored")
			f.mustCall("s00", ledger.Request{Operation: &ledger.Remove{Name: robot1}})
			f.mustCall("s00", ledger.Request{Operation: &ledger.RevokeToken{ID: "leaked"}})
			f.labelRepeatedly(robot3, "lost", test.lostCount)
			f.Run(time.Second)
			id := f.publishMessage(ledger.Publish{Sender: "s01/safety", To: "name=lost"})

			f.cutPaths(local, remote)
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(settleTimeout)
			f.enrollScanner("s00", "successor")
			f.mustCall("s00", ledger.Request{Operation: &ledger.Remove{Name: robot2}})
			f.labelRepeatedly(robot3, "new", test.newCount)
			f.SetFilter(nil)
			f.Run(settleTimeout)

			merged := f.getGossipedRoster("s00-gateway-0000", "s00")
			for _, name := range slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway")) {
				if actual := f.getGossipedRoster(name, "s00"); !actual.IsEqual(merged) {
					t.Errorf("%s has version %d of the roster, which differs from version %d of its ledger", name, actual.Version, merged.Version)
				}
			}
			if names := listLeafNames(merged); !slices.Equal(names, []string{robot3, "successor", "restored"}) || !merged.IsTokenRevoked("leaked") {
				t.Errorf("the merged roster has the leaves %v and the revocations %v", names, merged.RevokedTokens)
			}
			if labels := f.getMember("s00", robot3).Labels; labels["new"] == "" {
				t.Errorf("%s has the labels %v, without the confirmed one", robot3, labels)
			}
			f.requirePeerState(id, "lost", ledger.PeerRefused, ledger.ReasonRemoved)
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
