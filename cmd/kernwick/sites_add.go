package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	httpapi "github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func newSitesAddCommand() *cobra.Command {
	var options issuerOptions
	command := &cobra.Command{
		Use:   "add SITE FLEET.yaml --dir FLEET_DIRECTORY",
		Short: "Add a site to a running fleet, and write the configuration of its nodes",
		Long:  "Add the site that FLEET.yaml describes under the name SITE to a running fleet, and write the\nconfiguration of its nodes. The other sites in the file are ignored. Its classes inherit\nevery key that they do not state from those of the fleet.",
		Args:  cobra.ExactArgs(2),
	}
	options.addFlags(command)
	return addAPIAction(command, func(api *connection, arguments []string) error {
		return options.addSite(api, arguments[0], arguments[1])
	})
}

func (o *issuerOptions) addSite(api *connection, name, specPath string) error {
	issuer, err := o.openIssuer(api)
	if err := cmp.Or(message.ValidateName("SITE", name), err); err != nil {
		return err
	}
	// Without the lock, a repetition would discard the keys of an attempt that is still running.
	staging, err := fleet.OpenStaging(o.fleetDirectory, issuer.Rosters)
	if err != nil {
		return err
	}
	defer staging.Close()
	genesis, isRepetition, err := fleet.LoadPendingSite(o.fleetDirectory, name)
	if err != nil {
		return err
	}
	existing := roster.FindSite(name, issuer.Rosters)
	if existing != nil && (!isRepetition || existing.Members[0].PublicKey != genesis.Members[0].PublicKey) {
		return fmt.Errorf("site %s is already in the fleet; add nodes to it with `kernwick members enroll`", name)
	}
	stored, err := fleet.LoadClasses(o.fleetDirectory, "", issuer.Rosters)
	if err != nil {
		return err
	}
	spec, err := stored.LoadSpec(specPath, issuer.Rosters)
	if err != nil {
		return err
	}
	printNotes(api.command, spec.Notes)
	index := slices.IndexFunc(spec.Sites, func(site fleet.Site) bool { return site.Name == name })
	if index < 0 {
		return fmt.Errorf("%s has no site named %q", specPath, name)
	}
	site, nodesDirectory := &spec.Sites[index], fleet.GetNodeDirectory(o.fleetDirectory, "")
	if !isRepetition {
		genesis, err = o.writeSite(api, issuer, stored, spec, site)
	} else if !spec.DescribesRoster(site, genesis) {
		err = fmt.Errorf("%s differs from the file of an earlier attempt to add site %s, which may still take effect: repeat the command with that file, "+
			"or move %s and the site's directories in %s to a backup", specPath, name, fleet.GetPendingSitePath(o.fleetDirectory, name), nodesDirectory)
	}
	if err != nil {
		return err
	}
	request := describeNewSite(genesis, issuer.Rosters)
	if existing == nil {
		err = api.AddSite(api.command.Context(), request)
	}
	switch {
	case err == nil:
	case isRepetition || errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("site %s may still be added, so keep its nodes in %s and repeat the command: %w", name, nodesDirectory, err)
	default:
		return errors.Join(err, fleet.DiscardPendingSite(o.fleetDirectory, genesis))
	}
	if err := fleet.AddSiteToRostersFiles(o.fleetDirectory, issuer.Rosters, genesis); err != nil {
		return fmt.Errorf("site %s is added but not in the rosters files of the other gateways, so repeat the command: %w", name, err)
	}
	if err := os.Remove(fleet.GetPendingSitePath(o.fleetDirectory, name)); err != nil {
		return err
	}
	return printSentence(&api.printer, request, fmt.Sprintf("added site %s with the voters %v. Its %d nodes are in %s; start each with: kernwick node --config FILE\n"+
		"Then begin its history: kernwick sites start %[1]s --dir %[5]s",
		name, request.Voters, len(genesis.Members), nodesDirectory, quoteShellWord(o.fleetDirectory)))
}

