package roster

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// fallbackRelayCount is the number of gateways of other sites in a relay list.
const fallbackRelayCount = 3

// FindSite returns the roster of site, or nil.
func FindSite(site string, rosters []*Roster) *Roster {
	for _, candidate := range rosters {
		if candidate.Site == site {
			return candidate
		}
	}
	return nil
}

// CompareSites orders rosters by the names of their sites.
func CompareSites(a, b *Roster) int { return cmp.Compare(a.Site, b.Site) }

// SelectNewest returns, in site order, the roster of each site with the highest version in known or offered.
func SelectNewest(known, offered []*Roster) []*Roster {
	newest := slices.Clone(known)
	for _, site := range offered {
		if index := slices.IndexFunc(newest, func(other *Roster) bool { return other.Site == site.Site }); index < 0 {
			newest = append(newest, site)
		} else if site.Version > newest[index].Version {
			newest[index] = site
		}
	}
	slices.SortFunc(newest, CompareSites)
	return newest
}

// FindMember returns the roster and the index of the member that has name and is not removed, or a nil roster.
func FindMember(name string, rosters []*Roster) (*Roster, memberset.Index) {
	for _, candidate := range rosters {
		if index, found := candidate.Find(name); found {
			return candidate, index
		}
	}
	return nil, 0
}

// ListDuplicateNames returns, in order, the names that members of several sites have. Two sites
// can commit one name while they are cut off from each other. Removed members do not count.
func ListDuplicateNames(rosters []*Roster) []string {
	memberCount := 0
	for _, site := range rosters {
		memberCount += len(site.Members)
	}
	var duplicates []string
	isUsed := make(map[string]bool, memberCount)
	for _, site := range rosters {
		for i := range site.Members {
			if member := &site.Members[i]; !member.Removed {
				if isUsed[member.Name] {
					duplicates = append(duplicates, member.Name)
				}
				isUsed[member.Name] = true
			}
		}
	}
	slices.Sort(duplicates)
	return slices.Compact(duplicates)
}

// ListVoterNames returns the names of the voters of r, omitting those that rosters does not describe.
func (r *Roster) ListVoterNames(rosters []*Roster) []string {
	var names []string
	for _, voter := range r.Voters {
		siteRoster := r
		if voter.Site != r.Site {
			siteRoster = FindSite(voter.Site, rosters)
		}
		if siteRoster != nil && siteRoster.GetMember(voter.Index) != nil {
			names = append(names, siteRoster.Members[voter.Index].Name)
		}
	}
	return names
}

// minServingGatewayCount is the number of a site's gateways that serve devices before any voter is spared that work.
// With 3, a site of 8 gateways uses 10% less CPU time, but has no slack at saturation (journal/decisions/closure-stages.md).
const minServingGatewayCount = 5

// listDedicatedVoters returns the voters that serve devices only while no other relay of the site does. They are the first by
// name, which elections prefer. The other gateways keep at least half of the total rate.
//
// Each closure waits twice for the leader and its quorum, and once for every gateway that serves one of its robots.
// Sparing the voters shortens their queues and lowers the number of those gateways.
func (r *Roster) listDedicatedVoters() (dedicated []*Member) {
	gateways := r.listMembers(identity.Gateway)
	var totalRate, dedicatedRate uint64
	for _, gateway := range gateways {
		totalRate += gateway.BytesPerSecond
	}
	for _, name := range slices.Sorted(slices.Values(r.ListVoterNames([]*Roster{r}))) {
		index, isLive := r.Find(name)
		if !isLive {
			continue
		}
		dedicatedRate += r.Members[index].BytesPerSecond
		if len(gateways)-len(dedicated) <= minServingGatewayCount || dedicatedRate > totalRate/2 {
			break
		}
		dedicated = append(dedicated, &r.Members[index])
	}
	return dedicated
}

// ListRelays returns the relays of site weighted by rate, or with weight 1 for a dedicated voter, then up to three
// gateways of other sites with weight 0. Those come from the sites that follow
// site in name order, one from each in turn, so that fallback load is spread.
func ListRelays(site string, rosters []*Roster) []wire.RelayAddress {
	var relays []wire.RelayAddress
	if own := FindSite(site, rosters); own != nil {
		dedicated := own.listDedicatedVoters()
		for _, member := range own.listMembers(identity.Relay) {
			weight := max(member.BytesPerSecond, 1)
			if slices.Contains(dedicated, member) {
				weight = 1
			}
			relays = append(relays, wire.RelayAddress{Name: member.Name, Address: member.Address, Weight: weight})
		}
	}
	return append(relays, ListFallbacks(site, rosters)...)
}

// ListFallbacks returns the gateways of other sites that serve site while its own do not, with weight 0.
func ListFallbacks(site string, rosters []*Roster) (relays []wire.RelayAddress) {
	for _, member := range listFallbackGateways(site, rosters) {
		relays = append(relays, wire.RelayAddress{Name: member.Name, Address: member.Address})
	}
	return relays
}

// CountFallbackChanges returns the number of enrollments and removals of gateways outside site. It grows whenever ListFallbacks changes.
func CountFallbackChanges(site string, rosters []*Roster) (count uint64) {
	for _, other := range rosters {
		for i := range other.Members {
			if member := &other.Members[i]; other.Site != site && member.Role == identity.Gateway {
				count++
				if member.Removed {
					count++
				}
			}
		}
	}
	return count
}

func listFallbackGateways(site string, rosters []*Roster) []*Member {
	others := slices.DeleteFunc(slices.Clone(rosters), func(r *Roster) bool { return r.Site == site })
	slices.SortFunc(others, CompareSites)
	first, _ := slices.BinarySearchFunc(others, site, func(r *Roster, name string) int { return cmp.Compare(r.Site, name) })
	var chosen []*Member
	for rank := range fallbackRelayCount {
		for offset := 0; offset < len(others) && len(chosen) < fallbackRelayCount; offset++ {
			if gateways := others[(first+offset)%len(others)].listMembers(identity.Gateway); rank < len(gateways) {
				chosen = append(chosen, gateways[rank])
			}
		}
	}
	return chosen
}

// listMembers returns the members that have at least minRole and are not removed.
func (r *Roster) listMembers(minRole identity.Role) []*Member {
	var members []*Member
	for i := range r.Members {
		if member := &r.Members[i]; member.Role >= minRole && !member.Removed {
			members = append(members, member)
		}
	}
	return members
}
