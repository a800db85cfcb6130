package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestReceiveThroughTheSocketNeedsNoCredentials(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	fleet := fleettest.Start(t, "{}")
	startNodeCommand(t, fleet)
	// The application's user cannot read the file. A test that runs as root could.
	fleettest.RequireSuccess(t, os.Remove(filepath.Join(filepath.Dir(fleet.DeviceConfig), config.CredentialsFileName)))
	fleet.Publish(protocol.Publish{ContentType: "text/plain"}, []byte("payload"))
	if code, output := runInProcess(fleet.Context, "receive", "--config", fleet.DeviceConfig, "--output-directory", t.TempDir(), "--count", "1"); code != 0 {
		t.Errorf("receive exited with %d: %s", code, output)
	}
}
