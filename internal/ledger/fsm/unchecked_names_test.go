package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (f *fixture) expectAskedSites(to string, expected ...string) {
	f.t.Helper()
	ledgertest.ExpectEqual(f.t, "sites that "+to+" needs", expected, f.ListSitesToResolve(&protocol.Publish{To: to}))
}

// importChangedRoster imports the next version of the roster of site, after change.
func (f *fixture) importChangedRoster(site string, change func(*roster.Roster)) {
	next := f.FindSite(site).GetRoster().CloneNextVersion()
	change(next)
	f.stampAndApply(&Command{Roster: next})
}

func (f *fixture) importNewMember(site, name string) {
	f.importChangedRoster(site, func(next *roster.Roster) {
		next.Members = append(next.Members, roster.Member{Name: name, Class: "door"})
	})
}

func TestNewNameNeedsEverySiteUntilItIsChecked(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	f.importNewMember("s01", "first")
	outdatedCheck := f.NewRosterCheck()
	f.importNewMember("s01", "second")
	f.stampAndApply(&Command{RosterCheck: outdatedCheck})
	for _, reload := range []func(){func() {}, f.reloadSnapshot} {
		reload()
		f.expectAskedSites("name=first", "s01", "s02")
		f.expectAskedSites("name in (s01-robot-0,second)", "s01", "s02")
		f.expectAskedSites("name=s01-robot-0", "s01")
	}
	f.stampAndApply(&Command{RosterCheck: f.NewRosterCheck()})
	f.expectAskedSites("name in (first,second)", "s01")
}

func TestNamesOfAnAddedSiteAndOfAReusedIndexAreUnchecked(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	f.importChangedRoster("s01", func(next *roster.Roster) { next.Members[ledgertest.Robot0].Name = "successor" })
	f.expectAskedSites("name=successor", "s01", "s02")
	f.stampAndApply(&Command{Roster: ledgertest.NewTestRoster("s03", 1)})
	f.expectAskedSites("name=s03-robot-0", "s01", "s02", "s03")
}

func TestRosterCheckNeedsTheRostersOfBothSides(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	version := f.FindSite("s01").GetRoster().Version
	for _, minVersions := range []map[string]uint64{{"s01": version + 1}, {"s09": 1}} {
		_, err := f.AnswerRosterCheck(&protocol.RosterCheck{MinVersions: minVersions})
		ledgertest.ExpectError(t, err, protocol.PreconditionFailed, "site")
	}
	for answer, expected := range map[*protocol.SiteTargets]bool{
		{Site: "s01", RosterVersion: version, SiteCount: 3}:     true,
		{Site: "s01", RosterVersion: version + 1, SiteCount: 3}: false,
		{Site: "s01", RosterVersion: version, SiteCount: 4}:     false,
		{Site: "s02", RosterVersion: version, SiteCount: 3}:     false,
	} {
		if actual := f.HasAnsweredRosters([]protocol.SiteTargets{*answer, {Site: "s02"}}); actual != expected {
			t.Errorf("HasAnsweredRosters is %t with the answer %+v, expected %t", actual, *answer, expected)
		}
	}
}
