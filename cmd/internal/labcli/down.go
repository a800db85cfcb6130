package labcli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/lab/cluster"
)

func newDownCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop every node of a cluster, paused and restarted ones too",
		Long:  "Stop every node of a cluster on this machine, paused and restarted ones too. Its files stay in DIR.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := cluster.ResolveDirectory(path)
			if err != nil {
				return err
			}
			processCount, err := directory.StopProcesses()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Stopped %d processes of the cluster in %s\n", processCount, directory)
			return nil
		},
	}
	command.Flags().StringVar(&path, "dir", "", "the `directory` that was given to 'lab up'")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
