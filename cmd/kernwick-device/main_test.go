package main

import (
	"context"
	"encoding/base64"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/config"
)

func runCommand(ctx context.Context, arguments ...string) (code int, output []string) {
	var lines fleettest.Output
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&lines)
	root.SetErr(&lines)
	return cli.ExecuteCommand(ctx, root), lines.GetLines("")
}

func TestReceiveRunsALeafWithRuntimeTuning(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	fleet, directory := fleettest.StartRobot(t), t.TempDir()
	id := fleet.Publish(protocol.Publish{}, []byte("payload"))
	if code, output := runCommand(fleet.Context, "receive", "--config", fleet.DeviceConfig, "--output-directory", directory, "--count", "1"); code != 0 {
		t.Fatalf("receive exited with %d: %q", code, output)
	}
	if content, err := os.ReadFile(filepath.Join(directory, "000000000001-"+id.String()+".bin")); string(content) != "payload" {
		t.Errorf("the file has %q (error %v), expected the payload", content, err)
	}
	if processorCount := runtime.GOMAXPROCS(0); processorCount != 1 {
		t.Errorf("GOMAXPROCS is %d, expected 1", processorCount)
	}
}

func TestNodeRefusesAGatewayAndNamesItsPackage(t *testing.T) {
	fleet := fleettest.StartRobot(t)
	code, output := runCommand(fleet.Context, "node", "--config", filepath.Dir(fleet.Gateway.Config().DataDirectory))
	if code != cli.ExitCodeError || !strings.Contains(strings.Join(output, "\n"), "install the package kernwick ") {
		t.Errorf("node exited with %d: %q", code, output)
	}
}

func TestKeygenPrintsThePublicKeyOfTheFileThatItWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.key")
	code, output := runCommand(t.Context(), "members", "keygen", path)
	content, err := os.ReadFile(path)
	privateKey, isKey := config.DecodePrivateKey(content)
	publicKey := config.ComputePublicKey(privateKey)
	if code != 0 || !isKey || output[0] != base64.StdEncoding.EncodeToString(publicKey[:]) {
		t.Errorf("keygen exited with %d and printed %q; reading its file returned error %v", code, output, err)
	}
}
