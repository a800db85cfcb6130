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
	node, later := openNode(t, fleet), fleet.Publish(ledger.Publish{}, nil)
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), later).ID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
	var symptom error
	if fleet.GetPeer(released).Applied {
		symptom = errors.New("a released message is applied")
	}
	knownbug.ExpectFailure(t, "connectors2-4", symptom)
}
