package labcli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/host"
)

func newNodeCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "node --dir DIR NAME...",
		Short: "Run nodes of a cluster in the foreground, as the commands in cluster.json do",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			directory, err := cluster.ResolveDirectory(path)
			if err != nil {
				return err
			}
			return host.Run(command.Context(), directory, names, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
	command.Flags().StringVar(&path, "dir", "", "the `directory` that was given to 'lab up'")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
