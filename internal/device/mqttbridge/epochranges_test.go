package mqttbridge

import (
	"testing"

	"github.com/kernwick/kernwick"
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
