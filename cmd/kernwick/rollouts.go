package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"
	_ "time/tzdata" // A gateway's window must not depend on the files of its machine.

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

const rolloutExitCodesHelp = "Exit code: 0 complete, 3 running or paused, 4 failed, cancelled or rolled back, 1 error, 2 usage."

func newRolloutsCommand() *cobra.Command {
	return newCommandGroup("rollouts", "Assign a version of an artifact wave by wave",
		newRolloutsStartCommand(), newRolloutsStatusCommand(), newRolloutsListCommand(), newRolloutsResumeCommand(),
		newRolloutActionCommand("pause", "Keep further devices from getting the version", (*client.Client).PauseRollout),
		newRolloutActionCommand("cancel", "End a rollout, and leave each device on the version that it was sent", (*client.Client).CancelRollout),
		newRolloutActionCommand("retry", "Send the failed devices the version again, and continue", (*client.Client).RetryRollout),
		newRolloutActionCommand("rollback", "Return every device to its earlier assignment at once", (*client.Client).RollBackRollout))
}

func newRolloutsStartCommand() *cobra.Command {
	var request client.RolloutRequest
	var options waitOptions
	command := &cobra.Command{
		Use: "start SITE/NAME VERSION --to SELECTOR", Short: "Start a rollout, which the ledger then runs by itself",
		Long: "Give a version to the devices of each --wave in turn, and then to all others that match --to. The next wave starts\n" +
			"once the connected devices have answered and --soak has passed, unless more than --max-failed have failed.\n\nWith --wait: " + rolloutExitCodesHelp,
		Example: "  kernwick rollouts start hq/map v42 --to class=robot --wave ring=canary --wave site=rotterdam \\\n" +
			"    --soak 30m --max-failed 2% --level applied --window 22:00-05:00",
	}
	flags := command.Flags()
	flags.StringVar(&request.To, "to", "", "`selector` of all devices, without zone")
	flags.StringArrayVar(&request.Waves, "wave", nil, "`selector` of the next wave; repeat it for further waves")
	flags.StringVar(&request.MaxFailed, "max-failed", "0", "devices that may fail: a count, or a percentage of the started waves")
	flags.DurationVar((*time.Duration)(&request.Soak), "soak", 0, "how long to watch each wave for failures")
	flags.StringVar(&request.Threshold, "threshold", "all", "connected devices of a wave that must answer before its soak: all, a percentage or a count")
	flags.StringVar(&request.Window, "window", "", "time of day at which devices may begin, such as 22:00-05:00, in each site's time zone")
	flags.Int32Var(&request.Priority, "priority", 0, "precedence over other assignments")
	options.addFlags(command, 0)
	markRequired(command, "to")
	return addArtifactAction(command, 2, func(api *connection, name string, arguments []string) error {
		request.Artifact, request.Version, request.Level = name, arguments[0], options.level
		rollout, err := api.StartRollout(command.Context(), request)
		if err != nil {
			return err
		}
		if !api.isJSON || options.wait == 0 {
			err = printSentence(&api.printer, rollout, "started: "+rollout.ID)
		}
		if err != nil || options.wait == 0 {
			return err
		}
		return api.reportRollout(rollout.ID, options.wait)
	})
}

func newRolloutsStatusCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use: "status ID", Short: "Show the progress of a rollout", Args: cobra.ExactArgs(1),
		Long: "Show the progress of a rollout. `kernwick artifacts status` names the devices that are pending or have failed.\n\n" + rolloutExitCodesHelp,
	}
	command.Flags().DurationVar(&wait, "wait", 0, "how long to follow the rollout while it is running")
	return addAPIAction(command, func(api *connection, arguments []string) error { return api.reportRollout(arguments[0], wait) })
}

func newRolloutsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list SITE", Short: "List the last rollouts of a site's artifacts", Args: cobra.ExactArgs(1)}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		list, err := api.ListRollouts(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(&api.printer, list, func(output io.Writer) {
			var rows [][]string
			for i := range list.Rollouts {
				r := &list.Rollouts[i]
				rows = append(rows, []string{r.ID, r.Artifact, r.Version, r.To, string(r.State), textformat.FormatRatio(r.Wave, len(r.Waves)+1), textformat.FormatAge(r.StartedAt)})
			}
			textformat.PrintTable(output, "ID ARTIFACT VERSION TO STATE WAVE STARTED", rows)
		})
	})
}

func newRolloutsResumeCommand() *cobra.Command {
	var resumption client.RolloutResumption
	command := newRolloutActionCommand("resume", "Continue a paused or failed rollout", func(api *client.Client, ctx context.Context, id string) (*client.Rollout, error) {
		return api.ResumeRollout(ctx, id, resumption)
	})
	command.Flags().StringVar(&resumption.MaxFailed, "max-failed", "", "a new failure budget, without which a failed rollout usually fails again")
	return command
}

func newRolloutActionCommand(name, summary string, apply func(*client.Client, context.Context, string) (*client.Rollout, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " ID", Short: summary, Args: cobra.ExactArgs(1), PreRunE: rejectEmptyFlags}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		rollout, err := apply(api.Client, command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, rollout, fmt.Sprintf("%s: %s; `kernwick artifacts status %s` shows the sites and devices", rollout.State, rollout.ID, rollout.Artifact))
	})
}

// reportRollout waits, prints the rollout, and returns its exit code.
func (c *connection) reportRollout(id string, wait time.Duration) error {
	progress := c.newProgressLog()
	rollout, err := c.WaitForRollout(c.command.Context(), id, wait, func(rollout *client.Rollout) {
		// The remaining soak would give a line for each second.
		progress.printChange(fmt.Sprint(rollout.Wave, rollout.Devices, rollout.Detail[:min(len(rollout.Detail), len("soaking for"))]), describeRollout(rollout))
	})
	if err != nil {
		return err
	}
	printErr := printResult(&c.printer, rollout, func(output io.Writer) { printRollout(output, rollout) })
	isOpen := rollout.State == client.RolloutRunning || rollout.State == client.RolloutPaused
	return cmp.Or(printErr, selectExitError(rollout.State == client.RolloutComplete, !isOpen))
}

func describeRollout(rollout *client.Rollout) string {
	text := fmt.Sprintf("%s: wave %d of %d", rollout.State, rollout.Wave, len(rollout.Waves)+1)
	if devices := &rollout.Devices; len(rollout.Progress) > 0 {
		text += fmt.Sprintf(", %d of %d devices have %s, %d failed, %d offline", devices.Current, devices.Total, rollout.Version, devices.Failed, devices.Offline)
	}
	if rollout.Detail != "" {
		text += "; " + rollout.Detail
	}
	return text
}

func printRollout(output io.Writer, rollout *client.Rollout) {
	fmt.Fprintln(output, textformat.SanitizeText(fmt.Sprintf("%s %s to %s, with soak %s and max-failed %s", rollout.Artifact, rollout.Version, rollout.To, time.Duration(rollout.Soak), rollout.MaxFailed)))
	var rows [][]string
	for i, wave := range rollout.Progress {
		row := []string{strconv.Itoa(i + 1), cmp.Or(wave.Selector, "(all others)")}
		for _, count := range []int{wave.Devices.Total, wave.Devices.Current, wave.Devices.Failed, wave.Devices.Offline, wave.Devices.Pending, wave.Devices.Waiting} {
			row = append(row, strconv.Itoa(count))
		}
		rows = append(rows, row)
	}
	if len(rows) > 0 {
		textformat.PrintTable(output, "WAVE SELECTOR DEVICES CURRENT FAILED OFFLINE PENDING WAITING", rows)
	}
	fmt.Fprintln(output, textformat.SanitizeText(describeRollout(rollout)))
	if rollout.State == client.RolloutFailed {
		fmt.Fprintf(output, "`kernwick artifacts status %s` names the failures. Then run `kernwick rollouts retry`, `resume --max-failed` or `rollback`.\n", rollout.Artifact)
	}
}
