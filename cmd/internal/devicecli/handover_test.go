package devicecli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func startNode(t *testing.T, fleet *fleettest.Fleet, socketPath string) (stop func()) {
	t.Helper()
	stop = fleet.RunInBackground(func(ctx context.Context) error {
		return runNode(ctx, nil, &nodeFlags{configPath: fleet.DeviceConfig}, fleettest.NewLogger(t))
	})
	fleet.WaitUntil("the socket answers", func() bool {
		client := local.NewClient(socketPath)
		defer client.Close()
		_, err := client.GetHealth(fleet.Context)
		return err == nil
	})
	return stop
}

// startReceive runs the command until it has written count files.
func startReceive(t *testing.T, fleet *fleettest.Fleet, count string, output, log io.Writer) <-chan error {
	command, result := newReceiveCommand(nil), make(chan error, 1)
	command.SetArgs([]string{"--config", fleet.DeviceConfig, "--output-directory", t.TempDir(), "--count", count})
	command.SetOut(output)
	command.SetErr(log)
	go func() { result <- command.ExecuteContext(fleet.Context) }()
	return result
}

func loadSettings(t *testing.T, fleet *fleettest.Fleet) *config.Node {
	t.Helper()
	settings, err := config.LoadSettings(fleet.DeviceConfig)
	fleettest.RequireSuccess(t, err)
	return settings
}

func TestReceiveYieldsToTheNodeAndOutlastsItsRestart(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	socketPath, output := loadSettings(t, fleet).Socket, &fleettest.Output{}
	result := startReceive(t, fleet, "3", output, io.Discard)
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))

	stopNode := startNode(t, fleet, socketPath)
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
	stopNode()

	startNode(t, fleet, socketPath)
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
	fleettest.RequireSuccess(t, <-result)
	if paths := output.GetLines("/"); len(paths) != 3 {
		t.Errorf("receive printed %q, expected 3 paths", paths)
	}
}

func TestReceiveWaitsInsteadOfRunningTheNodeOfAnotherUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a directory to another user")
	}
	fleet := fleettest.Start(t, "{}")
	settings, log := loadSettings(t, fleet), &fleettest.Output{}
	fleettest.RequireSuccess(t, os.Chown(filepath.Dir(fleet.DeviceConfig), 12345, 12345))
	result := startReceive(t, fleet, "1", io.Discard, log)
	fleet.WaitUntil("receive has logged its choice", func() bool { return len(log.GetLines("")) > 0 })
	if lines := log.GetLines(""); !strings.Contains(lines[0], "belongs to user 12345") {
		t.Errorf("receive logged %q, expected the owner", lines)
	}
	if _, err := os.Stat(settings.DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Stat of the data directory = %v, expected that it does not exist", err)
	}
	startNode(t, fleet, settings.Socket)
	fleet.Publish(protocol.Publish{}, nil)
	fleettest.RequireSuccess(t, <-result)
}

func TestOnlyTheUserThatHasRunANodeMayRunItAgain(t *testing.T) {
	directory, otherUserID := t.TempDir(), os.Geteuid()+1
	fleettest.RequireSuccess(t, checkDataOwner(directory, otherUserID))
	fleettest.RequireSuccess(t, os.WriteFile(filepath.Join(directory, engine.OwnerFileName), nil, 0o600))
	fleettest.RequireSuccess(t, checkDataOwner(directory, os.Geteuid()))
	if err := checkDataOwner(directory, otherUserID); err == nil || !strings.Contains(err.Error(), "run the node as") {
		t.Errorf("error for another user = %v, expected a refusal", err)
	}
}

func TestSecondNodeLeavesTheSocketOfTheFirst(t *testing.T) {
	path := filepath.Join(t.TempDir(), "socket")
	first, err := local.Listen(path)
	fleettest.RequireSuccess(t, err)
	defer first.Close()
	attemptCount := 0
	_, err = openWithHandover(t.Context(), path, func() error {
		attemptCount++
		return store.ErrDirectoryInUse
	})
	if !errors.Is(err, store.ErrDirectoryInUse) || attemptCount != 1 || !local.IsListening(path) {
		t.Errorf("error after %d attempts = %v, expected an immediate refusal and an intact socket", attemptCount, err)
	}
}
