package devicecli

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/kernwick/kernwick"
)

// finalError marks an error that a further attempt would repeat.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// isDiskFault reports whether err can end without a change of the command or its directories.
func isDiskFault(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

// isTransient is true for a fault of the disk, and for every failure of the node or its stream except a later subscription.
func isTransient(err error) bool {
	_, isFinal := errors.AsType[finalError](err)
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	return !isFinal && !errors.Is(err, errCountReached) && !errors.Is(err, kernwick.ErrReplaced) && (isDiskFault(err) || !isPathError && !isLinkError)
}

// repeatAttempts returns the first error of attempt that is not transient. Each attempt recovers the output directory as after a crash.
func repeatAttempts(ctx context.Context, logger *slog.Logger, attempt func() error) error {
	var loggedAt time.Time
	for {
		err := attempt()
		if ctx.Err() != nil || !isTransient(err) {
			return err
		}
		if time.Since(loggedAt) >= receiveWarningInterval {
			loggedAt = time.Now()
			logger.Warn("receive is interrupted, and will resume", "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(receiveRetryDelay):
		}
	}
}

// extendContext returns a context that ends delay after parent.
func extendContext(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(delay, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

func isRegularFile(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
