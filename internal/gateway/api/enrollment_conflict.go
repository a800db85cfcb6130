package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// skipSitesParameter lists the sites whose silence does not prevent an enrollment.
const skipSitesParameter = "skip_sites"

// checkSilentSite returns the error of an enrollment for which a query to site has ended with err.
func (x *exchange) checkSilentSite(site string, err error) error {
	skipped := x.query.values.Get(skipSitesParameter)
	if err == nil {
		return nil
	} else if slices.ContainsFunc(strings.Split(skipped, ","), func(name string) bool { return strings.TrimSpace(name) == site }) {
		x.logger.Warn("an enrollment skips a silent site, which may have the same name", "caller", x.claims.Name, "site", site)
		return nil
	}
	problem := newGeneralProblem(http.StatusServiceUnavailable,
		"site %s does not answer, and may have a member of the same name; repeat the request when it answers, or list it in %s", site, skipSitesParameter)
	problem.Parameter, problem.Value = skipSitesParameter, truncateValue(skipped)
	return problem
}

// checkOtherSitesAnswer precedes the commit of an enrollment, so that sites which are cut off from each other commit no name.
// The gateway then has the rosters that the answering sites have committed. x.rosters stays as the caller has checked it.
func (x *exchange) checkOtherSitesAnswer(memberSite string) error {
	defer func(checked []*roster.Roster) { x.rosters = checked }(x.rosters)
	for isChecked := (map[string]bool{memberSite: true}); !x.isCancellation; {
		sites := slices.DeleteFunc(slices.Clone(x.rosters), func(site *roster.Roster) bool { return isChecked[site.Site] })
		if len(sites) == 0 {
			break
		}
		answers := x.fetchRosterVersions(sites)
		for i, site := range sites {
			err := answers[i].err
			if isUnavailable(err) {
				err = x.checkSilentSite(site.Site, err)
			}
			if err != nil {
				return err
			}
			isChecked[site.Site] = true
		}
		if err := x.waitForRosterVersions(answers); err != nil {
			return err
		}
	}
	return nil
}

// confirmUniqueNames follows the commit of an enrollment. Each ledger checks a name only against gossiped rosters,
// so two sites can commit one name at once. Each enrollment therefore reads the other ledgers after its own commit:
// at least one of the two sees the other, and withdraws. A site that has become silent leaves the outcome unknown.
// directory.Authorize and GET /v1/sites handle a duplicate that results from that, or from skipSitesParameter.
// getQuery returns, for each site, a query that finds every member that may have the name of one of members.
func (x *exchange) confirmUniqueNames(memberSite string, members []ledger.Member, getQuery func(site string) ledger.MembersQuery) (conflict error) {
	sites := x.gateway.GetRosters()
	otherSites := map[string]string{}
	var withdrawn memberset.Set
	var silenceErr error
	for i, result := range fanOut(sites, func(site *roster.Roster) ([]ledger.Member, error) {
		return x.fetchMembers(site.Site, getQuery(site.Site), fanOutTimeout)
	}) {
		if sites[i].Site != memberSite {
			silenceErr = cmp.Or(silenceErr, x.checkSilentSite(sites[i].Site, result.err))
			for j := range result.value {
				otherSites[result.value[j].Name] = sites[i].Site
			}
		} else if result.err == nil {
			// An earlier copy of this request may have withdrawn a member.
			withdrawn = collectIndexes(members).Difference(collectIndexes(result.value))
		}
	}
	for i := range members {
		if name := members[i].Name; otherSites[name] != "" {
			withdrawal := &ledger.Request{Operation: &ledger.Remove{Name: name, IsWithdrawal: true}}
			if _, err := x.callLedger(memberSite, withdrawal, ledgerTimeout); isUnavailable(err) {
				return err
			}
			conflict = newProblem(http.StatusConflict, "name", name, "was enrolled in site %s at the same time", otherSites[name])
		} else if withdrawn.Contains(members[i].Index) {
			conflict = newProblem(http.StatusConflict, "name", name, "was enrolled in another site at the same time")
		}
	}
	return cmp.Or(conflict, silenceErr)
}

func collectIndexes(members []ledger.Member) (indexes memberset.Set) {
	for i := range members {
		indexes.Add(members[i].Index)
	}
	return indexes
}

// duplicateNameCache saves a pass over every member of the fleet while no roster changes.
type duplicateNameCache struct {
	mutex   sync.Mutex
	rosters []*roster.Roster
	names   []string
}

func (c *duplicateNameCache) listNames(rosters []*roster.Roster) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(c.rosters, rosters) {
		c.rosters, c.names = rosters, roster.ListDuplicateNames(rosters)
	}
	return c.names
}
