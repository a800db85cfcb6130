package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/fleet"
	"github.com/kernwick/kernwick/internal/identity"
)

// gatewayReport is a gateway and its part in the ledgers.
type gatewayReport struct {
	client.Member
	// VotesIn and Leads list sites.
	VotesIn []string `json:"votes_in"`
	Leads   []string `json:"leads"`
}

func newGatewaysCommand() *cobra.Command {
	return newListingGroup("gateways", "List, add and replace gateways", "List the gateways and the ledgers in which they vote", listGateways,
		newGatewaysAddCommand(), newGatewaysReplaceCommand())
}

func listGateways(api *connection, _ []string) error {
	members, err := api.ListMembers(api.command.Context(), "class="+fleet.GatewayClass)
	if err != nil {
		return err
	}
	sites, err := api.ListSites(api.command.Context())
	if err != nil {
		return err
	}
	var result struct {
		Gateways []gatewayReport `json:"gateways"`
	}
	var rows [][]string
	for _, member := range members.Members {
		gateway := describeGateway(member, sites.Sites)
		result.Gateways = append(result.Gateways, gateway)
		rows = append(rows, []string{
			member.Name, member.Site, member.Address, describeMemberState(&member), strings.Join(gateway.VotesIn, ","), strings.Join(gateway.Leads, ","),
		})
	}
	return printResult(&api.printer, result, func(output io.Writer) {
		printTable(output, "NAME SITE ADDRESS STATE VOTES-IN LEADS", rows)
		printUnreachableSites(output, members.UnreachableSites)
	})
}

func describeGateway(member client.Member, sites []client.Site) gatewayReport {
	gateway := gatewayReport{Member: member, VotesIn: []string{}, Leads: []string{}}
	for _, site := range sites {
		if slices.Contains(listVoterNames(&site), member.Name) {
			gateway.VotesIn = append(gateway.VotesIn, site.Name)
		}
		if site.Leader == member.Name {
			gateway.Leads = append(gateway.Leads, site.Name)
		}
	}
	return gateway
}

func listVoterNames(site *client.Site) []string {
	names := make([]string, len(site.Voters))
	for i, voter := range site.Voters {
		names[i] = voter.Name
	}
	return names
}

func newGatewaysAddCommand() *cobra.Command {
	var options enrollOptions
	options.member.Class = fleet.GatewayClass
	return options.bindCommand(&cobra.Command{
		Use:     "add NAME --site SITE --address IP:PORT --dir FLEET_DIRECTORY",
		Short:   "Enroll a gateway and write its configuration",
		Long:    "Enroll a gateway and write its configuration. It votes in no ledger until\n`kernwick gateways replace` or `kernwick sites set-voters` names it.",
		Args:    cobra.ExactArgs(1),
		PreRunE: rejectEmptyFlags,
	}, "site", "address")
}

func newGatewaysReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Move every vote of a gateway to another, and remove it",
		Long: "Move the vote of gateway OLD to gateway NEW in every ledger, then remove OLD. First create NEW with\n" +
			"`kernwick gateways add` and start it. If the command fails halfway, run it again.",
		Args: cobra.ExactArgs(2),
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		oldName, newName := arguments[0], arguments[1]
		if err := api.checkReplacement(oldName, newName); err != nil {
			return err
		}
		if err := api.moveVotes(oldName, newName); err != nil {
			return err
		}
		member, err := api.RemoveMember(command.Context(), oldName)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, fmt.Sprintf("replaced %s with %s", oldName, newName))
	})
}

func (c *connection) checkReplacement(oldName, newName string) error {
	if oldName == newName {
		return exitError{code: exitCodeUsage, err: fmt.Errorf("OLD and NEW are both %q", oldName)}
	}
	for _, name := range []string{oldName, newName} {
		member, err := c.GetMember(c.command.Context(), name)
		switch {
		case err != nil:
			return err
		case member.Role != identity.Gateway.String():
			return fmt.Errorf("%s is a %s and not a gateway; `kernwick gateways` lists them", name, member.Role)
		case name == newName && (member.Removed || member.Connection != client.Connected):
			return fmt.Errorf("%s is not connected, and a voter that is down weakens the quorum: start it with `kernwick node` first", name)
		}
	}
	return nil
}

func (c *connection) moveVotes(oldName, newName string) error {
	list, err := c.ListSites(c.command.Context())
	if err != nil {
		return err
	}
	for _, site := range list.Sites {
		// A recovering NEW is the result of an earlier run of this command, which this run completes.
		index := slices.IndexFunc(site.Voters, func(voter client.Voter) bool { return voter.Name == newName })
		isInProgress := index >= 0 && site.Voters[index].Recovering
		voters := listVoterNames(&site)
		if !slices.Contains(voters, oldName) && !isInProgress {
			continue
		}
		if index >= 0 && !isInProgress {
			return fmt.Errorf("%s already votes in site %s: choose its voters with `kernwick sites set-voters`, then run this command again", newName, site.Name)
		}
		voters = append(slices.DeleteFunc(voters, func(name string) bool { return name == oldName || name == newName }), newName)
		if err := c.SetVoters(c.command.Context(), site.Name, voters); err != nil {
			return fmt.Errorf("set the voters of site %s: %w", site.Name, err)
		}
	}
	return nil
}
