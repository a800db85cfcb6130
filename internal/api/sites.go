package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/config"
	"github.com/kernwick/kernwick/internal/identity"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/roster"
)

const (
	// reconfigurationTimeout lets a new voter receive a snapshot.
	reconfigurationTimeout      = 20 * time.Second
	reconfigurationPollInterval = 50 * time.Millisecond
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

// describeSite falls back to the gossiped roster if the site's ledger does not answer.
func (x *exchange) describeSite(siteRoster *roster.Roster) (client.Site, error) {
	response, err := x.callLedger(siteRoster.Site, &ledger.Request{Health: &ledger.HealthQuery{}}, fanOutTimeout)
	if err == nil {
		return convertHealth(response.Health), nil
	} else if !isUnavailable(err) {
		return client.Site{}, err
	}
	site := client.Site{
		Name: siteRoster.Site, RosterVersion: siteRoster.Version, Zones: append([]string{}, siteRoster.Zones...),
		Members: roster.NewLabelIndex(siteRoster).Live().Len(),
	}
	for _, name := range siteRoster.ListVoterNames(x.gateway.GetRosters()) {
		site.Voters = append(site.Voters, client.Voter{Name: name})
	}
	return site, nil
}

func convertHealth(health *ledger.Health) client.Site {
	site := client.Site{
		Name: health.Site, Quorum: true, Leader: health.Leader, Term: health.Term, RosterVersion: health.RosterVersion,
		Zones: append([]string{}, health.Zones...), Members: health.MemberCount, Connected: health.ConnectedCount,
		UnknownPositions: health.UnknownPositionCount, PositionsStale: health.PositionsStale, SourceSequence: health.SourceSequence,
		Senders: health.SenderCount, RetainedMessages: health.RetainedCount, RetainedBytes: health.RetainedBytes,
	}
	usage := health.AuditUsage
	site.Audit = client.AuditUsage{Bytes: usage.Bytes, OldestAt: usage.Oldest.ToUTC(), Truncated: usage.IsTruncated, Failing: usage.IsFailing}
	for _, voter := range health.Voters {
		site.Voters = append(site.Voters, client.Voter{
			Name: voter.Name, Reachable: voter.Reachable, Lag: voter.Lag, Recovering: voter.Recovering, StorageFailed: voter.StorageFailed,
		})
	}
	return site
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
	return x.commitRosterChange(x.site, &ledger.Request{AddSite: &ledger.AddSite{Roster: genesis}},
		func(rosters []*roster.Roster) bool { return roster.FindSite(site.Name, rosters) != nil })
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
	return genesis, nil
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
	return x.commitRosterChange(site.Site, &ledger.Request{DeclareZones: &ledger.DeclareZones{Zones: list.Zones}},
		func(rosters []*roster.Roster) bool {
			return roster.FindSite(site.Site, rosters).CheckZonesDeclared(list.Zones) == nil
		})
}

// setVoters returns 200 only when the new set is in force, since the operator may then stop an old voter.
func (x *exchange) setVoters() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	list, err := readJSON[client.VoterList](x)
	if err != nil {
		return err
	}
	if _, err := x.callLedger(site.Site, &ledger.Request{SetVoters: &ledger.SetVoters{Names: list.Voters}}, ledgerTimeout); err != nil {
		return err
	}
	for deadline := time.Now().Add(reconfigurationTimeout); ; time.Sleep(reconfigurationPollInterval) {
		response, err := x.callLedger(site.Site, &ledger.Request{Health: &ledger.HealthQuery{}}, ledgerTimeout)
		if err != nil {
			return err
		}
		voters := response.Health.Voters
		index := slices.IndexFunc(voters, func(voter ledger.VoterHealth) bool {
			return voter.Recovering || !slices.Contains(list.Voters, voter.Name)
		})
		if index < 0 && len(voters) == len(list.Voters) {
			return writeJSON(x, http.StatusOK, struct{}{})
		} else if time.Now().After(deadline) {
			return newProblem(http.StatusServiceUnavailable, "voters", strings.Join(list.Voters, ","),
				"is committed but not in force after %s; keep the old voters running until GET /v1/sites/%s shows no voter as recovering", reconfigurationTimeout, site.Site)
		}
	}
}

// recoverSite refuses while the ledger answers, because a recovery beside a live quorum forks the ledger.
func (x *exchange) recoverSite() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	if confirmation := x.query.values.Get("confirm"); confirmation != site.Site {
		return newProblem(http.StatusBadRequest, "confirm", confirmation, "must be the site's name %q, because a recovery can lose accepted messages", site.Site)
	}
	response, err := x.callLedger(site.Site, &ledger.Request{Health: &ledger.HealthQuery{}}, ledgerTimeout)
	if err == nil {
		return newProblem(http.StatusConflict, "site", site.Site, "has a quorum, led by %s, and needs no recovery", response.Health.Leader)
	} else if !isUnavailable(err) {
		return err
	}
	if _, err := x.callLedger(site.Site, &ledger.Request{Recover: &ledger.Recover{}}, ledgerTimeout); err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, struct{}{})
}

// getRosters returns every site, because even a leaf falls back to the gateways of others.
func (x *exchange) getRosters() error {
	x.writeBody(http.StatusOK, defaultContentType, config.EncodeRosters(x.gateway.GetRosters()))
	return nil
}
