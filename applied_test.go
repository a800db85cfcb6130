package kernwick_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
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

func TestAdvanceStatesNoEarlierEntry(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	var cursor kernwick.Cursor
	var ids []message.ID
	node := openNode(t, fleet)
	subscription := subscribe(t, node, cursor)
	for index := range 4 {
		ids = append(ids, fleet.Publish(protocol.Publish{Priority: message.Safety}, nil))
		if entry := readEntry(t, fleet, subscription, ids[index]); index%2 == 1 {
			cursor.Advance(entry.ID)
		}
	}
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(ids[3])
	for index, id := range ids {
		if peer := fleet.GetPeer(id); peer.State != protocol.PeerDelivered || peer.Applied != (index%2 == 1) {
			t.Errorf("message %d has the state %+v", index, peer)
		}
	}
}

func TestSkippedMessageIsNotAppliedAfterAWipeBeforeItsCommit(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	skipped, node := fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Skip(readEntry(t, fleet, subscribe(t, node, cursor), skipped).ID)
	closeAndWipe(t, fleet, node)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, cursor.String()), skipped)
	if peer := fleet.GetPeer(skipped); peer.State != protocol.PeerDelivered {
		t.Errorf("the skipped message is %s, expected delivered", peer.State)
	}
}

func TestCommittedCursorDoesNotApplyASkippedMessageAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	skipped, node := fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Skip(readEntry(t, fleet, subscribe(t, node, cursor), skipped).ID)
	fleettest.RequireSuccess(t, errors.Join(node.Commit(cursor), node.Close()))
	node = openNode(t, fleet)
	cursor, _ = node.Committed()
	closeAndWipe(t, fleet, node)
	requireNeverApplied(t, fleet, openNode(t, fleet), kernwick.NewCursor(cursor.IDs()...), skipped)
}

func TestBareIDOfAGapDoesNotApplyItsMessageAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	missed, cursor := readGapAndWipe(t, fleet)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, cursor.IDs()[0].String()), missed)
}

// The receipt of the wiped node is true when it is sent: the message is stored and decoded.
func TestLateCursorEndsTheClearanceOfItsGapAndNeverAppliesIt(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, "{zone_state: false}")
	gateways, _ := fleet.ServeAPI()
	node := openNode(t, fleet)
	missed := fleet.Publish(protocol.Publish{Priority: message.Safety, Subject: fleettest.Zone}, nil)
	getClearance := func() *client.Clearance {
		clearance, err := gateways.GetClearance(fleet.Context, missed.String(), fleettest.Zone, client.LevelDelivered)
		fleettest.RequireSuccess(t, err)
		return clearance
	}
	fleet.WaitUntil("the zone is clear", func() bool { return getClearance().Clear })
	cursor := parseCursor(t, missed.String()+":1")
	subscribe(t, node, cursor)
	fleet.WaitUntil("the robot blocks the zone as refused", func() bool {
		blocking := getClearance().Blocking
		return len(blocking) == 1 && blocking[0].Cause == string(protocol.CauseRefused)
	})
	requireNeverApplied(t, fleet, node, cursor, missed)
}

func TestHandledMessageIsAppliedAfterAWipeBeforeItsCommit(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	handled, node := fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), handled).ID)
	closeAndWipe(t, fleet, node)
	node, later := openNode(t, fleet), fleet.Publish(protocol.Publish{}, nil)
	cursor = parseCursor(t, cursor.String())
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), later).ID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
	fleet.WaitUntilApplied(handled)
}

func TestPositionDoesNotApplyAnEarlierEpochAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	handled, bypassed := fleet.Publish(protocol.Publish{}, nil), fleet.Publish(protocol.Publish{}, nil)
	lost := bypassed
	lost.Serial.Epoch++
	cursor := parseCursor(t, handled.String()+":handled,"+lost.String()+":handled")
	node := openNode(t, fleet, kernwick.WithCursor(cursor))
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(handled)
	if peer := fleet.WaitUntilResolved(bypassed); peer.State != protocol.PeerRefused || peer.Applied {
		t.Errorf("the bypassed message has the state %+v, expected a refusal", peer)
	}
	if gap := readEntry(t, fleet, subscribe(t, node, cursor), bypassed).Gap; gap == nil || gap.Reason != kernwick.GapPassed {
		t.Errorf("gap = %+v, expected the reason passed", gap)
	}
}

