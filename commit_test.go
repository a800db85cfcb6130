package kernwick_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestCommitKeepsTheStoredState(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	fleettest.RequireSuccess(t, errors.Join(node.CommitState(kernwick.Cursor{}, []byte("state")), node.Commit(kernwick.Cursor{}), node.Close()))
	node = openNode(t, fleet)
	if _, state := node.Committed(); string(state) != "state" {
		t.Errorf("state after Commit = %q", state)
	}
	fleettest.RequireSuccess(t, node.CommitState(kernwick.Cursor{}, nil))
	if _, state := node.Committed(); len(state) > 0 {
		t.Errorf("state after CommitState with nil = %q", state)
	}
}

// readGapAndWipe returns a closure that another program has discarded, and the stored cursor
// of a program that then got it as a gap notice. It leaves the device with an empty disk.
func readGapAndWipe(t *testing.T, fleet *fleettest.Fleet) (id message.ID, restored kernwick.Cursor) {
	id, node := fleet.Publish(protocol.Publish{ContentType: "text/plain"}, []byte("closed")), openNode(t, fleet)
	discarded := readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), id)
	var skipping kernwick.Cursor
	skipping.Skip(discarded.ID)
	fleettest.RequireSuccess(t, errors.Join(node.Commit(skipping), node.Close()))
	node = openNode(t, fleet)
	gap := readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), id)
	fleettest.RequireSuccess(t, errors.Join(restored.UnmarshalText([]byte(kernwick.NewCursor(gap.ID).String())),
		node.Close(), os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), "data"))))
	return id, restored
}

// applyLaterMessage publishes a message, commits it after cursor, and waits until it is applied.
func applyLaterMessage(t *testing.T, fleet *fleettest.Fleet, node *kernwick.Node, cursor kernwick.Cursor) {
	t.Helper()
	later := fleet.Publish(protocol.Publish{}, nil)
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), later).ID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
}

// requireNeverApplied commits a later message after cursor, and requires that only that one is applied.
func requireNeverApplied(t *testing.T, fleet *fleettest.Fleet, node *kernwick.Node, cursor kernwick.Cursor, missedID message.ID) {
	t.Helper()
	applyLaterMessage(t, fleet, node, cursor)
	if fleet.GetPeer(missedID).Applied {
		t.Error("a message that the program got only as a gap is applied")
	}
}

func TestEmptyDiskDoesNotConfirmAGapOfTheCursor(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	missed, cursor := readGapAndWipe(t, fleet)
	var isCommitted atomic.Bool
	node := openNode(t, fleet, kernwick.WithDecoder("text/plain", func(*kernwick.Message) error {
		if !isCommitted.Load() {
			return kernwick.ErrDecoderUnavailable
		}
		return nil
	}))
	fleettest.RequireSuccess(t, node.Commit(cursor))
	isCommitted.Store(true)
	requireNeverApplied(t, fleet, node, cursor, missed)
}

func TestWithCursorPresentsTheGapsBeforeAnyReceipt(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	missed := fleet.Publish(protocol.Publish{}, nil)
	var cursor kernwick.Cursor
	fleettest.RequireSuccess(t, cursor.UnmarshalText([]byte(missed.String()+":1")))
	openNode(t, fleet, kernwick.WithCursor(cursor))
	if peer := fleet.WaitUntilResolved(missed); peer.State != protocol.PeerRefused {
		t.Errorf("peer = %+v, expected a refusal", peer)
	}
}

func TestCommitStateLowersThePositionAfterACommitOfTheSameCursor(t *testing.T) {
	t.Parallel()
	node, older := openNode(t, fleettest.Start(t, "{}")), kernwick.NewCursor(newID(1))
	fleettest.RequireSuccess(t, errors.Join(node.Commit(kernwick.NewCursor(newID(2))), node.Commit(older), node.CommitState(older, []byte("1"))))
	if committed, _ := node.Committed(); committed.Covers(newID(2)) {
		t.Errorf("committed = %s, expected the position of the state", committed)
	}
}

func TestReleasePassesTheDeferredSkipsOfEverySender(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	var cursor kernwick.Cursor
	for _, sender := range []string{"s0/maps", "s0/orders"} {
		cursor.Skip(kernwick.ID{Sender: sender, Epoch: 1, Sequence: 2})
	}
	fleettest.RequireSuccess(t, errors.Join(node.Commit(cursor), node.Release(cursor)))
	committed, _ := node.Committed()
	for _, id := range cursor.IDs() {
		if !committed.Covers(id) {
			t.Errorf("committed = %q, expected it to cover %s", committed, id)
		}
	}
}
