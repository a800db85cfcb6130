package api

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func (x *exchange) listSites() error {
	list := client.SiteList{Sites: []client.Site{}}
	for _, result := range fanOut(x.listPermittedRosters(), x.describeSite) {
		if result.err != nil {
			return result.err
		}
		list.Sites = append(list.Sites, result.value)
	}
	x.addDuplicateNames(list.Sites)
	return writeJSON(x, http.StatusOK, list)
}

func (x *exchange) getSite() error {
	siteRoster, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	site, err := x.describeSite(siteRoster)
	if err != nil {
		return err
	}
	sites := []client.Site{site}
	x.addDuplicateNames(sites)
	return writeJSON(x, http.StatusOK, sites[0])
}

func (x *exchange) addDuplicateNames(sites []client.Site) {
	rosters := x.gateway.GetRosters()
	for _, name := range x.duplicateNames.listNames(rosters) {
		for i := range sites {
			if _, isMember := roster.FindSite(sites[i].Name, rosters).Find(name); isMember {
				sites[i].DuplicateNames = append(sites[i].DuplicateNames, name)
			}
		}
	}
}

// describeSite falls back to the gossiped roster and a survey of the voters if the site's ledger does not answer.
func (x *exchange) describeSite(siteRoster *roster.Roster) (client.Site, error) {
	response, err := x.callLedger(siteRoster.Site, &protocol.Request{Operation: &protocol.HealthQuery{}}, fanOutTimeout)
	if err == nil {
		site := convert.Site(response.Health)
		site.IncompatibleRelays = listIncompatibleRelays(response.Health)
		site.AddressMismatches = listAddressMismatches(response.Health, siteRoster)
		return site, nil
	} else if !isUnavailable(err) {
		return client.Site{}, err
	}
	site := client.Site{
		Name: siteRoster.Site, RosterVersion: siteRoster.Version, Zones: append([]string{}, siteRoster.Zones...),
		Members: roster.NewLabelIndex(siteRoster).Live().Len(),
	}
	x.addSurvey(&site, siteRoster)
	return site, nil
}

func listIncompatibleRelays(health *protocol.Health) (relays []client.IncompatibleRelay) {
	for _, name := range slices.Sorted(maps.Keys(health.IncompatibleRelays)) {
		relays = append(relays, client.IncompatibleRelay{Name: name, Protocol: uint32(health.IncompatibleRelays[name])})
	}
	return relays
}

func listAddressMismatches(health *protocol.Health, site *roster.Roster) (mismatches []client.AddressMismatch) {
	for _, name := range slices.Sorted(maps.Keys(health.ObservedAddresses)) {
		if index, found := site.Find(name); found {
			mismatches = append(mismatches, client.AddressMismatch{
				Name: name, Address: site.Members[index].Address.String(), ObservedAddress: health.ObservedAddresses[name].String(),
			})
		}
	}
	return mismatches
}

// addSite commits the new roster in the gateway's own site, from where gossip spreads it.
func (x *exchange) addSite() error {
	if err := x.authorizeFleet(); err != nil {
		return err
	}
	site, err := readJSON[client.NewSite](x)
	if err != nil {
		return err
	}
	genesis, err := x.buildRoster(site)
	if err != nil {
		return err
	}
	err = x.commitRosterChange(x.site, &protocol.Request{Operation: &protocol.AddSite{Roster: genesis}},
		func(rosters []*roster.Roster) bool { return roster.FindSite(site.Name, rosters) != nil })
	if problem, found := errors.AsType[*client.Problem](err); found {
		problem.Final = false // A copy through a gateway of another site reaches another ledger.
	}
	return err
}

func (x *exchange) buildRoster(site *client.NewSite) (*roster.Roster, error) {
	genesis := &roster.Roster{Site: site.Name, Version: 1, Zones: site.Zones}
	for i := range site.Members {
		member, err := x.parseEnrollment(site.Name, &site.Members[i])
		if err != nil {
			return nil, err
		}
		genesis.Members = append(genesis.Members, member)
	}
	rosters := append([]*roster.Roster{genesis}, x.gateway.GetRosters()...)
	for _, name := range site.Voters {
		voterSite, index := roster.FindMember(name, rosters)
		if voterSite == nil || voterSite.GetMember(index).Role != identity.Gateway {
			return nil, newProblem(http.StatusUnprocessableEntity, "voters", name, "is not a gateway of this fleet or of the new site")
		}
		genesis.Voters = append(genesis.Voters, roster.Voter{Site: voterSite.Site, Index: index})
	}
	return genesis, x.addGenesisSettings(genesis, site.Settings)
}

func (x *exchange) declareZones() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	list, err := readJSON[client.ZoneList](x)
	if err != nil {
		return err
	}
	return x.commitRosterChange(site.Site, &protocol.Request{Operation: &protocol.DeclareZones{Zones: list.Zones}},
		func(rosters []*roster.Roster) bool {
			return roster.FindSite(site.Site, rosters).CheckZonesDeclared(list.Zones) == nil
		})
}

// getRosters returns every site, because even a leaf falls back to the gateways of others.
func (x *exchange) getRosters() error {
	if err := x.authorizeFleet(); err != nil {
		return err
	}
	// A silent site prevents nothing, because the commands that repair it need the rosters.
	if err := x.refreshRosters(x.rosters); err != nil && !isUnavailable(err) {
		return err
	}
	x.writeBody(http.StatusOK, defaultContentType, config.EncodeRosters(x.gateway.GetRosters()))
	return nil
}
