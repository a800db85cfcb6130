package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

var jsonPublish = protocol.Publish{ContentType: "application/json"}

// startServer runs the device with a socket decoder for JSON.
func startServer(t *testing.T, path string) *fleettest.Fleet {
	t.Helper()
	fleet := fleettest.Start(t, "{}")
	serveDevice(t, fleet, path)
	return fleet
}

func serveDevice(t *testing.T, fleet *fleettest.Fleet, path string) {
	t.Helper()
	ctx, cancel := context.WithCancel(fleet.Context)
	decoders := NewDecoders(ctx)
	node, err := OpenNode(fleet.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)), kernwick.WithDecoder("application/json", decoders.Decode))
	fleettest.RequireSuccess(t, err)
	listener, err := Listen(path)
	fleettest.RequireSuccess(t, err)
	result := make(chan error)
	go func() { result <- NewServer(node, decoders).Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		fleettest.RequireSuccess(t, errors.Join(<-result, node.Close()))
	})
}

func TestStreamDeliversPayloadsAndEndsWhenReplaced(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	large := bytes.Repeat([]byte("line\n"), 100_000)
	fleet.Publish(protocol.Publish{}, []byte("not read"))
	id := fleet.Publish(protocol.Publish{Subject: "zone \"1\""}, large)
	stream, err := client.Subscribe(fleet.Context, kernwick.Cursor{})
	fleettest.RequireSuccess(t, err)
	defer stream.Close()
	_, firstErr := stream.Next()
	entry, err := stream.Next()
	fleettest.RequireSuccess(t, errors.Join(firstErr, err))
	if actual, err := io.ReadAll(entry.Message.Payload); err != nil || !bytes.Equal(actual, large) || entry.Message.Subject != "zone \"1\"" {
		t.Errorf("message = %+v with %d bytes, %v", entry.Message, len(actual), err)
	}
	_, err = client.Commit(fleet.Context, kernwick.NewCursor(entry.ID))
	fleettest.RequireSuccess(t, err)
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
		{http.MethodGet, "/v1/zones?wait=5", ``, 400, "must be a duration"},
		{http.MethodGet, "/v1/zones?handled=1", ``, 400, "handled"},
		{http.MethodPut, "/v1/zones/handled", `{}`, 400, "id is required"},
		{http.MethodPut, "/v1/zones/handled", `{"id": "s00~a~1~1"}`, 409, "not a zone state"},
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

func TestCommitWithoutAStateKeepsTheStoredOne(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	for _, step := range []struct{ body, expected string }{
		{`{"cursor": "", "state": "YWJj"}`, "abc"}, {`{"cursor": ""}`, "abc"}, {`{"cursor": "", "state": ""}`, ""},
	} {
		body, err := client.sendRequest(fleet.Context, http.MethodPut, "/v1/commit", strings.NewReader(step.body))
		fleettest.RequireSuccess(t, err)
		if _, state, err := client.GetCommitted(fleet.Context); errors.Join(err, body.Close()) != nil || string(state) != step.expected {
			t.Errorf("state after %s = %q with error %v, expected %q", step.body, state, err, step.expected)
		}
	}
}

func TestFramesCarryTheGapsOfTheirSender(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	rejected, later := fleet.Publish(jsonPublish, nil).String(), fleet.Publish(protocol.Publish{}, nil).String()
	send := func(method, path, text string) io.Reader {
		body, err := client.sendRequest(fleet.Context, method, path, strings.NewReader(text))
		fleettest.RequireSuccess(t, err)
		t.Cleanup(func() { _ = body.Close() })
		return body
	}
	send(http.MethodPost, "/v1/decode", "")
	send(http.MethodPut, "/v1/verdicts/"+rejected, `{"accept": false}`)
	health, err := client.GetHealth(fleet.Context)
	fleettest.RequireSuccess(t, err)
	mark := membershipMark + health.Membership
	frames, gap := json.NewDecoder(send(http.MethodPost, "/v1/subscribe", "")), strings.TrimSuffix(rejected, "1")+"01"
	for _, expected := range []struct{ id, position string }{{gap, gap + ":1" + mark}, {later, gap + ":1" + mark + "," + later + mark}} {
		var frame Description
		if err := frames.Decode(&frame); err != nil || frame.ID.String() != expected.id || frame.Position != expected.position {
			t.Errorf("frame = %+v with error %v, expected %+v", frame, err, expected)
		}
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

func TestSummaryNamesTheMembershipOnlyIfTheCommitDoes(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	fleet, client := startServer(t, path), NewClient(path)
	defer client.Close()
	health, err := client.GetHealth(fleet.Context)
	fleettest.RequireSuccess(t, err)
	var cursor kernwick.Cursor
	for index, membership := range []string{"", health.Membership} {
		AdvanceCursor(&cursor, kernwick.ID{Sender: "s00/orders", Epoch: 1, Sequence: uint64(index + 1)}, membership)
		summary, err := client.Commit(fleet.Context, cursor)
		if expected := []string{"s00~orders~1~1", "s00~orders~1~2:handled=1-2@" + membership}[index]; err != nil || summary.String() != expected {
			t.Errorf("summary = %s, %v, expected %s", summary, err, expected)
		}
	}
}
