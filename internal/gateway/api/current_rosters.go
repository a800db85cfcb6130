package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// refreshRosters makes x.rosters include every change that the ledgers of sites have committed, and every site that they know.
// A gossiped roster can be of any age, so only then does it prove an absence. It fails with status 503 if a site is silent.
func (x *exchange) refreshRosters(sites []*roster.Roster) error {
	answers := fanOut(sites, func(site *roster.Roster) (*protocol.Response, error) {
		return x.callLedger(site.Site, &protocol.Request{Operation: &protocol.Resolve{To: protocol.EmptySelector}}, fanOutTimeout)
	})
	isCurrent := func(rosters []*roster.Roster) bool {
		return !slices.ContainsFunc(answers, func(answer siteResult[*protocol.Response]) bool {
			return answer.err == nil && (len(rosters) < answer.value.Resolved.SiteCount ||
				roster.FindSite(answer.value.Resolved.Site, rosters).Version < answer.value.Resolved.RosterVersion)
		})
	}
	var err error
	if x.rosters = x.waitForRosters(isCurrent); !isCurrent(x.rosters) {
		err = newGeneralProblem(http.StatusServiceUnavailable, "gateway has outdated rosters; use another gateway")
	}
	for _, answer := range answers {
		err = cmp.Or(err, answer.err)
	}
	return err
}

// findRosterForZones returns the roster of site, which must be in x.rosters. It first refreshes a roster that lacks one of zones.
func (x *exchange) findRosterForZones(site string, zones []string) (*roster.Roster, error) {
	if gossiped := roster.FindSite(site, x.rosters); gossiped.CheckZonesDeclared(zones) != nil {
		if err := x.refreshRosters([]*roster.Roster{gossiped}); err != nil {
			return nil, err
		}
	}
	return roster.FindSite(site, x.rosters), nil
}
