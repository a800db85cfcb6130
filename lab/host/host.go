// Package host is the program of a lab node's process: the real daemon on an
// emulated link and disk, the lab application, and the API on a gateway.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"

	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/emulator"
)

// Run runs the named nodes of the cluster in directory, until ctx ends or one of them fails.
func Run(ctx context.Context, directory cluster.Directory, names []string, logger *slog.Logger) error {
	state, err := emulator.OpenSharedState(directory.GetStatePath())
	if err != nil {
		return fmt.Errorf("%s holds no usable cluster: %w", directory, err)
	}
	var tasks []func(context.Context) error
	for _, name := range names {
		configuration, err := config.Load(directory.GetConfigPath(name))
		if err != nil {
			return err
		}
		index, isKnown := state.FindNode(configuration.Listen)
		if !isKnown {
			return fmt.Errorf("listen address %s of %s is not one of the cluster's", configuration.Listen, name)
		}
		hosted := &node{
			name: name, directory: directory, state: state, index: int(index), status: &state.Statuses[index],
			logger: logger.With("node", name), ownsProcess: len(names) == 1,
		}
		if !hosted.ownsProcess {
			tasks = append(tasks, hosted.runIncarnations)
			continue
		}
		tasks = append(tasks, hosted.runIncarnation)
	}
	return errors.Join(runTasks(ctx, tasks...), state.Close())
}

// runTasks runs tasks concurrently, cancels all of them when one returns, and returns the first error.
func runTasks(ctx context.Context, tasks ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error)
	for _, task := range tasks {
		go func() { results <- task(ctx) }()
	}
	var firstErr error
	for range tasks {
		firstErr = cmp.Or(firstErr, <-results)
		cancel()
	}
	return firstErr
}

// runIncarnations kills and restarts a node that shares its process, as its Status requests.
func (n *node) runIncarnations(ctx context.Context) error {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, cluster.ControlSignal)
	defer signal.Stop(signals)
	waitForRequest := func(ctx context.Context, isKillRequested bool) {
		for n.status.IsKillRequested.Load() != isKillRequested && ctx.Err() == nil {
			select {
			case <-signals:
			case <-ctx.Done():
			}
		}
	}
	for waitForRequest(ctx, false); ctx.Err() == nil; waitForRequest(ctx, false) {
		err := runTasks(ctx, n.runIncarnation, func(ctx context.Context) error {
			waitForRequest(ctx, true)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
