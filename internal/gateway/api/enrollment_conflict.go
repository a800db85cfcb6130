package api

import (
	"net/http"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// confirmUniqueName follows the commit of an enrollment. Each ledger checks a name only against gossiped rosters,
// so two sites can commit one name at once. Each enrollment therefore reads the other ledgers after its own commit:
// at least one of the two sees the other, and withdraws. A site that does not answer is skipped, so that it delays
// nobody; directory.Authorize and GET /v1/sites handle a duplicate that results from that.
func (x *exchange) confirmUniqueName(enrolled *ledger.Member) error {
	sites := x.gateway.GetRosters()
	results := fanOut(sites, func(site *roster.Roster) ([]ledger.Member, error) {
		return x.fetchMembers(site.Site, ledger.MembersQuery{Selector: "name=" + enrolled.Name}, fanOutTimeout)
	})
	isWithdrawn := false
	for i, result := range results {
		if sites[i].Site == enrolled.Site {
			// An earlier copy of this request may have withdrawn the member.
			isWithdrawn = result.err == nil && !slices.ContainsFunc(result.value, func(member ledger.Member) bool { return member.Index == enrolled.Index })
		} else if len(result.value) > 0 {
			withdrawal := &ledger.Request{Operation: &ledger.Remove{Name: enrolled.Name, IsWithdrawal: true}}
			if _, err := x.callLedger(enrolled.Site, withdrawal, ledgerTimeout); isUnavailable(err) {
				return err
			}
			return newProblem(http.StatusConflict, "name", enrolled.Name, "was enrolled in site %s at the same time", sites[i].Site)
		}
	}
	if isWithdrawn {
		return newProblem(http.StatusConflict, "name", enrolled.Name, "was enrolled in another site at the same time")
	}
	return nil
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
