package main

import (
	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/bench/internal/lab"
	"github.com/kernwick/kernwick/bench/internal/plot"
	"github.com/kernwick/kernwick/bench/internal/result"
)

func newPlotCommand() *cobra.Command {
	command := &cobra.Command{Use: "plot", Short: "Write a plot to standard output as SVG"}
	command.AddCommand(newPlotComparisonCommand(), newPlotSeriesCommand())
	return command
}

func newPlotComparisonCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "comparison RESULTS",
		Short: "Draw the bar chart of a comparison's " + resultsFileName,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			results, err := result.Load(arguments[0])
			if err != nil {
				return err
			}
			return plot.DrawComparison(command.OutOrStdout(), results)
		},
	}
}

func newPlotSeriesCommand() *cobra.Command {
	var title string
	command := &cobra.Command{
		Use:   "series REPORT",
		Short: "Draw closure latency over time from a lab report",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			labReport, err := lab.LoadReport(arguments[0])
			if err != nil {
				return err
			}
			return plot.DrawSeries(command.OutOrStdout(), labReport, title)
		},
	}
	command.Flags().StringVar(&title, "title", "Closure latency by second", "title of the plot")
	return command
}
