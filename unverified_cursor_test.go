package kernwick_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
)

func parseCursor(t *testing.T, text string) (cursor kernwick.Cursor) {
	t.Helper()
	fleettest.RequireSuccess(t, cursor.UnmarshalText([]byte(text)))
	return cursor
}

func closeAndWipe(t *testing.T, fleet *fleettest.Fleet, node *kernwick.Node) {
	t.Helper()
	fleettest.RequireSuccess(t, errors.Join(node.Close(), os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), "data"))))
}

func TestReleasedMessageIsNotAppliedAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, handled, node := fleet.Publish(ledger.Publish{}, nil), fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	fleettest.RequireSuccess(t, node.Release(kernwick.NewCursor(readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), released).ID)))
	cursor, _ := node.Committed()
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), handled).ID)
	closeAndWipe(t, fleet, node)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, cursor.String()), released)
	fleet.WaitUntilApplied(handled)
}

func TestBareIDDoesNotApplyAGapAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	missed, _ := readGapAndWipe(t, fleet)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, missed.String()), missed)
}

func TestCursorThatDropsAGapDoesNotStateThatItIsHandled(t *testing.T) {
	var cursor kernwick.Cursor
	for epoch := uint64(1); epoch <= 17; epoch++ {
		cursor.Advance(kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: epoch, GapStart: epoch})
	}
	if elements := strings.Split(cursor.String(), ","); len(cursor.Gaps()) != 16 || !slices.Contains(elements, "s~a~1~1") {
		t.Errorf("cursor = %s, expected 16 gaps and the bare ID of the first", cursor)
	}
}

func TestCursorKeepsAReleaseAcrossAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released := fleet.Publish(ledger.Publish{}, nil)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, parseCursor(t, released.String()+":released").String()), released)
	if peer := fleet.GetPeer(released); peer.State != ledger.PeerDelivered {
		t.Errorf("the released message is %s, expected delivered", peer.State)
	}
}

func TestReleaseOfAnAdvancedCursorOutlastsAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, node := fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), released).ID)
	fleettest.RequireSuccess(t, node.Release(cursor))
	closeAndWipe(t, fleet, node)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, cursor.String()), released)
}

func TestCursorGetsTheReleaseOfAnEarlierStart(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, node := fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	entry := readEntry(t, fleet, subscribe(t, node, kernwick.Cursor{}), released)
	fleettest.RequireSuccess(t, errors.Join(node.Release(kernwick.NewCursor(entry.ID)), node.Close()))
	cursor := parseCursor(t, released.String()+":handled")
	subscribe(t, openNode(t, fleet), cursor)
	if expected := released.String() + ":released," + released.String() + ":handled"; cursor.String() != expected {
		t.Errorf("cursor = %s, expected %s", cursor, expected)
	}
}

func TestReleaseAfterTheLastStoredCursorOutlastsAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, node := fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), released).ID)
	storedText := cursor.String()
	fleettest.RequireSuccess(t, node.Release(cursor))
	closeAndWipe(t, fleet, node)
	node, later := openNode(t, fleet), fleet.Publish(ledger.Publish{}, nil)
	cursor = parseCursor(t, storedText)
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), later).ID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
	var symptom error
	if fleet.GetPeer(released).Applied {
		symptom = errors.New("a released message is applied")
	}
	knownbug.ExpectFailure(t, "connectors2-4", symptom)
}

// The wiped node and the ledger have the same input as in TestReleaseAfterTheLastStoredCursorOutlastsAWipe.
func TestHandledMessageIsAppliedAfterAWipeBeforeItsCommit(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	handled, node := fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), handled).ID)
	closeAndWipe(t, fleet, node)
	node, later := openNode(t, fleet), fleet.Publish(ledger.Publish{}, nil)
	cursor = parseCursor(t, cursor.String())
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), later).ID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
	fleet.WaitUntilApplied(handled)
}

func TestCursorKeepsTheEndsOfItsLatestEpochs(t *testing.T) {
	var cursor kernwick.Cursor
	var expected []string
	for epoch := uint64(1); epoch <= 12; epoch++ {
		end := kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: 2 * epoch}
		cursor.Advance(kernwick.ID{Sender: "s/a", Epoch: epoch, Sequence: end.Sequence - 1})
		cursor.Advance(end)
		expected = append(expected, end.String()+":handled")
	}
	expected = expected[3:]
	text := strings.Join(expected, ",")
	slices.Reverse(expected)
	if parsed := parseCursor(t, strings.Join(expected, ",")); cursor.String() != text || parsed.String() != text {
		t.Errorf("cursor = %s and parsed = %s, expected %s", cursor, parsed, text)
	}
}

func TestPositionDoesNotApplyAnEarlierEpochAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	handled, bypassed := fleet.Publish(ledger.Publish{}, nil), fleet.Publish(ledger.Publish{}, nil)
	lost := bypassed
	lost.Serial.Epoch++
	cursor := parseCursor(t, handled.String()+":handled,"+lost.String()+":handled")
	fleettest.RequireSuccess(t, openNode(t, fleet, kernwick.WithCursor(cursor)).Commit(cursor))
	fleet.WaitUntilApplied(handled)
	if peer := fleet.GetPeer(bypassed); peer.State != ledger.PeerPending {
		t.Errorf("the bypassed message is %s, expected pending", peer.State)
	}
}

func TestOlderCursorKeepsItsReleaseAfterALaterOne(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	first, second, node := fleet.Publish(ledger.Publish{}, nil), fleet.Publish(ledger.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	subscription := subscribe(t, node, cursor)
	cursor.Advance(readEntry(t, fleet, subscription, first).ID)
	copied, parsed := cursor.Clone(), parseCursor(t, cursor.String())
	fleettest.RequireSuccess(t, node.Release(cursor))
	expected := copied.String()
	cursor.Advance(readEntry(t, fleet, subscription, second).ID)
	fleettest.RequireSuccess(t, node.Release(cursor))
	subscribe(t, node, parsed)
	if copied.String() != expected || parsed.String() != expected {
		t.Errorf("copied = %s and parsed = %s, expected %s", copied, parsed, expected)
	}
}
