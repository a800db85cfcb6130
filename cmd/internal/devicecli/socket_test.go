package devicecli

import (
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/device/local"
)

func TestSocketIsCreatedOnceTheDiskRecovers(t *testing.T) {
	path, logger := filepath.Join(t.TempDir(), "socket"), slog.New(slog.DiscardHandler)
	var failure error = syscall.EACCES
	listen := func() (net.Listener, error) {
		if failure != nil {
			return nil, failure
		}
		return local.Listen(path)
	}
	if _, err := startListening(listen, logger); !errors.Is(err, failure) {
		t.Errorf("error = %v, expected %v", err, failure)
	}
	failure = syscall.EROFS
	waitForListener, err := startListening(listen, logger)
	if err != nil {
		t.Fatalf("a read-only disk prevents the start: %v", err)
	}
	failure = nil
	listener, err := waitForListener(t.Context())
	if err != nil || !local.IsListening(path) || listener.Close() != nil {
		t.Errorf("the socket is not served after the recovery: %v", err)
	}
}
