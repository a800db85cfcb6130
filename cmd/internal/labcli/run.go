package labcli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/run"
	"github.com/kernwick/kernwick/lab/scenario"
)

// scenarioFlags are the flags that `lab run` and `lab sim` share.
type scenarioFlags struct {
	reportPath string
	seed       uint64
}

func (f *scenarioFlags) registerReport(command *cobra.Command) {
	command.Flags().StringVar(&f.reportPath, "report", "", "`file` to which the JSON report is written")
}

func (f *scenarioFlags) addFlags(command *cobra.Command) {
	f.registerReport(command)
	command.Flags().Uint64Var(&f.seed, "seed", 0, "random seed (default: the scenario's)")
}

// loadScenario also creates the report file.
func (f *scenarioFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		loaded.Seed = f.seed
	}
	return loaded, f.createReport()
}

// createReport empties the report file, so that a bad path fails before the run and no old report outlives it.
func (f *scenarioFlags) createReport() error {
	if f.reportPath != "" {
		if err := os.WriteFile(f.reportPath, nil, 0o644); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
	}
	return nil
}

// publishReport writes and prints result, and fails unless the run passed.
func (f *scenarioFlags) publishReport(command *cobra.Command, result *report.Report) error {
	var err error
	if f.reportPath != "" {
		err = result.Save(f.reportPath)
	}
	result.PrintSummary(command.OutOrStdout())
	if err != nil || !result.Passed {
		return cli.ExitError{Code: cli.ExitCodeError, Err: err}
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var flags scenarioFlags
	var options cluster.Options
	var recordPath string
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario on real processes and check every promise",
		Long: `Start the scenario's fleet, apply its traffic and faults through the public API,
check every promise, write the report and stop the fleet.

The exit code is 0 only if there is no violation and every limit under "expect" is met.
Without --dir, the cluster's files are temporary, and are kept only after a failed run.

On several machines, each runs this command with --machines, its own --machine-index and
--record. They start together. "kernwick lab merge" then checks their records.`,
		Example: "  kernwick lab run scenarios/small.yaml --report report.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			loaded, err := flags.loadScenario(command, arguments[0])
			if err != nil {
				return err
			}
			if index := slices.IndexFunc(loaded.Faults, func(fault scenario.Fault) bool { return fault.Action.NeedsSimulator() }); index >= 0 {
				return fmt.Errorf("only `kernwick lab sim` can apply the action %s", loaded.Faults[index].Action)
			}
			if recordPath != "" {
				return useDirectory(command, &options, func() error { return recordScenario(command, loaded, options, recordPath) })
			}
			var result *report.Report
			err = useDirectory(command, &options, func() (err error) {
				if result, err = run.Execute(command.Context(), loaded, options, command.ErrOrStderr()); err == nil && !result.Passed {
					return cli.ExitError{Code: cli.ExitCodeError}
				}
				return err
			})
			if result == nil {
				return err
			}
			return flags.publishReport(command, result)
		},
	}
	flags.addFlags(command)
	options.AddFlags(command.Flags())
	command.Flags().StringVar(&recordPath, "record", "", "`file` to which this machine's record is written, for \"lab merge\"")
	command.MarkFlagsMutuallyExclusive("record", "report")
	return command
}

// recordScenario creates the record file first, so that a bad path fails before the run and no old record outlives it.
func recordScenario(command *cobra.Command, labScenario *scenario.Scenario, options cluster.Options, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("--record: %w", err)
	}
	recorded, err := run.Record(command.Context(), labScenario, options, command.ErrOrStderr())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(recorded.Write(file), file.Close()); err != nil {
		return fmt.Errorf("write --record: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "recorded %d messages and %d application logs in %s; CPU load %.2f, steal %.2f\n",
		len(recorded.Messages), len(recorded.Logs.Nodes), path, recorded.Machine.Load, recorded.Machine.Steal)
	if len(recorded.Errors) > 0 {
		return errors.New(strings.Join(recorded.Errors, "\n"))
	}
	return nil
}

// useDirectory calls execute, with a temporary directory in options unless they name one.
func useDirectory(command *cobra.Command, options *cluster.Options, execute func() error) (err error) {
	if options.Directory != "" {
		return execute()
	}
	if options.Directory, err = os.MkdirTemp("", "kernwick-lab-"); err != nil {
		return err
	}
	if err = execute(); err != nil && command.Context().Err() == nil {
		fmt.Fprintf(command.ErrOrStderr(), "the nodes' logs and data are kept in %s\n", options.Directory)
	} else if removeErr := os.RemoveAll(options.Directory); removeErr != nil {
		fmt.Fprintf(command.ErrOrStderr(), "could not remove the cluster's files: %v\n", removeErr)
	}
	return err
}
