package devicecli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"
)

func isDiskFailure(err error) bool {
	return slices.ContainsFunc([]error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO}, func(cause error) bool { return errors.Is(err, cause) })
}

// startListening calls listen. If the disk makes that fail, waitForListener repeats it, so that the node can report its storage meanwhile.
func startListening(listen func() (net.Listener, error), logger *slog.Logger) (waitForListener func(context.Context) (net.Listener, error), _ error) {
	listener, err := listen()
	if isDiskFailure(err) {
		logger.Error("cannot create the socket until the disk recovers", "error", err)
	} else if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (net.Listener, error) {
		for isDiskFailure(err) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(listenRetryDelay):
				listener, err = listen()
			}
		}
		return listener, err
	}, nil
}
