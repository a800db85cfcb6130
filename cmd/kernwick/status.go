package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

const (
	exitCodePending = 3
	exitCodeFailed  = 4

	outcomeExitCodesHelp = "Exit code: 0 complete, 3 still pending, 4 failed, 1 error, 2 usage."
)

// levelFlag is a flag value that accepts only the levels.
type levelFlag client.Level

func (l *levelFlag) String() string { return string(*l) }
func (l *levelFlag) Type() string   { return "level" }

func (l *levelFlag) Set(text string) error {
	if level := client.Level(text); level != client.LevelDelivered && level != client.LevelApplied {
		return fmt.Errorf("level %q must be delivered or applied", text)
	}
	*l = levelFlag(text)
	return nil
}

// waitOptions says what a command waits for, and for how long.
type waitOptions struct {
	level client.Level
	wait  time.Duration
}

func (o *waitOptions) addFlags(command *cobra.Command, defaultWait time.Duration) {
	o.level = client.LevelDelivered
	command.Flags().Var((*levelFlag)(&o.level), "level", "receipt that counts: delivered, or applied (committed by the application)")
	command.Flags().DurationVar(&o.wait, "wait", defaultWait, "how long to wait for the receipts")
}

func (o *waitOptions) formatLevelFlag() string {
	if o.level == client.LevelDelivered {
		return ""
	}
	return " --level " + string(o.level)
}

func newStatusCommand() *cobra.Command {
	var options waitOptions
	var includeOptional bool
	command := &cobra.Command{
		Use:   "status ID",
		Short: "Show who has confirmed a message and who is missing",
		Long:  "Show who has confirmed a message, and each missing device with what is known of the cause.\n\n" + outcomeExitCodesHelp,
		Args:  cobra.ExactArgs(1),
	}
	options.addFlags(command, 0)
	command.Flags().BoolVar(&includeOptional, "all-targets", false, "also name the missing targets that are not required")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		status, err := api.GetStatus(command.Context(), arguments[0], options.level)
		if err != nil {
			return err
		}
		return api.reportOutcome(status, options, includeOptional)
	})
}

// reportOutcome waits if status is pending, prints the result, and returns its exit code.
func (c *connection) reportOutcome(initial *client.Status, options waitOptions, includeOptional bool) (err error) {
	ctx, status := c.command.Context(), initial
	switch {
	case status.Outcome != client.OutcomePending || options.wait <= 0:
	case c.isJSON:
		status, err = c.Wait(ctx, status.ID, options.level, options.wait)
	default:
		status, err = showProgress(ctx, c.Client, c.getOutput(), status.ID, options.level, options.wait)
	}
	if ctx.Err() != nil {
		return cli.ExitError{Code: exitCodePending, Err: fmt.Errorf("interrupted; delivery continues, see `kernwick status %s`", initial.ID)}
	} else if err != nil {
		return fmt.Errorf("message %s is accepted, but its status is unknown: %w", initial.ID, err)
	}
	status.Replayed = initial.Replayed
	limit := maxPrintedPeerCount
	if c.isJSON {
		limit = 0
	}
	report := buildStatusReport(ctx, c.Client, status, options.level, includeOptional, limit)
	err = printResult(&c.printer, report, func(output io.Writer) {
		report.printText(output)
		if status.Outcome == client.OutcomePending && !status.Expired {
			fmt.Fprintf(output, "Delivery continues until %s. Follow it with: kernwick status %s --wait 1m%s\n",
				status.ExpiresAt.Local().Format(time.DateTime), status.ID, options.formatLevelFlag())
		}
	})
	if err != nil {
		return err
	}
	return selectExitError(status.Outcome == client.OutcomeComplete, status.Outcome == client.OutcomeFailed)
}

func selectExitError(isSuccess, isFailure bool) error {
	switch {
	case isSuccess:
		return nil
	case isFailure:
		return cli.ExitError{Code: exitCodeFailed}
	}
	return cli.ExitError{Code: exitCodePending}
}
