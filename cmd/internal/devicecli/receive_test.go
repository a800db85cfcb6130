package devicecli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestReceiveWritesFilesWhileItsLogIsNotRead(t *testing.T) {
	fleet := fleettest.Start(t, "{}")
	// The node warns of this mode at its start.
	fleettest.RequireSuccess(t, os.Chmod(filepath.Join(filepath.Dir(fleet.DeviceConfig), "credentials.pem"), 0o644))
	reader, writer := io.Pipe()
	defer reader.Close()
	command, result := newReceiveCommand(nil), make(chan error, 1)
	command.SetArgs([]string{"--config", fleet.DeviceConfig, "--output-directory", t.TempDir(), "--count", "1"})
	command.SetOut(io.Discard)
	command.SetErr(writer)
	go func() { result <- command.ExecuteContext(fleet.Context) }()
	fleet.WaitUntilApplied(fleet.Publish(ledger.Publish{}, nil))
	fleettest.RequireSuccess(t, <-result)
}
