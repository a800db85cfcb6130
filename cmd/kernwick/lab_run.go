package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/lab/cluster"
	"github.com/kernwick/kernwick/internal/lab/report"
	"github.com/kernwick/kernwick/internal/lab/run"
	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// scenarioFlags are the flags that `lab run` and `lab sim` share.
type scenarioFlags struct {
	reportPath string
	seed       uint64
}

func (f *scenarioFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.reportPath, "report", "", "`file` to which the JSON report is written")
	command.Flags().Uint64Var(&f.seed, "seed", 0, "random seed (default: the scenario's)")
}

// loadScenario also creates the report file, so that a bad path fails before the run and no old report outlives it.
func (f *scenarioFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		loaded.Seed = f.seed
	}
	if f.reportPath != "" {
		if err := os.WriteFile(f.reportPath, nil, 0o644); err != nil {
			return nil, fmt.Errorf("--report: %w", err)
		}
	}
	return loaded, nil
}

// publishReport writes and prints result, and fails unless the run passed.
func (f *scenarioFlags) publishReport(command *cobra.Command, result *report.Report) error {
	var err error
	if f.reportPath != "" {
		err = result.Save(f.reportPath)
	}
	result.PrintSummary(command.OutOrStdout())
	if err != nil || !result.Passed {
		return exitError{code: exitCodeError, err: err}
	}
	return nil
}

func newLabRunCommand() *cobra.Command {
	var flags scenarioFlags
	var options cluster.Options
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario on real processes and check every promise",
		Long: `Start the scenario's fleet, apply its traffic and faults through the public API,
check every promise, write the report and stop the fleet.

The exit code is 0 only if there is no violation and every limit under "expect" is met.
Without --dir, the cluster's files are temporary, and are kept only after a failed run.`,
		Example: "  kernwick lab run scenarios/small.yaml --report report.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			loaded, err := flags.loadScenario(command, arguments[0])
			if err != nil {
				return err
			}
			result, err := executeScenario(command, loaded, options)
			if err != nil {
				return err
			}
			return flags.publishReport(command, result)
		},
	}
	flags.register(command)
	options.AddFlags(command.Flags())
	return command
}

// executeScenario runs in a temporary directory unless options names one.
func executeScenario(command *cobra.Command, loaded *scenario.Scenario, options cluster.Options) (result *report.Report, err error) {
	ctx, progress := command.Context(), command.ErrOrStderr()
	if options.Directory != "" {
		return run.Execute(ctx, loaded, options, progress)
	}
	if options.Directory, err = os.MkdirTemp("", "kernwick-lab-"); err != nil {
		return nil, err
	}
	result, err = run.Execute(ctx, loaded, options, progress)
	if ctx.Err() == nil && (err != nil || !result.Passed) {
		fmt.Fprintf(progress, "the nodes' logs and data are kept in %s\n", options.Directory)
	} else if removeErr := os.RemoveAll(options.Directory); removeErr != nil {
		fmt.Fprintf(progress, "could not remove the cluster's files: %v\n", removeErr)
	}
	return result, err
}
