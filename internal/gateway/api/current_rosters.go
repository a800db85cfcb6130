package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// refreshRosters makes x.rosters include every change that the ledgers of sites have committed, and every site that they know.
// A gossiped roster can be of any age, so only then does it prove an absence. It fails with status 503 if a site is silent.
func (x *exchange) refreshRosters(sites []*roster.Roster) error {
	answers := x.fetchRosterVersions(sites)
	err := x.waitForRosterVersions(answers)
	for _, answer := range answers {
		err = cmp.Or(err, answer.err)
	}
	return err
}

func (x *exchange) fetchRosterVersions(sites []*roster.Roster) []siteResult[*ledger.Response] {
	return fanOut(sites, func(site *roster.Roster) (*ledger.Response, error) {
		return x.callLedger(site.Site, &ledger.Request{Operation: &ledger.Resolve{To: ledger.EmptySelector}}, fanOutTimeout)
	})
}

// waitForRosterVersions makes x.rosters as new as the successful answers.
func (x *exchange) waitForRosterVersions(answers []siteResult[*ledger.Response]) error {
	isCurrent := func(rosters []*roster.Roster) bool {
		return !slices.ContainsFunc(answers, func(answer siteResult[*ledger.Response]) bool {
			return answer.err == nil && (len(rosters) < answer.value.Resolved.SiteCount ||
				roster.FindSite(answer.value.Resolved.Site, rosters).Version < answer.value.Resolved.RosterVersion)
		})
	}
	if x.rosters = x.waitForRosters(isCurrent); !isCurrent(x.rosters) {
		return newGeneralProblem(http.StatusServiceUnavailable, "gateway has outdated rosters; use another gateway")
	}
	return nil
}
