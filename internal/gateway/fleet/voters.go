package fleet

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// MinVoterCount is the size of the smallest ledger that survives the loss of a machine.
	MinVoterCount = 3
	maxVoterCount = 5
)

// SelectVoters returns the voters of a new site's ledger: 5 of its gateways if
// it has that many, and otherwise 3. It borrows missing voters from the other
// rosters, preferring distinct sites and then gateways that vote in the fewest
// ledgers. A fleet of fewer than 3 gateways gets one voter per site, since two
// voters tolerate no failure either.
func SelectVoters(site *roster.Roster, rosters []*roster.Roster) []roster.Voter {
	voters := listGateways(site)
	if len(voters) >= maxVoterCount {
		return voters[:maxVoterCount]
	}
	if len(voters) >= MinVoterCount {
		return voters[:MinVoterCount]
	}
	var candidates []roster.Voter
	ledgerCounts := make(map[roster.Voter]int)
	for _, other := range rosters {
		if other.Site != site.Site {
			candidates = append(candidates, listGateways(other)...)
		}
		for _, voter := range other.Voters {
			if voter.Site != other.Site {
				ledgerCounts[voter]++
			}
		}
	}
	if len(voters)+len(candidates) < MinVoterCount {
		return voters[:min(1, len(voters))]
	}
	lentCounts := make(map[string]int)
	for len(voters) < MinVoterCount {
		best := slices.MinFunc(candidates, func(a, b roster.Voter) int {
			return cmp.Or(cmp.Compare(lentCounts[a.Site], lentCounts[b.Site]), cmp.Compare(ledgerCounts[a], ledgerCounts[b]))
		})
		candidates = slices.DeleteFunc(candidates, func(candidate roster.Voter) bool { return candidate == best })
		lentCounts[best.Site]++
		voters = append(voters, best)
	}
	return voters
}

func listGateways(site *roster.Roster) []roster.Voter {
	var gateways []roster.Voter
	for index := range site.Members {
		if member := &site.Members[index]; member.Role == identity.Gateway && !member.Removed {
			gateways = append(gateways, roster.Voter{Site: site.Site, Index: memberset.Index(index)})
		}
	}
	return gateways
}
