// Command bench compares Kernwick with NATS JetStream and Mosquitto, and draws the results. README.md has the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/bench/internal/device"
)

// devicesCommandName is the hidden subcommand that runs a broker's devices.
const devicesCommandName = "devices"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := newCompareCommand()
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	root.AddCommand(newPlotCommand(), &cobra.Command{
		Use:    devicesCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return device.Serve(os.Stdin, os.Stdout) },
	})
	return root
}
