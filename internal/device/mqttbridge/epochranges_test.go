package mqttbridge

import (
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestSkippedGapIsRepeatedAboveTheConsumerPosition(t *testing.T) {
	var history gapHistory
	history.recordEpochChange(kernwick.NewCursor(kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 1}), kernwick.ID{Sender: "s/a", Epoch: 2, Sequence: 2})
	history.recordRecoveredMessage(kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 3, GapStart: 1, GapExpired: true})
	expected := kernwick.ID{Sender: "s/a", Epoch: 9, Sequence: 3, GapStart: 2, GapExpired: true}
	if notice, isDue := history.findRecoveredGap(kernwick.ID{Sender: "s/a", Epoch: 9, Sequence: 4}); !isDue || notice.ID != expected {
		t.Errorf("notice = %#v, expected %#v", notice.ID, expected)
	}
}

func TestForwardedGapBelowTheConsumerPositionIsStoredAsTheRecoveredTail(t *testing.T) {
	f := startRejectingFixture(t, CommitOnAck)
	f.config.HistoryDirectory = t.TempDir()
	handled, gap, later := f.Publish(ledger.Publish{}, nil), f.publishRejected(), f.Publish(ledger.Publish{}, nil)
	f.WaitUntilResolved(later)
	f.stopAndWipeNode()
	// The consumer has passed from the first message to an epoch that the ledger has lost.
	position := kernwick.ID{Sender: string(handled.Sender), Epoch: uint64(handled.Serial.Epoch), Sequence: handled.Serial.Sequence}
	lost, former := kernwick.ID{Sender: position.Sender, Epoch: position.Epoch + 1, Sequence: gap.Serial.Sequence}, &session{config: &f.config}
	former.gaps.recordEpochChange(kernwick.NewCursor(position), lost)
	former.storeHistoryFile(lost.Sender)
	f.startRejectingNode()
	robot := f.connectConsumer("#")
	f.startBridge()
	robot.acknowledgeEntries(handled)
	robot.receiveEntry(gap)

	restarted := &session{config: &f.config}
	restarted.loadHistoryFiles()
	expected := kernwick.ID{Sender: lost.Sender, Epoch: lost.Epoch + 1, Sequence: gap.Serial.Sequence, GapStart: gap.Serial.Sequence, GapExpired: true}
	next := kernwick.ID{Sender: lost.Sender, Epoch: expected.Epoch, Sequence: later.Serial.Sequence}
	if notice, isDue := restarted.gaps.findRecoveredGap(next); !isDue || notice.ID != expected {
		t.Errorf("notice = %#v, expected %#v", notice.ID, expected)
	}
}
