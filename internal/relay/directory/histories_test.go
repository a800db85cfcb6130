package directory

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func newHistoryRoster(number history.Number, id history.ID) *roster.Roster {
	created := newRoster("s00", number.BaseRosterVersion())
	created.HistoryID = id
	return created
}

func TestLostRemovalsAndRevocationsHoldUntilARosterIncludesThem(t *testing.T) {
	disk := store.NewMemFS()
	directory, driver := openDirectory(t, identity.Gateway, disk)
	lost, recovered := newHistoryRoster(1, 7), newHistoryRoster(2, 8)
	lost.Members[1].Removed, lost.RevokedTokens = true, []roster.RevokedToken{{ID: "leaked"}}
	directory.Update(lost)
	directory.Update(recovered)
	for range 2 {
		if directory.Authorize(&identity.Certificate{Name: "robot", Site: "s00", Index: 1}) == nil || !directory.ExportRosters()[0].IsTokenRevoked("leaked") {
			t.Fatal("the recovered roster has undone the removal or the revocation")
		}
		driver.RunFor(time.Second)
		storetest.Require(t, directory.Close())
		directory, driver = openDirectory(t, identity.Gateway, disk)
	}
	restored := recovered.CloneNextVersion()
	restored.ApplyRemovals(directory.ListRevived("s00"))
	if directory.Update(restored); !restored.Members[1].Removed || !directory.ListRevived("s00").IsEmpty() {
		t.Errorf("the directory still enforces %+v, which the roster should have", directory.ListRevived("s00"))
	}
}

func TestRemovalOutlastsAHistoryThatLacksTheMember(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	first, second := newHistoryRoster(1, 7), newHistoryRoster(2, 8)
	first.Members[1].Removed, second.Members = true, second.Members[:1]
	for _, next := range []*roster.Roster{first, second, newHistoryRoster(3, 9)} {
		directory.Update(next)
	}
	if directory.Authorize(&identity.Certificate{Name: "robot", Site: "s00", Index: 1}) == nil {
		t.Error("a history from an older backup has revived the key")
	}
}

func TestConflictOfTwoHistoriesSpreadsUntilALaterOneBegins(t *testing.T) {
	for name, announcedID := range map[string]history.ID{"the other history": 6, "a gateway that knows both": 0} {
		directory, driver := openDirectory(t, identity.Gateway, store.NewMemFS())
		own := newHistoryRoster(2, 5)
		directory.Update(own)
		digest := wire.RosterVersions{{Site: "s00", Version: own.Version, HistoryID: announcedID}}.AppendAs(nil, wire.TypeRosterVersions)
		storetest.Require(t, directory.HandleMessage(driver.Now, &testNeighbor{role: identity.Relay}, digest))
		if latest := directory.GetLatestHistory("s00"); latest != own.History() {
			t.Errorf("%s: a relay without a vote has made the latest history %v", name, latest)
		}
		storetest.Require(t, directory.HandleMessage(driver.Now, &testNeighbor{role: identity.Gateway}, digest))
		if described := directory.describeRoster("s00"); described.History() != (history.Identity{Number: 2}) {
			t.Errorf("%s: the digest names history %v, expected a conflict", name, described.History())
		}
		later := newHistoryRoster(3, 4)
		if directory.Update(later); directory.GetLatestHistory("s00") != later.History() {
			t.Errorf("%s: the latest history is %v, expected %v", name, directory.GetLatestHistory("s00"), later.History())
		}
	}
}

func TestLostDeviceMayRelay(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	directory.Update(newHistoryRoster(2, 8))
	for role, expected := range map[identity.Role]bool{identity.Leaf: true, identity.Relay: true, identity.Gateway: false} {
		if directory.IsLostDevice(&identity.Certificate{Name: "tugger", Site: "s00", Index: 9, Role: role}) != expected {
			t.Errorf("IsLostDevice is %t for the role %s", !expected, role)
		}
	}
}
