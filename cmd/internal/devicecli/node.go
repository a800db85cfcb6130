package devicecli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
)

type nodeFlags struct {
	configPath string
	logLevel   string
	logFormat  string
	discard    bool
}

func newNodeCommand(support *RelaySupport) *cobra.Command {
	var flags nodeFlags
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM. SIGHUP makes it adopt a renewed certificate at once.

A gateway also serves the HTTP API. Every node serves its inbox on a Unix socket, for
'kernwick receive' and for programs in any language. Messages stay on disk until a
program commits them; on a node that has no such program, use --discard.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, flushLog, err := newNodeLogger(command.ErrOrStderr(), flags.logLevel, flags.logFormat)
			if err != nil {
				return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
			}
			defer flushLog()
			return runNode(command.Context(), support, &flags, logger)
		},
	}
	command.Flags().StringVar(&flags.configPath, "config", "", "the node's node.yaml")
	command.Flags().StringVar(&flags.logLevel, "log-level", "info", "debug, info, warn or error")
	command.Flags().StringVar(&flags.logFormat, "log-format", "text", "text or json")
	command.Flags().BoolVar(&flags.discard, "discard", false, "delete each message unread, without reporting it as applied")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func newNodeLogger(output io.Writer, levelName, format string) (logger *slog.Logger, flush func(), err error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, nil, fmt.Errorf("--log-level %q must be debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		logger, flush = startLogger(output, func(writer io.Writer) slog.Handler { return slog.NewTextHandler(writer, options) })
	case "json":
		logger, flush = startLogger(output, func(writer io.Writer) slog.Handler { return slog.NewJSONHandler(writer, options) })
	default:
		err = fmt.Errorf("--log-format %q must be text or json", format)
	}
	return logger, flush, err
}

func runNode(ctx context.Context, support *RelaySupport, flags *nodeFlags, logger *slog.Logger) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	configuration, err := config.Load(flags.configPath)
	if err != nil {
		return err
	}
	certificate := configuration.Credentials.Certificate
	logger = logger.With("node", certificate.Name)
	decoders := local.NewDecoders(ctx)
	var options []kernwick.Option
	for _, contentType := range configuration.SocketDecoders {
		options = append(options, kernwick.WithDecoder(contentType, decoders.Decode))
	}
	if err := checkDataOwner(configuration.DataDirectory, os.Geteuid()); err != nil {
		return err
	}
	var node *kernwick.Node
	var core *daemon.Daemon
	listener, err := openWithHandover(ctx, configuration.Socket, func() (err error) {
		node, core, err = support.openNode(flags.configPath, logger, options...)
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		cancel()
		err = errors.Join(err, node.Close())
		logger.Info("node stopped")
	}()
	configuration = core.Config()
	cursor, _ := node.Committed()
	var subscription *kernwick.Subscription
	if flags.discard {
		subscription, err = node.Subscribe(cursor) // A program's own replaces it.
	} else {
		err = core.TrackUnreadEntries()
	}
	if err != nil {
		return err
	}
	waitForListener, err := startListening(func() (net.Listener, error) {
		if listener != nil {
			return listener, nil
		}
		return local.Listen(configuration.Socket)
	}, logger)
	if err != nil {
		return err
	}
	logger.Info("node started", "site", certificate.Site, "role", certificate.Role.String(), "udp", core.Address(), "socket", configuration.Socket)
	server := local.NewServer(local.Node{Node: node, Daemon: core}, decoders)
	return support.runServices(ctx, core, logger,
		func(ctx context.Context) error {
			listener, err := waitForListener(ctx)
			if err != nil {
				return err
			}
			return server.Serve(ctx, listener)
		},
		func(ctx context.Context) error { return reloadOnSignal(ctx, node, hangups, logger) },
		func(ctx context.Context) error {
			if flags.discard {
				if err := discardEntries(ctx, node, subscription, cursor); !errors.Is(err, kernwick.ErrReplaced) {
					return err
				}
				logger.Info("a program has subscribed, so messages are no longer discarded")
			}
			return warnOfUnreadEntries(ctx, core, server, logger)
		})
}

func reloadOnSignal(ctx context.Context, node *kernwick.Node, signals <-chan os.Signal, logger *slog.Logger) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-signals:
		}
		if err := node.ReloadCertificate(); err != nil {
			logger.Warn("cannot use the renewed certificate", "error", err)
		}
	}
}

func discardEntries(ctx context.Context, node *kernwick.Node, subscription *kernwick.Subscription, cursor kernwick.Cursor) error {
	for {
		entry, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		cursor.Skip(entry.ID)
		if err := node.Commit(cursor); err != nil {
			return err
		}
	}
}

// warnOfUnreadEntries logs whenever a whole interval passes in which entries waited and none was read.
func warnOfUnreadEntries(ctx context.Context, core *daemon.Daemon, server *local.Server, logger *slog.Logger) error {
	for {
		hadEntries, handoffCount := core.HasEntries(), server.HandoffCount()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(unreadWarningInterval):
		}
		if hadEntries && server.HandoffCount() == handoffCount {
			logger.Warn("no program reads this node's messages, so they accumulate on disk; run `kernwick receive`, or start the node with --discard",
				"data_directory", core.Config().DataDirectory)
		}
	}
}
