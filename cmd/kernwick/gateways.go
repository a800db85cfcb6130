package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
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
			member.Name, member.Site, member.Address, describeMemberState(&member), strings.Join(gateway.VotesIn, ","), strings.Join(gateway.Leads, ","), member.Version,
		})
	}
	return printResult(&api.printer, result, func(output io.Writer) {
		textformat.PrintTable(output, "NAME SITE ADDRESS STATE VOTES-IN LEADS VERSION", rows)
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
			"`kernwick gateways add` and start it. The command waits until NEW has copied the retained payloads\n" +
			"and the audit log. If it fails halfway, run it again.",
		Args: cobra.ExactArgs(2),
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		former, replacement, err := api.resolveReplacement(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		if err := api.moveVotes(former, replacement); err != nil {
			return err
		}
		member, err := api.RemoveMember(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, fmt.Sprintf("replaced %s with %s", former.Name, replacement.Name))
	})
}

// resolveReplacement checks two arguments of the form NAME or SITE/NAME, and returns the gateways.
func (c *connection) resolveReplacement(oldArgument, newArgument string) (former, replacement *client.Member, err error) {
	var members [2]*client.Member
	for i, argument := range []string{oldArgument, newArgument} {
		member, err := c.GetMember(c.command.Context(), argument)
		switch {
		case oldArgument == newArgument || err == nil && i == 1 && member.Name == members[0].Name:
			return nil, nil, cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("OLD and NEW are both %q", oldArgument)}
		case err != nil:
			return nil, nil, err
		case member.Role != identity.Gateway.String():
			return nil, nil, fmt.Errorf("%s is a %s and not a gateway; `kernwick gateways` lists them", argument, member.Role)
		case argument == newArgument && (member.Removed || member.Connection != client.Connected):
			return nil, nil, fmt.Errorf("%s is not connected, and a voter that is down weakens the quorum: start it with `kernwick node` first", argument)
		}
		members[i] = member
	}
	return members[0], members[1], nil
}

func (c *connection) moveVotes(former, replacement *client.Member) error {
	oldName, newName := former.Name, replacement.Name
	list, err := c.ListSites(c.command.Context())
	if err != nil {
		return err
	}
	// After an interrupted run the votes are the same, but OLD was enrolled first.
	isOlder := former.Removed || former.Site == replacement.Site && former.Index < replacement.Index
	if !isOlder && len(describeGateway(*former, list.Sites).VotesIn) == 0 && len(describeGateway(*replacement, list.Sites).VotesIn) > 0 {
		return fmt.Errorf("OLD %s has no vote and NEW %s already votes: swap the arguments, or run `kernwick members remove %[1]s`", oldName, newName)
	}
	for _, site := range list.Sites {
		if !slices.Contains(listVoterNames(&site), oldName) {
			continue
		}
		// A leaving OLD is the result of an earlier run of this command, which this run completes.
		voters := listStayingVoters(&site)
		if index := slices.Index(voters, oldName); index >= 0 {
			if site.Quorum && slices.Contains(voters, newName) {
				return fmt.Errorf("%s already votes in site %s: choose its voters with `kernwick sites set-voters`, then run this command again", newName, site.Name)
			}
			voters[index] = newName
		}
		if err := c.changeVoters(site.Name, voters); err != nil {
			return fmt.Errorf("set the voters of site %s: %w", site.Name, err)
		}
	}
	return nil
}
