package main

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

// clearanceCauses explains the causes of the API to an operator.
var clearanceCauses = map[string]string{
	"subject_mismatch":        "the message's subject is not this zone",
	client.CauseOpen:          "no holder has closed the zone",
	client.CauseReleased:      "this holder's closure has been released",
	"not_safety":              "the message's priority is not safety",
	"unresolved_sites":        "another site that the message may require has not answered",
	"wrong_site":              "the message's sender is not of the zone's site",
	"superseded":              "the sender has a later message on this subject",
	"expired":                 "the message's retention has ended",
	"history_lost":            "the ledger has lost history since this message; publish the closure again",
	"positions_stale":         "a position is past its ttl or was never reported, or the ledger has just restarted",
	client.CauseHeld:          "the site is held after a recovery or an upgrade; see `kernwick sites`",
	client.CauseHalted:        "the site's ledger is halted; see `kernwick sites`",
	"possible_fork":           "a voter is silent and no robot is connected, so another ledger may have them; reconnect or replace the voter",
	client.CauseLapsed:        "the last answer's validity has ended; waiting for the next",
	client.CauseSilence:       "no gateway is answering",
	client.CauseLedgerDistant: "the site's ledger is too far from this gateway for a watch; use a gateway of that site",
	"pending":                 "has not confirmed the closure",
	"refused":                 "refused the closure",
	"removed":                 "is removed, and blocks until `kernwick members remove --off-site`",
	"not_targeted":            "is not a target of the message",
	"restarted":               "has not confirmed the closure since it restarted",
	"not_applied":             "its application has not committed the closure",
	"duplicate":               "shares its credentials with another running device",
	"unsupported":             "its class lacks zone_state, and no closure of the zone has a payload",
	"unknown_position":        "has no position; set one with `kernwick members move`",
}

// clearanceOptions holds the flags of a question about clearance.
type clearanceOptions struct {
	waitOptions
	isWatch bool
}

func (o *clearanceOptions) addFlags(command *cobra.Command) {
	o.waitOptions.addFlags(command, 0)
	command.Flags().BoolVar(&o.isWatch, "watch", false, "print each change until interrupted, and not clear when the gateways are silent")
	command.MarkFlagsMutuallyExclusive("wait", "watch")
}

func newClearanceCommand() *cobra.Command {
	var options clearanceOptions
	var zone string
	command := &cobra.Command{
		Use:   "clearance ID --zone ZONE",
		Short: "Ask whether every robot now in a zone has confirmed a message",
		Long: "Ask whether every robot now in a zone has confirmed a closure. The answer holds for\none instant; --watch prints each change.\n\n" +
			"Exit code: 0 clear, 3 not clear yet, 4 this message can never clear the zone, 1 error, 2 usage.",
		Args: cobra.ExactArgs(1),
	}
	options.addFlags(command)
	command.Flags().StringVar(&zone, "zone", "", "zone in the sender's site")
	markRequired(command, "zone")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if options.isWatch {
			return api.printClearanceChanges(zone, api.WatchClearance(command.Context(), arguments[0], zone, options.level))
		}
		clearance, err := api.WaitForClearance(command.Context(), arguments[0], zone, options.level, options.wait)
		if err != nil {
			return err
		}
		return api.reportClearance(zone, clearance)
	})
}

func (c *connection) reportClearance(zone string, clearance *client.Clearance) error {
	return cmp.Or(c.printClearance(zone, clearance), selectExitError(clearance.Clear, clearance.IsFinal()))
}

// printClearanceChanges never exits with 0, and its last output is never clear, since nothing is known once it stops.
func (c *connection) printClearanceChanges(zone string, changes iter.Seq2[*client.Clearance, error]) error {
	ctx, isClear := c.command.Context(), false
	defer func() {
		if isClear {
			_ = c.printClearance(zone, &client.Clearance{Cause: client.CauseSilence, Blocking: []client.Blocker{}})
		}
	}()
	for clearance, err := range changes {
		if ctx.Err() != nil {
			return cli.ExitError{Code: exitCodePending}
		} else if err != nil {
			return err
		}
		isClear = clearance.Clear
		if err := c.printClearance(zone, clearance); err != nil {
			return err
		}
	}
	return cli.ExitError{Code: exitCodeFailed}
}

func (c *connection) printClearance(zone string, clearance *client.Clearance) error {
	return printResult(&c.printer, clearance, newClearancePrinter(zone, clearance))
}

func newClearancePrinter(zone string, clearance *client.Clearance) func(io.Writer) {
	return func(output io.Writer) {
		switch {
		case clearance.Clear:
			fmt.Fprintf(output, "clear: none of the %d robots in %s blocks\n", clearance.Total, zone)
		case clearance.Cause != "":
			fmt.Fprintf(output, "NOT clear: %s (%s)\n", clearanceCauses[clearance.Cause], clearance.Cause)
		default:
			fmt.Fprintf(output, "NOT clear: %d blocking, %d robots in %s\n", len(clearance.Blocking), clearance.Total, zone)
		}
		var rows [][]string
		for _, blocker := range clearance.Blocking {
			rows = append(rows, []string{blocker.Name, blocker.Cause, clearanceCauses[blocker.Cause]})
		}
		if len(rows) > 0 {
			textformat.PrintTable(output, "BLOCKING CAUSE MEANING", rows)
		}
		for _, override := range clearance.Immobilized {
			fmt.Fprintln(output, describeOverride(&override))
		}
		for _, robot := range clearance.Parked {
			fmt.Fprintln(output, textformat.SanitizeText(robot.Name+" has not confirmed, and is "+zonetext.DescribeParking(&robot)))
		}
		for _, robot := range clearance.Stopped {
			fmt.Fprintf(output, "%s has not confirmed, and counts as %s\n", robot.Name, describeStop(robot))
		}
	}
}

func describeOverride(override *client.Override) string {
	return textformat.SanitizeText(fmt.Sprintf("%s counts as immobilized until %s, as stated by %s: %s",
		override.Name, override.Until.Local().Format(time.DateTime), override.Caller, override.Reason))
}
