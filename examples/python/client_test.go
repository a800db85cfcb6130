// Package python tests the Python client of the Unix socket.
package python

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestClientDecodesReportsGapsAndKeepsState(t *testing.T) {
	// Reading the sources makes them part of the key of go test's cache.
	fleettest.RequireSuccess(t, os.CopyFS(t.TempDir(), os.DirFS(".")))
	fleet, socketPath := fleettest.StartRobot(t), filepath.Join(t.TempDir(), "socket")
	publish, decoders := protocol.Publish{ContentType: "application/json"}, local.NewDecoders(fleet.Context)
	node, err := local.OpenNode(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)), kernwick.WithDecoder(publish.ContentType, decoders.Decode))
	fleettest.RequireSuccess(t, err)
	listener, err := local.Listen(socketPath)
	fleettest.RequireSuccess(t, err)
	fleet.RunInBackground(func(ctx context.Context) error {
		defer node.Close()
		return local.NewServer(node, decoders).Serve(ctx, listener)
	})
	startApplication := func() (*fleettest.Output, func()) {
		return fleet.StartProcess(testtier.RequireProgram(t, "python3"), "-B", "testdata/application.py", socketPath)
	}

	output, kill := startApplication()
	if peer := fleet.WaitUntilResolved(fleet.Publish(publish, []byte("{broken"))); peer.State != protocol.PeerRefused || !strings.Contains(peer.Detail, "Expecting") {
		t.Errorf("peer = %+v, expected a refusal with the decoder's error", peer)
	}
	fleet.WaitUntilLastLine(output, "1 version") // No frame follows the gap notice yet.
	fleet.WaitUntilApplied(fleet.Publish(publish, []byte("{}")))
	kill()
	output, _ = startApplication()
	fleet.Publish(publish, []byte("[]"))
	fleet.WaitUntilLastLine(output, "3 []")
}
