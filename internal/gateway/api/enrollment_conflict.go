package api

import (
	"net/http"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// confirmUniqueNames follows the commit of an enrollment. Each ledger checks a name only against gossiped rosters,
// so two sites can commit one name at once. Each enrollment therefore reads the other ledgers after its own commit:
// at least one of the two sees the other, and withdraws. A site that does not answer is skipped, so that it delays
// nobody; directory.Authorize and GET /v1/sites handle a duplicate that results from that.
// getQuery returns, for each site, a query that finds every member that may have the name of one of members.
func (x *exchange) confirmUniqueNames(memberSite string, members []ledger.Member, getQuery func(site string) ledger.MembersQuery) (conflict error) {
	sites := x.gateway.GetRosters()
	otherSites := map[string]string{}
	var withdrawn memberset.Set
	for i, result := range fanOut(sites, func(site *roster.Roster) ([]ledger.Member, error) {
		return x.fetchMembers(site.Site, getQuery(site.Site), fanOutTimeout)
	}) {
		if sites[i].Site != memberSite {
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
	return conflict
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
