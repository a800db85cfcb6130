package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/devicecli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

func newMembersCommand() *cobra.Command {
	return newCommandGroup("members", "List and change the members of the fleet",
		newMembersListCommand(), newMembersShowCommand(), newMembersEnrollCommand(), newMembersImportCommand(), devicecli.NewKeygenCommand(), newMembersRenewCommand(), newMembersMoveCommand(),
		newMembersLabelCommand(), newMembersTransferCommand(), newMembersRemoveCommand(), newMembersImmobilizeCommand(), newMembersConfirmCommand(),
		newMembersBindCommand(), newMembersParkCommand(), newMembersUnparkCommand(), newMembersApproveCommand())
}

func newMembersListCommand() *cobra.Command {
	var selector string
	var includeRemoved bool
	command := &cobra.Command{Use: "list", Short: "List members with their position and connection state", Args: cobra.NoArgs}
	command.Flags().StringVarP(&selector, "selector", "l", "", "only members that match, such as site=s00,class=robot")
	command.Flags().BoolVar(&includeRemoved, "removed", false, "also list removed members; such a robot blocks until it is off site")
	return addAPIAction(command, func(api *connection, _ []string) error {
		listMembers := api.ListMembers
		if includeRemoved {
			listMembers = api.ListMembersWithRemoved
		}
		list, err := listMembers(command.Context(), selector)
		if err != nil {
			return err
		}
		return printResult(&api.printer, list, func(output io.Writer) {
			var rows [][]string
			for _, member := range list.Members {
				rows = append(rows, []string{
					member.Name, member.Site, member.Class, strings.Join(member.Zones, ","),
					describeMemberState(&member), textformat.FormatAge(member.LastSeenAt), formatLabels(member.Labels), member.Version,
				})
			}
			textformat.PrintTable(output, "NAME SITE CLASS ZONES STATE LAST-SEEN LABELS VERSION", rows)
			printUnreachableSites(output, list.UnreachableSites)
		})
	})
}

func describeMemberState(member *client.Member) string {
	var flags []string
	for name, isSet := range map[string]bool{
		"storage_full": member.StorageFailed, "immobilized": member.Immobilized != nil, "position_lapsed": member.PositionLapsed,
		"duplicate": member.Duplicate, "off_site": member.OffSite, "awaiting_key": member.AwaitingKey, "unbound": member.Unbound,
		"parked": member.Parked != nil, "unapproved": member.Unapproved, "lease_suspended": member.LeaseSuspended,
		"no_machine_id": member.Unbound && member.Incarnation != 0 && !member.Duplicate && member.ReportedMachineID == "",
	} {
		if isSet {
			flags = append(flags, name)
		}
	}
	for _, id := range member.RefusedMachineIDs {
		flags = append(flags, "refused_machine="+id)
	}
	slices.Sort(flags)
	state := string(member.Connection)
	if member.Removed {
		state = "removed"
	}
	return strings.Join(slices.Insert(flags, 0, state), ",")
}

func formatLabels(labels map[string]string) string {
	var assignments []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		assignments = append(assignments, key+"="+labels[key])
	}
	return strings.Join(assignments, ",")
}

func newMembersMoveCommand() *cobra.Command {
	var zones []string
	var ttl, lookahead time.Duration
	command := &cobra.Command{
		Use: "move NAME --zone ZONE", Short: "Set the zones that a member is in", Args: cobra.ExactArgs(1),
		Long: "Set the zones that a member is in. List both zones before a robot crosses from one\nto the other, and only the new one after it has left the old. The position lapses after --ttl,\nand by default after 10s unless the site has --positions-never-lapse. --ttl ends that setting.",
	}
	command.Flags().StringSliceVar(&zones, "zone", nil, "`zones`, separated by commas; empty for an unknown position")
	command.Flags().DurationVar(&ttl, "ttl", 0, "how long the position stays valid, at most 1m")
	command.Flags().DurationVar(&lookahead, "lookahead", 0, "state that the member cannot leave these zones until that long after the position lapses")
	markRequired(command, "zone")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		statedAt := boottime.Now()
		member, err := api.GetMember(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		member.Zones = zones
		report := client.Positions{Positions: map[string][]string{member.Name: zones}, Source: "members move"}
		if command.Flags().Changed("ttl") {
			report.TTL = (*client.TTL)(&ttl)
		}
		if command.Flags().Changed("lookahead") {
			report.Lookahead = (*client.Duration)(&lookahead)
		}
		result, err := api.MeasurePositions(command.Context(), member.Site, func(context.Context) (client.Positions, error) {
			if report.StatementAge = boottime.Since(statedAt); report.StatementAge > client.MaxStatementAge {
				return report, fmt.Errorf("%s was not moved: %w", member.Name, client.ErrStatementTooOld)
			}
			return report, nil
		})
		if err != nil {
			return err
		}
		if member.PositionLapsed = len(zones) > 0 && slices.Contains(result.Lapsed, member.Name); member.PositionLapsed {
			printNotes(command, []string{"the position has lapsed already, because the command was delayed or a concurrent report has lapsed; check the robot and repeat the command"})
		}
		return printSentence(&api.printer, member, fmt.Sprintf("%s is in %v of site %s", member.Name, zones, member.Site))
	})
}

