// Package devicecli has the commands that run on a device: node, receive, bridge and join.
package devicecli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// RelaySupport is what a program links to run relays and gateways. It is nil in a program that runs only leaves.
type RelaySupport struct {
	// Role is the result of relay.WithRole.
	Role kernwick.Option
	// ServeAPI serves the HTTP API of gateway until ctx ends.
	ServeAPI func(ctx context.Context, gateway *daemon.Daemon, logger *slog.Logger) error
}

// AddCommands adds the commands to root.
func AddCommands(root *cobra.Command, support *RelaySupport) {
	root.AddCommand(newNodeCommand(support), newReceiveCommand(support), newBridgeCommand(), newJoinCommand())
}

// openNode starts the node of a process that does little else, and also returns the daemon behind it.
func (s *RelaySupport) openNode(configPath string, logger *slog.Logger, options ...kernwick.Option) (*kernwick.Node, *daemon.Daemon, error) {
	var core *daemon.Daemon
	options = append(options, kernwick.WithLogger(logger), kernwick.WithRuntimeTuning(), func(settings *daemon.Options) error {
		settings.AddStartHook(func(d *daemon.Daemon) { core = d })
		settings.WrapFS = store.ShareDisk
		return nil
	})
	if s != nil {
		options = append(options, s.Role)
	}
	node, err := kernwick.Open(configPath, options...)
	if errors.Is(err, kernwick.ErrNoRelayRole) {
		err = fmt.Errorf("%s configures a relay or a gateway, but %w: install the package kernwick instead of kernwick-device", configPath, kernwick.ErrNoRelayRole)
	}
	return node, core, err
}

// runServices runs the services, and a gateway's API, until ctx ends, the node
// fails or one of them returns. It returns the first failure.
func (s *RelaySupport) runServices(parent context.Context, core *daemon.Daemon, logger *slog.Logger, services ...func(context.Context) error) error {
	if core.Config().API.Listen.IsValid() {
		services = append(services, func(ctx context.Context) error {
			return s.ServeAPI(ctx, core, logger)
		})
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	var group sync.WaitGroup
	for _, service := range services {
		group.Go(func() { cancel(service(ctx)) })
	}
	select {
	case <-ctx.Done():
	case <-core.Done():
		cancel(core.Err())
	}
	group.Wait()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}
