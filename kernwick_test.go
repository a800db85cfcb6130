package kernwick_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func openNode(t *testing.T, fleet *fleettest.Fleet, options ...kernwick.Option) *kernwick.Node {
	t.Helper()
	node, err := kernwick.Open(fleet.DeviceConfig, append(options, kernwick.WithLogger(fleettest.NewLogger(t)))...)
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { fleettest.RequireSuccess(t, node.Close()) })
	return node
}

func subscribe(t *testing.T, node *kernwick.Node, cursor kernwick.Cursor) *kernwick.Subscription {
	t.Helper()
	subscription, err := node.Subscribe(cursor)
	fleettest.RequireSuccess(t, err)
	return subscription
}

// readEntry requires that the next entry has the expected ID.
func readEntry(t *testing.T, fleet *fleettest.Fleet, subscription *kernwick.Subscription, expected message.ID) kernwick.Entry {
	t.Helper()
	entry, err := subscription.Next(fleet.Context)
	if err != nil || (entry.Gap == nil) != (entry.ID.String() == expected.String()) || entry.ID.Sequence != expected.Serial.Sequence {
		t.Fatalf("Next = %s, %v; expected %s", entry.ID, err, expected)
	}
	return entry
}

func TestMessagesArriveInOrderWithTheirFieldsAndBytes(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	subscription := subscribe(t, openNode(t, fleet), kernwick.Cursor{})
	publish := protocol.Publish{
		Priority: message.Normal, ContentType: "application/x-map", Subject: "z01", Attributes: []message.Attribute{{Key: "k", Value: "v"}},
	}
	var payloads [][]byte
	var ids []message.ID
	for _, size := range []int{1024, 1<<20 + 1, 0, 65537} {
		payload := make([]byte, size)
		_, _ = rand.Read(payload)
		payloads, ids = append(payloads, payload), append(ids, fleet.Publish(publish, payload))
	}
	for index, payload := range payloads {
		entry := readEntry(t, fleet, subscription, ids[index])
		actual, err := io.ReadAll(entry.Message.Payload)
		if err != nil || !bytes.Equal(actual, payload) {
			t.Errorf("payload %d has %d of %d bytes, or other bytes: %v", index, len(actual), len(payload), err)
		}
		entry.Message.Payload = nil
		expected := &kernwick.Message{
			ID: entry.ID, Sender: fleettest.Sender, Sequence: uint64(index + 1), Priority: kernwick.Normal, Subject: "z01",
			ContentType: "application/x-map", Attributes: map[string]string{"k": "v"}, Size: int64(len(payload)), Digest: sha256.Sum256(payload),
		}
		if difference := cmp.Diff(expected, entry.Message); difference != "" {
			t.Error(difference)
		}
	}
}

func TestUnreadPayloadSurvivesTheReuseOfOthers(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	subscription := subscribe(t, openNode(t, fleet), kernwick.Cursor{})
	publishAndRead := func(text string) io.Reader {
		return readEntry(t, fleet, subscription, fleet.Publish(protocol.Publish{Priority: message.Normal}, []byte(text))).Message.Payload
	}
	partial := publishAndRead("first payload")
	if _, err := io.ReadFull(partial, make([]byte, len("first "))); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"second payload", "third", "fourth payload"} {
		var actual bytes.Buffer
		reader := publishAndRead(expected)
		for range 2 { // The second copy finds the end.
			if _, err := io.Copy(&actual, reader); err != nil || actual.String() != expected {
				t.Errorf("payload is %q with error %v, expected %q", actual.String(), err, expected)
			}
		}
	}
	if rest, err := io.ReadAll(partial); err != nil || string(rest) != "payload" {
		t.Errorf("the rest of the first payload is %q with error %v", rest, err)
	}
}

func TestRestartResumesAtTheCommittedCursorWithItsState(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	first, second := fleet.Publish(protocol.Publish{}, []byte("1")), fleet.Publish(protocol.Publish{}, []byte("2"))
	node := openNode(t, fleet)
	subscription := subscribe(t, node, kernwick.Cursor{})
	cursor := kernwick.NewCursor(readEntry(t, fleet, subscription, first).ID)
	readEntry(t, fleet, subscription, second)
	if err := node.CommitState(cursor, make([]byte, kernwick.MaxStateBytes+1)); err == nil {
		t.Error("an oversized state was accepted")
	}
	fleettest.RequireSuccess(t, errors.Join(node.CommitState(cursor, []byte("state")), node.Sync(fleet.Context)))
	fleet.WaitUntilApplied(first)
	if fleet.GetPeer(second).Applied {
		t.Error("a message that was read but not committed is applied")
	}
	fleettest.RequireSuccess(t, node.Close())

	node = openNode(t, fleet)
	committed, state := node.Committed()
	if committed.String() != first.String() || string(state) != "state" {
		t.Fatalf("Committed = %s, %q", committed, state)
	}
	if gap := readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), first).Gap; gap == nil || gap.Reason != kernwick.GapDeleted {
		t.Errorf("an older cursor gave the gap %+v", gap)
	}
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, committed), second).ID)
	fleettest.RequireSuccess(t, errors.Join(node.Commit(cursor), node.Close()))
	if committed, _ := openNode(t, fleet).Committed(); committed.String() != second.String() {
		t.Errorf("Close lost the last commit: cursor = %s", committed)
	}
}

func TestCursorStaysValidOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	first, second := fleet.Publish(protocol.Publish{}, []byte("1")), fleet.Publish(protocol.Publish{}, []byte("2"))
	node := openNode(t, fleet)
	cursor := kernwick.NewCursor(readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), first).ID)
	fleettest.RequireSuccess(t, errors.Join(node.Close(), os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), "data"))))
	readEntry(t, fleet, subscribe(t, openNode(t, fleet), cursor), second)
}

func TestDecoderDecidesBeforeTheReceipt(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	entered, release := make(chan struct{}, 10), make(chan struct{})
	node := openNode(t, fleet, kernwick.WithDecoder("application/json", func(message *kernwick.Message) error {
		entered <- struct{}{}
		select {
		case <-release:
		case <-fleet.Context.Done():
		}
		return json.NewDecoder(message.Payload).Decode(&struct{}{})
	}))
	publish := protocol.Publish{ContentType: "application/json; charset=utf-8"}
	valid := fleet.Publish(publish, []byte("{}"))
	fleet.WaitUntil("the decoder runs", func() bool { return len(entered) > 0 })
	if peer := fleet.GetPeer(valid); peer.State != protocol.PeerPending {
		t.Errorf("state before the verdict = %s", peer.State)
	}
	close(release)
	invalid, other := fleet.Publish(publish, []byte("{")), fleet.Publish(protocol.Publish{ContentType: "text/plain"}, []byte("{"))
	if peer := fleet.WaitUntilResolved(invalid); peer.State != protocol.PeerRefused || !strings.Contains(peer.Detail, "unexpected EOF") {
		t.Errorf("peer = %+v", peer)
	}
	subscription := subscribe(t, node, kernwick.Cursor{})
	for _, id := range []message.ID{valid, invalid, other} {
		if gap := readEntry(t, fleet, subscription, id).Gap; (gap != nil) != (id == invalid) || gap != nil && gap.Reason != kernwick.GapVersion {
			t.Errorf("entry %s has the gap %+v", id, gap)
		}
	}
	if _, err := kernwick.Open(fleet.DeviceConfig, kernwick.WithDecoder("json", nil)); err == nil || !strings.Contains(err.Error(), `"json"`) {
		t.Errorf("an invalid content type gave %v", err)
	}
}

func TestStalenessGrowsWithoutAGateway(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	fleet.WaitUntil("the node is ready", node.Ready)
	if health := node.Health(); health.Relay != "gateway" || health.Staleness > time.Minute {
		t.Errorf("health = %+v", health)
	}
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	closedAt := time.Now()
	time.Sleep(100 * time.Millisecond)
	if elapsed := time.Since(closedAt); node.Staleness() < elapsed {
		t.Errorf("staleness = %s, %s after the gateway stopped", node.Staleness(), elapsed)
	}
	fleettest.RequireSuccess(t, node.Close())
	for _, node := range []*kernwick.Node{node, openNode(t, fleet)} {
		if health := node.Health(); health.Ready || health.Staleness != kernwick.UnknownStaleness || health.Problem == "" {
			t.Errorf("health of a closed or unregistered node = %+v", health)
		}
	}
}

func TestNextEndsOnCancellationReplacementAndClose(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	if _, err := kernwick.Open(fleet.DeviceConfig); err == nil {
		t.Error("a second node opened the same data directory")
	}
	ctx, cancel := context.WithCancel(fleet.Context)
	defer cancel()
	for _, test := range []struct {
		ctx       context.Context
		interrupt func()
		expected  error
	}{
		{ctx, cancel, context.Canceled},
		{fleet.Context, func() { _, _ = node.Subscribe(kernwick.Cursor{}) }, kernwick.ErrReplaced},
		{fleet.Context, func() { _ = node.Close() }, kernwick.ErrClosed},
	} {
		subscription := subscribe(t, node, kernwick.Cursor{})
		time.AfterFunc(10*time.Millisecond, test.interrupt)
		if _, err := subscription.Next(test.ctx); !errors.Is(err, test.expected) {
			t.Errorf("Next = %v, expected %v", err, test.expected)
		}
	}
}
