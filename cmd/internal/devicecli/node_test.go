package devicecli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestWipedNodeWaitsForTheCursorOfASocketProgram(t *testing.T) {
	const cursorTimeout = 5 * time.Second
	fleet := fleettest.Start(t, "{}")
	measureFirstReceipt := func() time.Duration {
		id, startedAt := fleet.Publish(ledger.Publish{}, nil), time.Now()
		defer fleet.RunInBackground(func(ctx context.Context) error {
			return runNode(ctx, nil, &nodeFlags{configPath: fleet.DeviceConfig}, fleettest.NewLogger(t))
		})()
		fleet.WaitUntilResolved(id)
		return time.Since(startedAt)
	}
	measureFirstReceipt()
	fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), config.DataDirectoryName)))
	if elapsed := measureFirstReceipt(); elapsed < cursorTimeout {
		t.Errorf("the wiped node confirmed after %s, expected at least %s", elapsed, cursorTimeout)
	}
}
