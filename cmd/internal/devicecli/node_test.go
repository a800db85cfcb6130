package devicecli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestWipedNodeConfirmsWithoutAProgram(t *testing.T) {
	fleet := fleettest.Start(t, "{}")
	for range 2 {
		id := fleet.Publish(protocol.Publish{}, nil)
		stop := fleet.RunInBackground(func(ctx context.Context) error {
			return runNode(ctx, nil, &nodeFlags{configPath: fleet.DeviceConfig}, fleettest.NewLogger(t))
		})
		if peer := fleet.WaitUntilResolved(id); peer.State != protocol.PeerDelivered || peer.Applied {
			t.Errorf("the message has the state %+v, expected delivered", peer)
		}
		stop()
		fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), config.DataDirectoryName)))
	}
}
