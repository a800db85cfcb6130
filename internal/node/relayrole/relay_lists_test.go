package relayrole

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestListAddsARelayAtOnceAndOmitsOneOnlyWhenItIsStale(t *testing.T) {
	lists, site := newRelayLists(monotonic.Time(-relayRemovalDelay)), &roster.Roster{Site: "s00"}
	checkCount := func(at time.Duration, expectedCount int, expectedDeadline monotonic.Time) {
		t.Helper()
		site.Version++
		lists.updateLists(monotonic.Time(at), []*roster.Roster{site}, func(string) wire.RelayList { return wire.RelayList{} })
		if list := lists.getAnnounced(site.Site); len(list.Relays) != expectedCount || lists.deadline != expectedDeadline {
			t.Fatalf("at %v: the list is %+v with deadline %d, expected %d relays and %d", at, list, lists.deadline, expectedCount, expectedDeadline)
		}
	}
	for index, name := range []string{"a", "b", "c"} {
		site.Members = append(site.Members, roster.Member{Name: name, Role: identity.Gateway})
		checkCount(time.Second, index+1, monotonic.Never)
	}
	site.Members[0].Removed = true
	checkCount(2*time.Second, 3, monotonic.Time(7*time.Second))
	site.Members[1].Removed = true
	checkCount(6*time.Second, 3, monotonic.Time(11*time.Second))
	checkCount(11*time.Second, 1, monotonic.Never)
}

func TestFirstListWaitsForARelayThatWasRemovedBeforeTheStart(t *testing.T) {
	startedAt := monotonic.Time(time.Hour)
	lists, rosters := newRelayLists(startedAt), []*roster.Roster{{Site: "s00", Version: 2}}
	getFallbacks := func(string) wire.RelayList { return wire.RelayList{} }
	lists.updateLists(startedAt, rosters, getFallbacks)
	if list, expected := lists.getAnnounced("s00"), startedAt.Add(relayRemovalDelay); list.Version != 0 || lists.deadline != expected {
		t.Fatalf("at the start, the list has version %d and deadline %d, expected 0 and %d", list.Version, lists.deadline, expected)
	}
	if lists.updateLists(lists.deadline, rosters, getFallbacks); lists.getAnnounced("s00").Version == 0 {
		t.Error("no list is announced at the deadline")
	}
}