// writeSite generates site, stores it as pending, and returns its first roster. It precedes the request, because a site whose keys were lost could never start.
func (o *issuerOptions) writeSite(api *connection, issuer *fleet.Issuer, stored *fleet.StoredClasses, spec *fleet.Spec, site *fleet.Site) (_ *roster.Roster, err error) {
	if err := fleet.DiscardUnsentSite(o.fleetDirectory, site.Name); err != nil {
		return nil, err
	}
	if issuer.Limits, err = o.loadLimits(issuer.Rosters); err != nil {
		return nil, err
	}
	if err := fleet.CheckAddressFamilies(site.Nodes, issuer.Rosters); err != nil {
		return nil, err
	}
	if spec.CertificateLifetime > 0 && !o.isLifetimeSet() {
		issuer.NotAfter = time.Now().Add(spec.CertificateLifetime)
	}
	genesis, members, err := fleet.GenerateSite(site, rand.Reader)
	if err != nil {
		return nil, err
	}
	genesis.Settings = httpapi.InheritSettings(spec.BuildSettings(), issuer.Rosters, issuer.Limits)
	if genesis.Voters, err = api.selectConnectedVoters(genesis, issuer.Rosters); err != nil {
		return nil, err
	}
	for i := range members {
		if other, _ := roster.FindMember(members[i].Name, issuer.Rosters); other != nil {
			return nil, fmt.Errorf("name %q is already a member of site %s", members[i].Name, other.Site)
		} else if nodeDirectory := fleet.GetNodeDirectory(o.fleetDirectory, members[i].Name); fleet.HoldsNode(nodeDirectory) {
			return nil, fmt.Errorf("%s already holds a node, which is never overwritten", nodeDirectory)
		}
	}
	issuer.Rosters = append(issuer.Rosters, genesis)
	if err := stored.WriteSiteClasses(o.fleetDirectory, site.Name, spec); err != nil {
		return nil, err
	}
	return genesis, issuer.WritePendingSite(o.fleetDirectory, genesis, members)
}

// selectConnectedVoters borrows no gateway that is down, because the first start of a ledger needs every voter.
func (c *connection) selectConnectedVoters(genesis *roster.Roster, rosters []*roster.Roster) ([]roster.Voter, error) {
	voters := fleet.SelectVoters(genesis, rosters)
	if !slices.ContainsFunc(voters, func(voter roster.Voter) bool { return voter.Site != genesis.Site }) {
		return voters, nil
	}
	gateways, err := c.fetchGatewayConnections()
	if err != nil {
		return nil, err
	}
	isConnected := func(gateway *client.Member) bool {
		return gateway.Connection == client.Connected && !gateway.StorageFailed
	}
	if connected := selectVotersAmong(genesis, rosters, gateways.Members, isConnected); len(connected) == len(voters) {
		return connected, nil
	}
	// An operator may start new gateways together with the site.
	isStarting := func(gateway *client.Member) bool { return isConnected(gateway) || gateway.Incarnation == 0 }
	if starting := selectVotersAmong(genesis, rosters, gateways.Members, isStarting); len(starting) == len(voters) {
		printNotes(c.command, []string{"the site borrows a gateway that is not known to have started, and has no quorum until it runs"})
		return starting, nil
	}
	return nil, fmt.Errorf("site %s needs %d voters, and too few gateways of other sites are connected to lend them; see `kernwick gateways`", genesis.Site, len(voters))
}

// fetchGatewayConnections waits until each new leader knows which of its gateways are connected.
func (c *connection) fetchGatewayConnections() (*client.MemberList, error) {
	for deadline := time.Now().Add(c.timeout); ; time.Sleep(rosterPollInterval) {
		list, err := c.ListMembers(c.command.Context(), "class="+fleet.GatewayClass)
		if err != nil || time.Now().After(deadline) || !slices.ContainsFunc(list.Members, func(gateway client.Member) bool {
			return gateway.Connection == client.ConnectionUnknown && gateway.Incarnation > 0
		}) {
			return list, err
		}
	}
}

func selectVotersAmong(genesis *roster.Roster, rosters []*roster.Roster, gateways []client.Member, isEligible func(*client.Member) bool) []roster.Voter {
	lenders := make([]*roster.Roster, len(rosters))
	for index, site := range rosters {
		lenders[index] = site.CloneNextVersion()
	}
	for _, gateway := range gateways {
		if site, index := roster.FindMember(gateway.Name, lenders); site != nil && !isEligible(&gateway) {
			site.Members[index].Removed = true
		}
	}
	return fleet.SelectVoters(genesis, lenders)
}

func describeNewSite(genesis *roster.Roster, rosters []*roster.Roster) client.NewSite {
	request := client.NewSite{
		Name: genesis.Site, Zones: genesis.Zones, Settings: httpapi.ConvertSettings(&genesis.Settings),
		Voters: genesis.ListVoterNames(append([]*roster.Roster{genesis}, rosters...)),
	}
	for i := range genesis.Members {
		request.Members = append(request.Members, describeEnrollment(&genesis.Members[i]))
	}
	return request
}
