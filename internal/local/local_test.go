package local

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

var jsonPublish = ledger.Publish{ContentType: "application/json"}

// startServer runs the device with a socket decoder for JSON.
func startServer(t *testing.T, path string) *fleettest.Fleet {
	t.Helper()
	fleet := fleettest.Start(t, "{}")
	ctx, cancel := context.WithCancel(fleet.Context)
	decoders := NewDecoders(ctx)
	node, err := kernwick.Open(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)), kernwick.WithDecoder("application/json", decoders.Decode))
	fleettest.RequireSuccess(t, err)
	listener, err := Listen(path)
	fleettest.RequireSuccess(t, err)
	result := make(chan error)
	go func() { result <- NewServer(node, decoders).Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		fleettest.RequireSuccess(t, errors.Join(<-result, node.Close()))
	})
	return fleet
}

func TestStreamDeliversPayloadsAndEndsWhenReplaced(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	large := bytes.Repeat([]byte("line\n"), 100_000)
	fleet.Publish(ledger.Publish{}, []byte("not read"))
	id := fleet.Publish(ledger.Publish{Subject: "zone \"1\""}, large)
	stream, err := client.Subscribe(fleet.Context, kernwick.Cursor{})
	fleettest.RequireSuccess(t, err)
	defer stream.Close()
	_, firstErr := stream.Next()
	entry, err := stream.Next()
	fleettest.RequireSuccess(t, errors.Join(firstErr, err))
	if actual, err := io.ReadAll(entry.Message.Payload); err != nil || !bytes.Equal(actual, large) || entry.Message.Subject != "zone \"1\"" {
		t.Errorf("message = %+v with %d bytes, %v", entry.Message, len(actual), err)
	}
	fleettest.RequireSuccess(t, client.Commit(fleet.Context, kernwick.NewCursor(entry.ID)))
	fleet.WaitUntilApplied(id)
	cursor, _, err := client.GetCommitted(fleet.Context)
	if err != nil || cursor.String() != id.String() {
		t.Errorf("committed = %s, %v", cursor, err)
	}
	later, err := client.Subscribe(fleet.Context, cursor)
	fleettest.RequireSuccess(t, err)
	defer later.Close()
	if _, err := stream.Next(); !errors.Is(err, kernwick.ErrReplaced) {
		t.Errorf("the first stream ended with %v", err)
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	for _, test := range []struct {
		method, path, body string
		status             int
		detail             string
	}{
		{http.MethodPost, "/v1/subscribe", `{"cursor": "42"}`, 400, "42"},
		{http.MethodPost, "/v1/subscribe", `{"cursr": ""}`, 400, "cursr"},
		{http.MethodPost, "/v1/subscribe?cursor=x", ``, 400, "cursor=x"},
		{http.MethodPut, "/v1/commit", `{}`, 400, "cursor is required"},
		{http.MethodPut, "/v1/commit", `{"cursor": ""} {}`, 400, "data follows"},
		{http.MethodPut, "/v1/commit", `{"cursor": "", "state": "` + strings.Repeat("AAAA", kernwick.MaxStateBytes/3+1) + `"}`, 413, "limit"},
		{http.MethodPut, "/v1/verdicts/s00~a~1~1", `{}`, 400, "accept is required"},
		{http.MethodPut, "/v1/verdicts/s00~a~1~1", `{"accept": true}`, 404, "awaits no verdict"},
	} {
		request, _ := http.NewRequestWithContext(fleet.Context, test.method, "http://localhost"+test.path, strings.NewReader(test.body))
		response, err := client.http.Do(request)
		fleettest.RequireSuccess(t, err)
		if body, _ := io.ReadAll(response.Body); response.StatusCode != test.status || !strings.Contains(string(body), test.detail) {
			t.Errorf("%s %s = %d %s", test.method, test.path, response.StatusCode, body)
		}
		_ = response.Body.Close()
	}
}

func TestListenReplacesOnlyAStaleSocket(t *testing.T) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", maxSocketPathLength))
	fleettest.RequireSuccess(t, os.Mkdir(directory, 0o700))
	path := filepath.Join(directory, "socket")
	listener, err := Listen(path)
	fleettest.RequireSuccess(t, err)
	if _, err := Listen(path); err == nil {
		t.Error("Listen replaced the socket of a running process")
	}
	fleettest.RequireSuccess(t, listener.(*socketListener).Listener.Close()) // The file stays, as after a kill.
	listener, err = Listen(path)
	fleettest.RequireSuccess(t, err)
	fleettest.RequireSuccess(t, errors.Join(listener.Close(), os.WriteFile(path, nil, 0o600)))
	if _, err := Listen(path); err == nil {
		t.Error("Listen replaced a regular file")
	}
}

func TestPythonExampleDecodesAndKeepsItsStateAcrossRestarts(t *testing.T) {
	t.Parallel()
	fleettest.RequireProgram(t, "python3")
	path := filepath.Join(t.TempDir(), "socket")
	fleet := startServer(t, path)
	// runRobot starts the example, requires its output, and kills it once payload is applied.
	runRobot := func(payload string, expectedLines ...string) {
		id := fleet.Publish(jsonPublish, []byte(payload))
		if peer := fleet.GetPeer(id); peer.State != ledger.PeerPending {
			t.Errorf("state without a program = %s", peer.State)
		}
		robot := exec.CommandContext(fleet.Context, "python3", "-B", "../../examples/python/robot.py", path)
		robot.Stderr = t.Output()
		output, err := robot.StdoutPipe()
		fleettest.RequireSuccess(t, errors.Join(err, robot.Start()))
		defer func() { _, _ = robot.Process.Kill(), robot.Wait() }()
		lines := bufio.NewScanner(output)
		for _, expected := range expectedLines {
			if lines.Scan(); !strings.HasPrefix(lines.Text(), expected) {
				t.Fatalf("output = %q, expected %q", lines.Text(), expected)
			}
		}
		fleet.WaitUntilApplied(id)
	}
	runRobot(`{"zone": "z01", "closed": true}`, "closed zones: ['z01']")
	invalid := fleet.Publish(jsonPublish, []byte(`{"zone": 1}`))
	runRobot(`{"zone": "z02", "closed": true}`, "missed messages of s00/test: version", "closed zones: ['z01', 'z02']")
	if peer := fleet.GetPeer(invalid); peer.State != ledger.PeerRefused || !strings.Contains(peer.Detail, "expected an object") {
		t.Errorf("peer = %+v", peer)
	}
}

func FuzzStream(f *testing.F) {
	f.Add(`{"id":"s00~a~1~1","size":1,"sha256":"` + strings.Repeat("00", 32) + `"}` + "\nx" + `{"id":"s00~a~1~2","gap":true}` + "\n")
	f.Fuzz(func(_ *testing.T, text string) {
		stream := newStream(io.NopCloser(strings.NewReader(text)))
		for _, err := stream.Next(); err == nil; _, err = stream.Next() {
			continue
		}
	})
}
