package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
)

// runInProcess runs the command line, and returns its exit code and all of its output.
func runInProcess(ctx context.Context, arguments ...string) (code int, output string) {
	var standardOutput, standardError bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&standardOutput)
	root.SetErr(&standardError)
	code = cli.ExecuteCommand(ctx, root)
	return code, standardOutput.String() + standardError.String()
}

// startNodeCommand runs `kernwick node` for the device until the test ends.
func startNodeCommand(t *testing.T, fleet *fleettest.Fleet, flags ...string) {
	t.Helper()
	ctx, cancel := context.WithCancel(fleet.Context)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if code, output := runInProcess(ctx, append([]string{"node", "--config", fleet.DeviceConfig}, flags...)...); code != 0 {
			t.Errorf("node exited with %d: %s", code, output)
		}
	}()
	t.Cleanup(func() {
		cancel()
		<-done
	})
	socket := filepath.Join(filepath.Dir(fleet.DeviceConfig), config.SocketName)
	fleet.WaitUntil("the node listens", func() bool { return local.IsListening(socket) })
}

func TestReceiveWritesEachMessageOnceEmbeddedAndThroughTheSocket(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // Keeps the commands from changing the test process.
	fleet, directory := fleettest.Start(t, "{}"), t.TempDir()
	payloads := []string{"first", strings.Repeat("second", 50_000), "third"}
	for index, payload := range payloads {
		id := fleet.Publish(protocol.Publish{ContentType: "text/plain"}, []byte(payload))
		if index == 1 {
			startNodeCommand(t, fleet)
		}
		code, output := runInProcess(fleet.Context, "receive", "--config", fleet.DeviceConfig, "--output-directory", directory, "--count", "1")
		paths, _ := filepath.Glob(filepath.Join(directory, "*.txt"))
		if code != 0 || len(paths) != 1 || !strings.Contains(output, id.String()+".txt\n") {
			t.Fatalf("receive exited with %d and left %v: %s", code, paths, output)
		}
		if actual, err := os.ReadFile(paths[0]); err != nil || string(actual) != payload {
			t.Errorf("%s has %d bytes, expected %d: %v", paths[0], len(actual), len(payload), err)
		}
		fleettest.RequireSuccess(t, os.Remove(paths[0]))
		if index > 0 {
			fleet.WaitUntilApplied(id)
		}
	}
}

func TestNodeDiscardsMessagesOnRequest(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	fleet := fleettest.Start(t, "{}")
	startNodeCommand(t, fleet, "--discard")
	id, directory := fleet.Publish(protocol.Publish{ContentType: "text/plain"}, []byte("unread")), t.TempDir()
	fleet.WaitUntilResolved(id)
	ctx, cancel := context.WithTimeout(fleet.Context, time.Second)
	defer cancel()
	_, output := runInProcess(ctx, "receive", "--config", fleet.DeviceConfig, "--output-directory", directory)
	paths, _ := filepath.Glob(filepath.Join(directory, "*.txt"))
	if peer := fleet.GetPeer(id); len(paths) > 0 || peer.State != protocol.PeerDelivered || peer.Applied {
		t.Errorf("the device is %+v and receive wrote %v, expected delivered, not applied and no file: %s", peer, paths, output)
	}
}

func TestDeviceCommandsReportCauseAndExitCode(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "my fleet")
	for _, test := range []struct {
		arguments []string
		code      int
		expected  string
	}{
		{[]string{"init", "../../examples/fleet.yaml", "--dir", directory}, 0, "site antwerp borrows 2 of its 3 voters"},
		{[]string{"init", "../../examples/fleet.yaml", "--dir", directory}, 1, "never overwritten"},
		{[]string{"init", "../../examples/fleet.yaml"}, 2, `"dir" not set`},
		{[]string{"node", "--config", "missing.yaml"}, 1, "missing.yaml"},
		{[]string{"node", "--config", "missing.yaml", "--log-level", "loud"}, 2, `"loud"`},
		{[]string{"receive", "--output-directory", directory, "--socket", filepath.Join(directory, "none")}, 1, "is `kernwick node` running?"},
		{[]string{"recieve"}, 2, "receive"}, //nolint:misspell // The suggestion is under test.
	} {
		if code, output := runInProcess(t.Context(), test.arguments...); code != test.code || !strings.Contains(output, test.expected) {
			t.Errorf("%v exited with %d: %s", test.arguments, code, output)
		}
	}
}
