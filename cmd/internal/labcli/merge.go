package labcli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/lab/record"
)

func newMergeCommand() *cobra.Command {
	var flags scenarioFlags
	var clockTolerance time.Duration
	command := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Check the records of a run on several machines, and write its report",
		Long: `Check the records that "kernwick lab run --record" wrote on each machine, and write the report.

The exit code is 0 only if there is no violation and every limit under "expect" is met.`,
		Example: "  kernwick lab merge machine-*.record --report report.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if clockTolerance < 0 {
				return fmt.Errorf("--clock-tolerance %v must not be negative", clockTolerance)
			}
			if err := flags.createReport(); err != nil {
				return err
			}
			var sources []record.Source
			for _, path := range paths {
				sources = append(sources, record.File(path))
			}
			result, err := record.Merge(sources, clockTolerance)
			if err != nil {
				return err
			}
			return flags.publishReport(command, result)
		},
	}
	flags.registerReport(command)
	command.Flags().DurationVar(&clockTolerance, "clock-tolerance", 100*time.Millisecond, "largest difference between the clocks of two machines")
	return command
}
