package labcli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/scenario"
)

func newUpCommand() *cobra.Command {
	options := cluster.Options{IsDetached: true}
	command := &cobra.Command{
		Use:   "up SCENARIO --dir DIR",
		Short: "Start a scenario's fleet, without its traffic and faults",
		Long: `Start a scenario's fleet, without its traffic and faults, and leave it running.

The command returns when every node is ready. DIR/cluster.json has the API token, and each
node's addresses, process ID, files and restart command. A stopped cluster in DIR is
replaced, unless --resume is given.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			startedAt := time.Now()
			started, err := cluster.Start(command.Context(), spec, options)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "%d processes are ready after %s. See %s\n",
				started.ProcessCount(), time.Since(startedAt).Round(10*time.Millisecond), started.Directory.GetManifestPath())
			printClusterAccess(output, started)
			return nil
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().BoolVar(&options.Resume, "resume", false, "start the stopped cluster in DIR again, with its credentials, addresses and data")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

// printClusterAccess prints the shell commands that use and stop a running cluster.
func printClusterAccess(output io.Writer, labCluster *cluster.Cluster) {
	fmt.Fprintf(output, "\n  export KERNWICK_API=%s\n", strings.Join(labCluster.ListAPIAddresses(labCluster.Nodes[0].Site), ","))
	fmt.Fprintf(output, "  export KERNWICK_TOKEN=$(cat %s)\n", quoteForShell(labCluster.Directory.GetTokenPath()))
	if labCluster.TLSAuthority != "" {
		fmt.Fprintf(output, "  export KERNWICK_CA=%s\n", quoteForShell(labCluster.TLSAuthority))
	}
	fmt.Fprintf(output, "\nTo stop it: %s lab down --dir %s\n", quoteForShell(labCluster.Executable()), quoteForShell(string(labCluster.Directory)))
}

// quoteForShell quotes word if a POSIX shell would otherwise split or expand it.
func quoteForShell(word string) string {
	if !strings.ContainsAny(word, " \t\n\"'`$\\|&;<>()*?[]{}#~!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
