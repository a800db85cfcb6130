// Command kernwick runs nodes, publishes messages and operates a fleet.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	exitCodeError = 1
	exitCodeUsage = 2
)

// exitError makes the process exit with code. If err is nil, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.err.Error()
}

func (e exitError) Unwrap() error { return e.err }

func main() {
	// SIGINT and SIGTERM cancel the context of the command. A second signal ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(executeCommand(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "kernwick",
		Short:         "Confirmed broadcast to fleets of devices",
		Version:       readVersion().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	sites := newSitesCommand()
	sites.AddCommand(newSitesSettingsCommand())
	root.AddCommand(
		newInitCommand(),
		newNodeCommand(),
		newZonesCommand(),
		newPublishCommand(),
		newStatusCommand(),
		newClearanceCommand(),
		newMessagesCommand(),
		newMembersCommand(),
		sites,
		newGatewaysCommand(),
		newTokensCommand(),
		newAuditCommand(),
		newReceiveCommand(),
		newBridgeCommand(),
		newLabCommand(),
		newDemoCommand(),
		newVersionCommand(),
	)
	return root
}

// executeCommand runs root, prints its error, and returns the exit code. An
// error that precedes the RunE of a command is a usage error.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	markRunErrors(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	exit, isExit := errors.AsType[exitError](err)
	if !isExit {
		exit = exitError{code: exitCodeUsage, err: err}
	}
	if exit.err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "kernwick: %v\n", err)
	}
	if exit.code == exitCodeUsage {
		fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exit.code
}

// markRunErrors makes the RunE of command and of its descendants return only an exitError.
func markRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, isExit := errors.AsType[exitError](err); err == nil || isExit {
				return err
			}
			return exitError{code: exitCodeError, err: err}
		}
	}
	for _, child := range command.Commands() {
		markRunErrors(child)
	}
}
