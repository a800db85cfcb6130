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

// skipSitesParameter lists the sites whose silence does not prevent an enrollment. "*" stands for all.
const skipSitesParameter = "skip_sites"

func (x *exchange) isSiteSkipped(site string) bool {
	return slices.ContainsFunc(strings.Split(x.query.values.Get(skipSitesParameter), ","), func(item string) bool {
		name := strings.TrimSpace(item)
		return name == site || name == "*"
	})
}

// checkSilentSites fails unless the request skips each of silentSites.
func (x *exchange) checkSilentSites(silentSites []string) error {
	if required := slices.DeleteFunc(slices.Clone(silentSites), x.isSiteSkipped); len(required) > 0 {
		problem := newGeneralProblem(http.StatusServiceUnavailable,
			"the sites %.700s do not answer, and may have a member of the same name; repeat the request when they answer, or list them in %s",
			strings.Join(required, ","), skipSitesParameter)
		problem.Parameter, problem.Value = skipSitesParameter, truncateValue(x.query.values.Get(skipSitesParameter))
		return problem
	} else if len(silentSites) > 0 {
		x.logger.Warn("an enrollment skips silent sites, which may have the same name", "caller", x.claims.Name, "sites", silentSites)
	}
	return nil
}

// checkOtherSitesAnswer precedes the commit of an enrollment, so that sites which are cut off from each other commit no name.
// The gateway then has the rosters that the other sites have committed. x.rosters stays as the caller has checked it.
func (x *exchange) checkOtherSitesAnswer(memberSite string) error {
	if x.isCancellation {
		return nil
	}
	defer func(checked []*roster.Roster) { x.rosters = checked }(x.rosters)
	isAsked := map[string]bool{memberSite: true}
	for { // An answer can reveal further sites.
		sites := slices.DeleteFunc(slices.Clone(x.rosters), func(site *roster.Roster) bool { return isAsked[site.Site] || x.isSiteSkipped(site.Site) })
		if len(sites) == 0 {
			return nil
		}
		answers := x.fetchRosterVersions(sites)
		var silentSites []string
		for i, site := range sites {
			if err := answers[i].err; isUnavailable(err) {
				silentSites = append(silentSites, site.Site)
			} else if err != nil {
				return err
			}
			isAsked[site.Site] = true
		}
		if err := cmp.Or(x.checkSilentSites(silentSites), x.waitForRosterVersions(answers)); err != nil {
			return err
		}
	}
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
	var silentSites []string
	for i, result := range fanOut(sites, func(site *roster.Roster) ([]ledger.Member, error) {
		return x.fetchMembers(site.Site, getQuery(site.Site), fanOutTimeout)
	}) {
		if sites[i].Site != memberSite {
			if result.err != nil {
				silentSites = append(silentSites, sites[i].Site)
			}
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
	return cmp.Or(conflict, x.checkSilentSites(silentSites))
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
