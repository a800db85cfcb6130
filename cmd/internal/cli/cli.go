// Package cli has what the programs kernwick and kernwick-device share: the root command, exit codes and the version.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes that every command has.
const (
	ExitCodeError = 1
	ExitCodeUsage = 2
)

// ExitError makes the process exit with Code. If Err is nil, nothing is printed.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit code %d", e.Code)
	}
	return e.Err.Error()
}

func (e ExitError) Unwrap() error { return e.Err }

// NewRootCommand returns the command of the program name, with only the subcommand version.
func NewRootCommand(name, summary string) *cobra.Command {
	root := &cobra.Command{Use: name, Short: summary, Version: readVersion().Version, SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(newVersionCommand())
	return root
}

// Run executes root and exits. SIGINT and SIGTERM cancel the context of the command. A second signal ends the process.
func Run(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(ExecuteCommand(ctx, root))
}

// ExecuteCommand runs root, prints its error, and returns the exit code. An
// error that precedes the RunE of a command is a usage error.
func ExecuteCommand(ctx context.Context, root *cobra.Command) int {
	markRunErrors(root)
	rejectRepeatedFlags(root)
	output := &checkedOutput{destination: root.OutOrStdout()}
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	if exit, _ := errors.AsType[ExitError](err); output.firstErr.Load() != nil && (err == nil || exit.Code != 0 && exit.Err == nil) {
		err = ExitError{Code: ExitCodeError, Err: fmt.Errorf("output is lost: %w", *output.firstErr.Load())}
	}
	if err == nil {
		return 0
	}
	exit, isExit := errors.AsType[ExitError](err)
	if !isExit {
		exit = ExitError{Code: ExitCodeUsage, Err: err}
	}
	if exit.Err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", root.Name(), err)
	}
	if exit.Code == ExitCodeUsage {
		fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exit.Code
}

// markRunErrors makes the RunE of command and of its descendants return only an ExitError.
func markRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, isExit := errors.AsType[ExitError](err); err == nil || isExit {
				return err
			}
			return ExitError{Code: ExitCodeError, Err: err}
		}
	}
	for _, child := range command.Commands() {
		markRunErrors(child)
	}
}
