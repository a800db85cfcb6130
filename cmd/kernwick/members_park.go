package main

import (
	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

func newMembersParkCommand() *cobra.Command {
	var reason string
	command := &cobra.Command{
		Use: "park NAME --reason TEXT", Short: "Take a robot out of service, so that it gets no lease and blocks no zone",
		Long: "State that a robot stands still until `kernwick members unpark`. It gets no further lease, and blocks\n" +
			"no zone once its last lease and its braking time have passed. The statement is recorded with the\n" +
			"token's name, and outlasts restarts and upgrades.",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&reason, "reason", "", "why the robot is out of service, and how it is secured")
	markRequired(command, "reason")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		member, err := api.ParkMember(command.Context(), arguments[0], reason)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, describeMemberParking(member))
	})
}

func newMembersUnparkCommand() *cobra.Command {
	command := &cobra.Command{Use: "unpark NAME", Short: "Return a parked robot to service", Args: cobra.ExactArgs(1)}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		member, err := api.UnparkMember(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, describeMemberParking(member))
	})
}

func newMembersApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve NAME", Short: "Accept a robot that has joined with a token", Args: cobra.ExactArgs(1),
		Long: "Accept a robot that has joined with a token. Once it also has a position, it gets leases, and clearance waits for it.",
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		member, err := api.ApproveMember(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, "approved; "+describeMemberParking(member))
	})
}

func describeMemberParking(member *client.Member) string {
	if member.Parked == nil {
		return member.Name + " is not parked"
	}
	return textformat.SanitizeText(member.Name + " is " + zonetext.DescribeParking(member.Parked))
}

// describeStop says why a robot of Clearance.Stopped stands still.
func describeStop(robot client.Blocker) string {
	if robot.Cause == "positions_stale" || robot.Cause == "unknown_position" {
		return "unable to move, although its position is not valid"
	}
	return "stopped by the guarantee of its class"
}
