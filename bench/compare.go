package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/lab"
	"github.com/kernwick/kernwick/bench/internal/peer"
	"github.com/kernwick/kernwick/bench/internal/result"
)

const resultsFileName = "results.json"

type compareOptions struct {
	workloads, systemNames, layouts []string
	repeatCount                     int
	// firstSeed is nil to use the scenario's seed in every repeat.
	firstSeed          *uint64
	outputDirectory    string
	kernwickExecutable string
}

func newCompareCommand() *cobra.Command {
	var options compareOptions
	var seed uint64
	command := &cobra.Command{
		Use:   "bench",
		Short: "Compare Kernwick with NATS JetStream and Mosquitto",
		Example: "  go run -C bench .\n  go run -C bench . --workloads site --seed 100\n" +
			"  go run -C bench . --workloads peer-saturation --systems kernwick,mosquitto-batched --nodes-per-process 1,all",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("seed") {
				options.firstSeed = &seed
			}
			return compareSystems(command.Context(), options, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.workloads, "workloads", []string{"peer-patch", "peer-saturation"}, "names in scenarios/, or paths of scenario files")
	flags.StringSliceVar(&options.systemNames, "systems", listSystemNames(), "systems to run; a workload with patches or loss omits the batched ones")
	flags.StringSliceVar(&options.layouts, "nodes-per-process", []string{"1"}, `layouts: the number of devices in each process, or "all"`)
	flags.IntVar(&options.repeatCount, "repeats", 3, "number of runs of each system in each workload and layout")
	flags.Uint64Var(&seed, "seed", 0, "seed of the first repeat; each further repeat uses the next one (default: the scenario's, in every repeat)")
	flags.StringVar(&options.outputDirectory, "output", "results", "`directory` for "+resultsFileName+" and the lab's reports")
	flags.StringVar(&options.kernwickExecutable, "kernwick", "", "`path` of the kernwick executable (default: build it from this repository)")
	return command
}

// comparison is one execution of the command.
type comparison struct {
	compareOptions
	scratchDirectory string
	// executables has Kernwick under the empty kind.
	executables map[broker.Kind]string
	results     result.Results
}

// compareSystems fails if a run has a violation or no measurement. It prints what it has measured also after an interrupt.
func compareSystems(ctx context.Context, options compareOptions, output, progress io.Writer) error {
	trials, err := options.planTrials()
	if err != nil {
		return err
	}
	if err := checkNetworkSupport(trials); err != nil {
		return err
	}
	if err := os.MkdirAll(options.outputDirectory, 0o755); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	c := &comparison{compareOptions: options, executables: map[broker.Kind]string{}, results: result.Results{CPUCount: runtime.NumCPU()}}
	if c.scratchDirectory, err = os.MkdirTemp("", "kernwick-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.scratchDirectory)
	for _, t := range trials {
		if kind := t.system.peer.Broker; c.executables[kind] == "" {
			if c.executables[kind], err = c.prepareExecutable(ctx, kind); err != nil {
				return err
			}
		}
	}
	err = c.runTrials(ctx, trials, progress)
	c.results.PrintTable(output)
	fmt.Fprintf(output, "\n%s\n", c.results.FormatSummary())
	if violationCount, errorCount := c.results.CountProblems(); err == nil && violationCount+errorCount > 0 {
		return fmt.Errorf("%d violations, and %d runs without a measurement; see %s", violationCount, errorCount, c.getResultsPath())
	}
	return err
}

// checkNetworkSupport fails before the first run if a later one could not create its packet-level links.
func checkNetworkSupport(trials []trial) error {
	index := slices.IndexFunc(trials, func(t trial) bool { return t.system.name != result.Kernwick && t.workload.IsLossy() })
	if index < 0 {
		return nil
	}
	network, err := peer.OpenNetwork(trials[index].workload)
	if err != nil {
		return fmt.Errorf("workload %s on %s: %w", trials[index].workload.Name, trials[index].system.name, err)
	}
	return network.Close()
}

func (c *comparison) getResultsPath() string {
	return filepath.Join(c.outputDirectory, resultsFileName)
}

// runTrials saves the results after each run, and continues after a run that fails.
func (c *comparison) runTrials(ctx context.Context, trials []trial, progress io.Writer) error {
	startedAt := time.Now()
	for index, t := range trials {
		measurement, err := c.measureTrial(ctx, t)
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted after %d of %d runs: %w", index, len(trials), context.Cause(ctx))
		}
		run := result.Run{
			Case: result.Case{Workload: t.workload.Name, Layout: t.layout}, System: t.system.name, Repeat: t.repeat,
			Seed: t.workload.Scenario.Seed, Measurement: measurement,
		}
		if err != nil {
			run.Error = err.Error()
		}
		c.results.AddRun(run)
		fmt.Fprintf(progress, "[%d/%d, %v] %v\n", index+1, len(trials), time.Since(startedAt).Round(time.Second), &run)
		if err := c.results.Save(c.getResultsPath()); err != nil {
			return err
		}
	}
	return nil
}

// measureTrial gives the run an empty directory, and removes it afterwards.
func (c *comparison) measureTrial(ctx context.Context, t trial) (_ result.Measurement, err error) {
	directory, err := os.MkdirTemp(c.scratchDirectory, "run-")
	if err != nil {
		return result.Measurement{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	executable := c.executables[t.system.peer.Broker]
	if t.system.name == result.Kernwick {
		reportName := fmt.Sprintf("%s-%s-%d.json", t.workload.Name, t.layout, t.repeat)
		return lab.Measure(ctx, lab.Options{
			Workload: t.workload, NodesPerProcess: t.nodesPerProcess, Directory: directory,
			ReportPath: filepath.Join(c.outputDirectory, reportName), Executable: executable,
		})
	}
	self, err := os.Executable()
	if err != nil {
		return result.Measurement{}, err
	}
	return peer.Measure(ctx, peer.Options{
		Workload: t.workload, System: t.system.peer, NodesPerProcess: t.nodesPerProcess, Directory: directory,
		BrokerExecutable: executable, DeviceCommand: []string{self, devicesCommandName},
	})
}
