// Package labcli has the commands lab and demo. They are the only ones that link the simulator and the emulator.
package labcli

import "github.com/spf13/cobra"

// NewLabCommand returns `kernwick lab` with its subcommands.
func NewLabCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lab",
		Short: "Run test clusters of real nodes on emulated links and disks",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newUpCommand(),
		newDownCommand(),
		newRunCommand(),
		newMergeCommand(),
		newSimCommand(),
		newNodeCommand(),
	)
	return command
}
