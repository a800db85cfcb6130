package devicecli

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/device/spool"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestReceiveRepeatsOnlyAnAttemptThatCanSucceedLater(t *testing.T) {
	for expectedCount, causes := range map[int][]error{
		1: {kernwick.ErrReplaced, finalError{syscall.ENOSPC}, &fs.PathError{Err: syscall.EACCES}},
		2: {&fs.PathError{Err: syscall.ENOSPC}, io.ErrUnexpectedEOF, kernwick.ErrCorrupt},
	} {
		for _, cause := range causes {
			synctest.Test(t, func(t *testing.T) {
				results, attemptCount := []error{cause, errCountReached}, 0
				err := repeatAttempts(t.Context(), slog.New(slog.DiscardHandler), func() error {
					attemptCount++
					return results[attemptCount-1]
				})
				if attemptCount != expectedCount {
					t.Errorf("%v ended with %v after %d attempts, expected %d", cause, err, attemptCount, expectedCount)
				}
			})
		}
	}
}

// serveSocket runs the device's node until stop is called.
func serveSocket(t *testing.T, fleet *fleettest.Fleet, path string) (stop func()) {
	node, err := local.OpenNode(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)))
	fleettest.RequireSuccess(t, err)
	listener, err := local.Listen(path)
	fleettest.RequireSuccess(t, err)
	return fleet.RunInBackground(func(ctx context.Context) error {
		defer node.Close()
		return local.NewServer(node, local.NewDecoders(ctx)).Serve(ctx, listener)
	})
}

func TestReceiveOutlastsARestartAndCommitsItsLastBatchAtASignal(t *testing.T) {
	fleet, path := fleettest.Start(t, "{}"), filepath.Join(t.TempDir(), "socket")
	stopNode := serveSocket(t, fleet, path)
	r := &receiver{socketPath: path, outputDirectory: t.TempDir(), output: io.Discard, options: spool.CopyOptions{Interval: time.Hour}}
	stopReceive := fleet.RunInBackground(func(ctx context.Context) error { return r.receiveEntries(ctx, fleettest.NewLogger(t)) })
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
	stopNode()
	serveSocket(t, fleet, path)
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
	last := fleet.Publish(protocol.Publish{Priority: message.Normal}, nil)
	fleet.WaitUntil("the last message waits for its batch", func() bool {
		staged, err := filepath.Glob(filepath.Join(r.outputDirectory, ".kernwick", "staged-*"))
		return err == nil && len(staged) > 0
	})
	stopReceive()
	fleet.WaitUntilApplied(last)
}
