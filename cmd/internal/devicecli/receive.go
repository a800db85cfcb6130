package devicecli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/device/spool"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// receiver is one run of the receive command.
type receiver struct {
	support         *RelaySupport
	outputDirectory string
	configPath      string
	socketPath      string
	options         spool.CopyOptions
	isJSON          bool
	output          io.Writer
	// hasPrinted means that this run has reported a file.
	hasPrinted bool
	// initialEntryCount is that of the directory when this run first opened it, or nil.
	initialEntryCount *uint64
	// hasReachedNode means that a socket has answered, so that its later absence is a restart.
	hasReachedNode bool
}

// errCountReached ends the services of an embedded node when --count entries are written.
var errCountReached = errors.New("count reached")

func newReceiveCommand(support *RelaySupport) *cobra.Command {
	r := receiver{support: support}
	command := &cobra.Command{
		Use:   "receive --output-directory DIR",
		Short: "Write each message that targets this device as a file",
		Long: `Write each message that targets this device as a file: once, in order and atomically.

Files are named NUMBER-ID.json, .txt or .bin, and sort in the order of delivery. A file
NUMBER-ID.gap describes messages that will never arrive. Other programs may move or delete
the files. The cursor is kept in DIR/.kernwick.

If 'kernwick node' runs with --config, receive uses its socket, and waits while it restarts.
Otherwise it runs the node itself until 'kernwick node' starts. It never does that as
another user than the owner of the node's data. It resumes by itself after a full disk.`,
		Example: "  kernwick receive --config /etc/kernwick/node.yaml --output-directory /var/spool/kernwick",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			r.output = command.OutOrStdout()
			logger, flushLog := startLogger(command.ErrOrStderr(), newTextHandler)
			defer flushLog()
			err := r.receiveEntries(command.Context(), logger)
			switch isInterrupted := command.Context().Err() != nil; {
			case errors.Is(err, errCountReached), isInterrupted && r.options.MaxCount == 0:
				return nil
			case isInterrupted:
				return fmt.Errorf("interrupted before --count %d files were written and committed", r.options.MaxCount)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.outputDirectory, "output-directory", "", "directory to write the files to")
	flags.StringVar(&r.configPath, "config", config.FileName, "the node's node.yaml")
	flags.StringVar(&r.socketPath, "socket", "", "Unix socket of a running node, instead of --config")
	flags.UintVar(&r.options.MaxCount, "count", 0, "exit after this many files (default: never)")
	flags.DurationVar(&r.options.Interval, "batch-interval", time.Second, "least time between two batches of files; each batch wears the flash")
	flags.DurationVar(&r.options.SafetyInterval, "safety-batch-interval", 0, "the same for a batch with a safety message or a gap; above 0, it delays closures")
	flags.BoolVar(&r.isJSON, "json", false, "print one JSON line per file")
	cobra.CheckErr(command.MarkFlagRequired("output-directory"))
	command.MarkFlagsMutuallyExclusive("config", "socket")
	return command
}

func (r *receiver) receiveEntries(ctx context.Context, logger *slog.Logger) error {
	if r.socketPath != "" {
		return repeatAttempts(ctx, logger, func() error {
			err := r.receiveFromSocket(ctx, r.socketPath)
			if !r.hasReachedNode {
				return finalError{err}
			}
			return err
		})
	}
	configuration, err := config.LoadSettings(r.configPath)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	socketPath := configuration.Socket
	if !local.IsListening(socketPath) {
		if len(configuration.SocketDecoders) > 0 {
			return fmt.Errorf("%s sets socket_decoders, which only `kernwick node` serves: start that first", r.configPath)
		}
		if err := checkOwner(configuration.DataDirectory, os.Geteuid()); err != nil {
			logger.Warn("waiting for `kernwick node`, because receive cannot run the node", "socket", socketPath, "error", err)
		} else if err := r.runOwnNode(ctx, socketPath, logger); !errors.Is(err, errNodeRequested) {
			return err
		}
	}
	return repeatAttempts(ctx, logger, func() error {
		if err := waitForSocket(ctx, socketPath); err != nil {
			return err
		}
		return r.receiveFromSocket(ctx, socketPath)
	})
}

// runOwnNode returns errNodeRequested, after it has released the data directory, once `kernwick node` listens on socketPath.
func (r *receiver) runOwnNode(ctx context.Context, socketPath string, logger *slog.Logger) error {
	node, core, err := r.support.openNode(r.configPath, logger)
	if errors.Is(err, store.ErrDirectoryInUse) {
		// `kernwick node` locks the directory before it listens.
		waitContext, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		if waitForSocket(waitContext, socketPath) == nil {
			return errNodeRequested
		}
	}
	if err != nil {
		return err
	}
	logger.Info("running the node in this process, without its socket, until `kernwick node` starts", "config", r.configPath)
	err = r.support.runServices(ctx, core, logger,
		func(serviceContext context.Context) error {
			err := repeatAttempts(serviceContext, logger, func() error { return r.receiveFromNode(serviceContext, local.Node{Node: node, Daemon: core}) })
			if errors.Is(err, errCountReached) || ctx.Err() != nil && r.hasPrinted {
				return cmp.Or(reportLastCommit(ctx, node, core), err)
			}
			return err
		},
		func(ctx context.Context) error { return cmp.Or(waitForSocket(ctx, socketPath), errNodeRequested) })
	return errors.Join(err, node.Close())
}

// reportLastCommit sends the receipts of the last commit, and waits for the answer to a later poll, or for reportTimeout. The next start repeats them.
func reportLastCommit(ctx context.Context, node *kernwick.Node, core *daemon.Daemon) error {
	const reportTimeout, pollInterval = 3 * time.Second, 20 * time.Millisecond
	ctx, cancel := extendContext(ctx, lastCommitTimeout)
	defer cancel()
	if err := node.Sync(ctx); err != nil {
		return err
	}
	err := core.RunEngineTurn(func(_ monotonic.Time, running *engine.Engine) { running.Inbox().SendAppliedClaims() })
	for sentAt := time.Now(); err == nil && ctx.Err() == nil && time.Since(sentAt) < min(node.Staleness(), reportTimeout); {
		time.Sleep(pollInterval)
	}
	return err
}

func (r *receiver) receiveFromNode(ctx context.Context, node local.Node) error {
	committed, _ := node.Committed()
	return r.writeEntries(ctx, spool.FormatOwner(node.Name(), node.Fleet()), committed, spool.Source{
		Subscribe: func(ctx context.Context, cursor kernwick.Cursor) (func() (kernwick.Entry, error), error) {
			subscription, err := node.Subscribe(cursor)
			return func() (kernwick.Entry, error) { return subscription.Next(ctx) }, err
		},
		Membership: node.Membership(),
		Commit:     func(cursor kernwick.Cursor) (kernwick.Cursor, error) { return cursor, node.Commit(cursor) },
	})
}

func (r *receiver) receiveFromSocket(ctx context.Context, path string) error {
	client := local.NewClient(path)
	defer client.Close()
	committed, _, err := client.GetCommitted(ctx)
	if err != nil {
		return err
	}
	health, err := client.GetHealth(ctx)
	if err != nil {
		return err
	}
	r.hasReachedNode = true
	commitContext, cancel := extendContext(ctx, lastCommitTimeout)
	defer cancel()
	return r.writeEntries(ctx, spool.FormatOwner(health.Name, health.Fleet), committed, spool.Source{
		Subscribe: func(ctx context.Context, cursor kernwick.Cursor) (func() (kernwick.Entry, error), error) {
			stream, err := client.Subscribe(ctx, cursor)
			return stream.Next, err
		},
		Membership: health.Membership,
		Commit:     func(cursor kernwick.Cursor) (kernwick.Cursor, error) { return client.Commit(commitContext, cursor) },
	})
}

func (r *receiver) writeEntries(ctx context.Context, owner string, committedCursor kernwick.Cursor, source spool.Source) error {
	directory, err := spool.Open(r.outputDirectory, owner, committedCursor)
	if err != nil {
		if err = fmt.Errorf("--output-directory: %w", err); isDiskFault(err) {
			return err
		}
		return finalError{err}
	}
	options := r.options
	options.ReportFile = r.printEntry
	if r.initialEntryCount == nil {
		r.initialEntryCount = new(directory.CountEntries())
	}
	options.WrittenCount = uint(directory.CountEntries() - min(*r.initialEntryCount, directory.CountEntries()))
	return cmp.Or(directory.CopyEntries(ctx, source, options), directory.Close(), errCountReached)
}

func (r *receiver) printEntry(entry local.Description, path string) (err error) {
	switch {
	case r.isJSON:
		err = json.NewEncoder(r.output).Encode(struct {
			local.Description
			Path string `json:"path"`
		}{entry, path})
	case entry.Gap:
		_, err = fmt.Fprintf(r.output, "%s: gap: messages %d to %d of %s will not arrive (%s)\n", path, entry.FirstSequence, entry.LastSequence, entry.Sender, entry.Reason)
	default:
		_, err = fmt.Fprintln(r.output, path)
	}
	if err == nil {
		r.hasPrinted = true
	} else if !isRegularFile(r.output) {
		return finalError{err}
	}
	return err
}
