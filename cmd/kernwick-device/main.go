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
	return root
}
