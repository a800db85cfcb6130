package labcli

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/sim"
)

// simFlags are the flags of `lab sim`.
type simFlags struct {
	scenarioFlags
	isRandom           bool
	runCount           int
	logLevel, logNodes string
	options            sim.Options
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim SCENARIO | --random",
		Short: "Run a scenario, or random ones, in the deterministic simulator",
		Long: `Run the production protocol core with a virtual clock, network and disks, and
check every promise. A seed reproduces a run exactly.

With --random, each seed determines a small fleet, its traffic and its faults.
Several runs use consecutive seeds and all cores. A single run prints what it drew.`,
		Example: `  kernwick lab sim scenarios/faults.yaml --report report.json
  kernwick lab sim --random --runs 1000
  kernwick lab sim --random --seed 42 --log debug --log-nodes 's00-gateway'`,
		Args: flags.validateArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if flags.isRandom && flags.runCount > 1 {
				return flags.executeRandomRuns(command)
			}
			result, err := flags.executeRun(command, arguments)
			if err != nil {
				return err
			}
			return flags.publishReport(command, result)
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&flags.isRandom, "random", false, "draw the fleet, traffic and faults from the seed")
	command.Flags().IntVar(&flags.runCount, "runs", 1, "with --random, the number of runs")
	command.Flags().DurationVar(&flags.options.Tick, "tick", sim.DefaultTick, "resolution of virtual time; 1ms simulates a large fleet faster, and adds to its latencies")
	command.Flags().StringVar(&flags.logLevel, "log", "", "print the nodes' logs from this `level` (packet, message, debug, info, warn, error), with virtual times")
	command.Flags().StringVar(&flags.logNodes, "log-nodes", "", "with --log, a regular `expression` that selects nodes by name")
	return command
}

// validateArguments checks the arguments and the flags, and fills in options.
func (f *simFlags) validateArguments(command *cobra.Command, arguments []string) (err error) {
	switch {
	case len(arguments) > 1 || f.isRandom == (len(arguments) == 1):
		return errors.New("give either one SCENARIO file or --random")
	case f.runCount < 1 || f.runCount > 1 && !f.isRandom:
		return fmt.Errorf("--runs %d must be positive, and needs --random", f.runCount)
	case f.runCount > 1 && f.reportPath+f.logLevel != "":
		return fmt.Errorf("--report and --log are for one run, but --runs is %d", f.runCount)
	case f.options.Tick < time.Microsecond || sim.MaxTick%f.options.Tick != 0 || f.isRandom && f.options.Tick != sim.DefaultTick:
		return fmt.Errorf("--tick %v must be at least 1us and divide %v, and cannot be changed with --random", f.options.Tick, sim.MaxTick)
	case f.logLevel == "":
		return nil
	}
	f.options.Log = command.ErrOrStderr()
	if f.options.LogLevel, err = sim.ParseLogLevel(f.logLevel); err != nil {
		return fmt.Errorf("--log %q must be packet, message, debug, info, warn or error", f.logLevel)
	}
	if f.options.LogNodes, err = regexp.Compile(f.logNodes); err != nil {
		return fmt.Errorf("--log-nodes %q: %w", f.logNodes, err)
	}
	return nil
}

func (f *simFlags) executeRun(command *cobra.Command, arguments []string) (*report.Report, error) {
	if f.isRandom {
		return sim.ExecuteRandom(command.Context(), f.seed, f.options, command.OutOrStdout())
	}
	loaded, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return nil, err
	}
	printedAt := time.Now()
	f.options.ReadCPU, f.options.HandleProgress = procfs.ReadOwnCPU, func(virtualTime string) {
		if time.Since(printedAt) >= simProgressInterval {
			printedAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "simulated until t=%s\n", virtualTime)
		}
	}
	return sim.Execute(command.Context(), loaded, f.options)
}

func (f *simFlags) executeRandomRuns(command *cobra.Command) error {
	output, startedAt := command.OutOrStdout(), time.Now()
	var finishedCount, failedCount, deliveryCount, faultCount, violationCount int
	err := sim.ExecuteRandomRuns(command.Context(), f.seed, f.runCount, func(outcome *sim.Outcome) {
		finishedCount++
		if result := outcome.Report; result != nil {
			deliveryCount, faultCount, violationCount = deliveryCount+result.Deliveries, faultCount+len(result.Faults), violationCount+result.Violations
		}
		if !outcome.HasPassed() {
			failedCount++
			printFailedRun(output, outcome)
		}
	})
	fmt.Fprintf(output, "runs=%d failed=%d faults=%d deliveries=%d seconds=%.1f violations=%d\n",
		finishedCount, failedCount, faultCount, deliveryCount, time.Since(startedAt).Seconds(), violationCount)
	if err != nil || failedCount > 0 {
		return cli.ExitError{Code: cli.ExitCodeError, Err: err}
	}
	return nil
}

// printFailedRun writes the first cause of a failure, and the command that shows the rest.
func printFailedRun(output io.Writer, outcome *sim.Outcome) {
	fmt.Fprintf(output, "seed %d failed: %s\n  replay: kernwick lab sim --random --seed %d --log info\n", outcome.Seed, outcome.GetFirstCause(), outcome.Seed)
}
