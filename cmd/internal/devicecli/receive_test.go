package devicecli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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
	fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
	fleettest.RequireSuccess(t, <-result)
}

func TestInterruptedReceiveFailsOnlyWithACount(t *testing.T) {
	fleet, outputDirectory := fleettest.Start(t, "{}"), t.TempDir()
	for count, isErrorExpected := range map[string]bool{"0": false, "2": true} {
		ctx, interrupt := context.WithCancel(fleet.Context)
		command, result := newReceiveCommand(nil), make(chan error, 1)
		command.SetArgs([]string{"--config", fleet.DeviceConfig, "--output-directory", outputDirectory, "--count", count})
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		go func() { result <- command.ExecuteContext(ctx) }()
		fleet.WaitUntilApplied(fleet.Publish(protocol.Publish{}, nil))
		interrupt()
		if err := <-result; (err != nil) != isErrorExpected {
			t.Errorf("with --count %s, the error after one file is %v", count, err)
		}
	}
}

func TestReceiveResumesInItsDirectoryAfterATransferToAnotherSite(t *testing.T) {
	outputDirectory := t.TempDir()
	for _, site := range []string{"s00", "s01"} {
		path := filepath.Join(t.TempDir(), "socket")
		listener, err := local.Listen(path)
		fleettest.RequireSuccess(t, err)
		// The node answers every request with its health, and ends the subscription without an entry.
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.Method {
			case http.MethodGet:
				_ = json.NewEncoder(writer).Encode(local.Health{Name: "robot", Site: site, Fleet: "aa"})
			case http.MethodPut:
				_, _ = io.WriteString(writer, `{"cursor": ""}`)
			}
		})}}
		server.Start()
		err = (&receiver{outputDirectory: outputDirectory}).receiveFromSocket(t.Context(), path)
		server.Close()
		if !errors.Is(err, kernwick.ErrReplaced) {
			t.Fatalf("error in site %s = %v, expected the end of the subscription", site, err)
		}
	}
}
