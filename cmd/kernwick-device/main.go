// Command kernwick-device has the commands of kernwick that a leaf needs. It links no relay, ledger, gateway or lab.
package main

import (
	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/devicecli"
)

func main() { cli.Run(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := cli.NewRootCommand("kernwick-device", "Run a Kernwick leaf and read its messages")
	devicecli.AddCommands(root, nil)
	members := &cobra.Command{
		Use: "members", Short: "Prepare this device's enrollment", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	members.AddCommand(devicecli.NewKeygenCommand())
	root.AddCommand(members)
	return root
}