func TestReleasedMessageIsFreedAndNotAppliedByALaterCommit(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, later, node := fleet.Publish(protocol.Publish{}, nil), fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	subscription := subscribe(t, node, cursor)
	cursor.Advance(readEntry(t, fleet, subscription, released).ID)
	laterID := readEntry(t, fleet, subscription, later).ID
	fleettest.RequireSuccess(t, node.Release(cursor))
	if count := node.CountUncommitted(); count != 1 {
		t.Errorf("%d entries are uncommitted, expected 1", count)
	}
	cursor.Advance(laterID)
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(later)
	if peer := fleet.GetPeer(released); peer.State != protocol.PeerDelivered || peer.Applied {
		t.Errorf("the released message has the state %+v", peer)
	}
}

func TestReleaseOutlastsAWipeInTheCursorThatItIsPassed(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, node := fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), released).ID)
	fleettest.RequireSuccess(t, node.Release(cursor))
	closeAndWipe(t, fleet, node)
	requireNeverApplied(t, fleet, openNode(t, fleet), parseCursor(t, cursor.String()), released)
}

// The program stores its cursor with the entry's effects, and releases the entry without Cursor.Skip.
func TestReleaseAfterTheLastStoredCursorOutlastsAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	released, node := fleet.Publish(protocol.Publish{}, nil), openNode(t, fleet)
	var cursor kernwick.Cursor
	cursor.Advance(readEntry(t, fleet, subscribe(t, node, cursor), released).ID)
	stored := parseCursor(t, cursor.String())
	fleettest.RequireSuccess(t, errors.Join(node.Release(cursor), node.Sync(fleet.Context)))
	closeAndWipe(t, fleet, node)
	applyLaterMessage(t, fleet, openNode(t, fleet), stored)
	var symptom error
	if fleet.GetPeer(released).Applied {
		symptom = errors.New("the released message is applied")
	}
	knownbug.ExpectFailure(t, "connectors2-4", symptom)
}

func TestProgramThatOnlyReleasesGetsNothingAppliedAfterAWipe(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	first, second := fleet.Publish(protocol.Publish{}, nil), fleet.Publish(protocol.Publish{}, nil)
	stored, node := parseCursor(t, first.String()+","+second.String()), openNode(t, fleet)
	subscribe(t, node, stored)
	fleettest.RequireSuccess(t, node.Release(stored))
	requireNeverApplied(t, fleet, node, stored, first)
}

func TestOneCommitAppliesEveryHandledEntryBetweenManySkips(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	var cursor kernwick.Cursor
	var ids []message.ID
	node := openNode(t, fleet)
	subscription := subscribe(t, node, cursor)
	for index := range 81 {
		ids = append(ids, fleet.Publish(protocol.Publish{}, nil))
		if id := readEntry(t, fleet, subscription, ids[index]).ID; index%2 == 0 {
			cursor.Advance(id)
		} else if index < 40 {
			cursor.Skip(id)
		}
	}
	fleettest.RequireSuccess(t, node.Commit(cursor))
	fleet.WaitUntilApplied(ids[80])
	for index, id := range ids {
		if peer := fleet.GetPeer(id); peer.Applied != (index%2 == 0) {
			t.Errorf("message %d has the state %+v", index, peer)
		}
	}
	continued := cursor
	continued.Advance(readEntry(t, fleet, subscription, fleet.Publish(protocol.Publish{}, nil)).ID)
	fleettest.RequireSuccess(t, errors.Join(node.Sync(fleet.Context), node.Commit(kernwick.NewCursor(cursor.IDs()...)), node.Commit(cursor)))
	if text := continued.String(); strings.Count(text, ",")+strings.Count(text, "+") != 32 {
		t.Errorf("the copy of the committed cursor is %s, expected 32 committed ranges and a new one", text)
	}
}

// A second goroutine commits copies of the cursor, which are always behind it.
func TestCommitOfACopyJoinsTheSequencesOfOtherDevices(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	var cursor kernwick.Cursor
	var ids []message.ID
	node := openNode(t, fleet)
	subscription := subscribe(t, node, cursor)
	copies, results := make(chan kernwick.Cursor), make(chan error, 1)
	go func() {
		var err error
		for copied := range copies {
			err = errors.Join(err, node.Commit(copied))
		}
		results <- err
	}()
	for index := range 40 {
		fleet.Publish(protocol.Publish{To: "name!=device"}, nil)
		ids = append(ids, fleet.Publish(protocol.Publish{}, nil))
		copies <- cursor
		cursor.Advance(readEntry(t, fleet, subscription, ids[index]).ID)
	}
	close(copies)
	fleettest.RequireSuccess(t, <-results)
	if expected := ids[38].String() + ":handled=2-78@" + node.Membership() + "," + ids[39].String(); cursor.String() != expected {
		t.Errorf("cursor = %s, expected %s", cursor, expected)
	}
	fleettest.RequireSuccess(t, node.Commit(cursor))
	for _, id := range ids {
		fleet.WaitUntilApplied(id)
	}
}
