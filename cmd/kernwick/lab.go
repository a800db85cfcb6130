package main

import "github.com/spf13/cobra"

func newLabCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lab",
		Short: "Run test clusters of real nodes on emulated links and disks",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newLabUpCommand(),
		newLabDownCommand(),
		newLabRunCommand(),
		newLabMergeCommand(),
		newLabSimCommand(),
		newLabNodeCommand(),
	)
	return command
}
