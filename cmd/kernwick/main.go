// Command kernwick runs nodes, publishes messages and operates a fleet.
package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/devicecli"
	"github.com/kernwick/kernwick/cmd/internal/labcli"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
	"github.com/kernwick/kernwick/relay"
)

func main() { cli.Run(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := cli.NewRootCommand("kernwick", "Confirmed broadcast to fleets of devices")
	devicecli.AddCommands(root, &devicecli.RelaySupport{Role: relay.WithRole(), ServeAPI: serveAPI})
	sites := newSitesCommand()
	sites.AddCommand(newSitesStartCommand(), newSitesSettingsCommand())
	root.AddCommand(
		newInitCommand(),
		newZonesCommand(),
		newPublishCommand(),
		newStatusCommand(),
		newClearanceCommand(),
		newMessagesCommand(),
		newArtifactsCommand(),
		newRolloutsCommand(),
		newMembersCommand(),
		sites,
		newGatewaysCommand(),
		newTokensCommand(),
		newAuthorityCommand(),
		newEventsCommand(),
		newAuditCommand(),
		labcli.NewLabCommand(),
		labcli.NewDemoCommand(),
	)
	return root
}

func serveAPI(ctx context.Context, gateway *daemon.Daemon, logger *slog.Logger) error {
	return api.Serve(ctx, relaydaemon.Wrap(gateway), gateway.Config(), logger)
}