// checkLabelSpellings compares the new labels of the member with name, or SITE/NAME, with those of all others that the token covers.
func (c *connection) checkLabelSpellings(name string, patch client.MemberPatch) error {
	list, err := c.ListMembers(c.command.Context(), "")
	if err != nil {
		return err
	}
	var known fleet.LabelSpellings
	for _, member := range list.Members {
		if name != member.Name && name != member.Site+"/"+member.Name {
			known.AddExisting(member.Labels)
		}
	}
	labels := map[string]string{}
	for key, value := range patch.Labels {
		if value != nil {
			labels[key] = *value
		}
	}
	return known.AddNew(labels)
}

func newMembersLabelCommand() *cobra.Command {
	command := &cobra.Command{Use: "label NAME KEY=VALUE... KEY-...", Short: "Set labels, or delete those with a trailing -", Args: cobra.MinimumNArgs(2)}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		patch := client.MemberPatch{Labels: map[string]*string{}}
		for _, argument := range arguments[1:] {
			if key, value, isAssignment := strings.Cut(argument, "="); isAssignment {
				patch.Labels[key] = &value
			} else if key, isDeletion := strings.CutSuffix(argument, "-"); isDeletion {
				patch.Labels[key] = nil
			} else {
				return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("label %q must have the form KEY=VALUE or KEY-", argument)}
			}
		}
		if err := api.checkLabelSpellings(arguments[0], patch); err != nil {
			return err
		}
		member, err := api.PatchMember(command.Context(), arguments[0], patch)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, fmt.Sprintf("%s has the labels [%s]", member.Name, formatLabels(member.Labels)))
	})
}

func newMembersRemoveCommand() *cobra.Command {
	var isOffSite bool
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a member permanently or, with --off-site, retire a robot", Args: cobra.ExactArgs(1),
		Long: "Remove a member permanently. It loses access, and its pending messages become refused (removed).\n" +
			"A removed robot blocks clearance until it is declared --off-site, with its removal or later.\n" +
			"If several sites have or had the name, write it as SITE/NAME.",
	}
	command.Flags().BoolVar(&isOffSite, "off-site", false, "declare that the robot has left the site, so that it blocks no zone")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		removeMember := api.RemoveMember
		if isOffSite {
			removeMember = api.RemoveMemberOffSite
		}
		member, err := removeMember(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, fmt.Sprintf("removed %s from site %s", member.Name, member.Site))
	})
}

func newMembersImmobilizeCommand() *cobra.Command {
	var statement client.Immobilization
	var isWithdrawal bool
	command := &cobra.Command{
		Use: "immobilize NAME --for DURATION --reason TEXT", Short: "State that a robot cannot move, so that it does not block clearance",
		Long: "State that a robot cannot move, and end its lease. Once its last permit has ended, it blocks no\nclearance. The statement is recorded with the token's name, and ends after --for.",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().DurationVar((*time.Duration)(&statement.Duration), "for", 0, "how long the statement holds, at most 24h")
	command.Flags().StringVar(&statement.Reason, "reason", "", "how the robot was immobilized, and by whom")
	command.Flags().BoolVar(&isWithdrawal, "withdraw", false, "end the statement now")
	command.MarkFlagsOneRequired("for", "withdraw")
	command.MarkFlagsMutuallyExclusive("for", "withdraw")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		member, err := api.ImmobilizeMember(command.Context(), arguments[0], statement)
		if err != nil {
			return err
		} else if member.Immobilized == nil {
			return printSentence(&api.printer, member, member.Name+" does not count as immobilized")
		}
		return printSentence(&api.printer, member, describeOverride(member.Immobilized))
	})
}
