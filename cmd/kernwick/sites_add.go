package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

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
	} else if roster.FindSite(name, issuer.Rosters) != nil {
		return fmt.Errorf("site %s is already in the fleet; add nodes to it with `kernwick members enroll`", name)
	}
	stored, err := fleet.LoadClasses(o.fleetDirectory, "", issuer.Rosters)
	if err != nil {
		return err
	}
	spec, err := stored.LoadSpec(specPath)
	if err != nil {
		return err
	}
	printNotes(api.command, spec.Notes)
	index := slices.IndexFunc(spec.Sites, func(site fleet.Site) bool { return site.Name == name })
	if index < 0 {
		return fmt.Errorf("%s has no site named %q", specPath, name)
	}
	site := &spec.Sites[index]
	if issuer.Limits, err = o.loadLimits(issuer.Rosters); err != nil {
		return err
	}
	genesis, members, err := fleet.GenerateSite(site, rand.Reader)
	if err != nil {
		return err
	}
	genesis.Settings = httpapi.InheritSettings(spec.BuildSettings(), issuer.Rosters, issuer.Limits)
	issuer.Rosters = append(issuer.Rosters, genesis)
	genesis.Voters = fleet.SelectVoters(genesis, issuer.Rosters)
	request := client.NewSite{Name: site.Name, Zones: site.Zones, Voters: genesis.ListVoterNames(issuer.Rosters), Settings: httpapi.ConvertSettings(&genesis.Settings)}
	for i := range genesis.Members {
		if other, _ := roster.FindMember(genesis.Members[i].Name, issuer.Rosters); other != genesis {
			return fmt.Errorf("name %q is already a member of site %s", genesis.Members[i].Name, other.Site)
		}
		request.Members = append(request.Members, describeEnrollment(&genesis.Members[i]))
	}
	// The keys are written first, because a site whose keys were lost could never start.
	if err := cmp.Or(stored.WriteSiteClasses(o.fleetDirectory, name, spec.Classes), issuer.WriteNodes(o.fleetDirectory, members)); err != nil {
		return err
	}
	nodesDirectory := fleet.GetNodeDirectory(o.fleetDirectory, "")
	if err := api.AddSite(api.command.Context(), request); err != nil {
		return fmt.Errorf("unless `kernwick sites` now lists %s, remove its nodes from %s and try again: %w", site.Name, nodesDirectory, err)
	}
	return printSentence(&api.printer, request, fmt.Sprintf("added site %s with the voters %v. Its %d nodes are in %s; start each with: kernwick node --config FILE",
		site.Name, request.Voters, len(members), nodesDirectory))
}
