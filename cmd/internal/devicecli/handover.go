package devicecli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// One process at a time runs the node of a data directory, and `kernwick node` takes precedence over `kernwick receive`.
// The socket is the request: only the former listens on it, and the latter stops its node when it can connect.

var errNodeRequested = errors.New("`kernwick node` has taken over the node")

// waitForSocket returns nil once a process listens on path, and otherwise the error of ctx.
func waitForSocket(ctx context.Context, path string) error {
	for !local.IsListening(path) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(socketPollInterval):
		}
	}
	return nil
}

// openWithHandover calls open. If a process without a socket has the data directory, it listens on socketPath,
// repeats open until that process has yielded, and returns the listener. Otherwise the listener is nil.
func openWithHandover(ctx context.Context, socketPath string, open func() error) (net.Listener, error) {
	err := open()
	if !errors.Is(err, store.ErrDirectoryInUse) {
		return nil, err
	}
	listener, listenErr := local.Listen(socketPath)
	if listenErr != nil {
		return nil, errors.Join(err, listenErr)
	}
	for deadline := time.Now().Add(handoverTimeout); errors.Is(err, store.ErrDirectoryInUse) && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(socketPollInterval)
		err = open()
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// checkDataOwner refuses a user other than the one that has run the node. That one could not open the new files.
func checkDataOwner(dataDirectory string, userID int) error {
	path := filepath.Join(dataDirectory, engine.OwnerFileName)
	if _, err := os.Stat(path); err != nil {
		return nil // Either no node has run, or opening the directory reports the cause.
	}
	return checkOwner(path, userID)
}

// checkOwner returns an error unless userID owns path, or else its nearest ancestor that is visible.
func checkOwner(path string, userID int) error {
	info, err := os.Stat(path)
	if parent := filepath.Dir(path); err != nil && parent != path {
		return checkOwner(parent, userID)
	} else if err != nil {
		return err
	}
	ownerID := int(info.Sys().(*syscall.Stat_t).Uid)
	if ownerID == userID {
		return nil
	}
	owner := strconv.Itoa(ownerID)
	if account, err := user.LookupId(owner); err == nil {
		owner = account.Username
	}
	return fmt.Errorf("%s belongs to user %s, and this process runs as user %d: run the node as %[2]s, or change the owner of its files", path, owner, userID)
}
