package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestSenderWatchWithoutAMarkReportsSequencesOfAnUndetectedLoss(t *testing.T) {
	c := newTestCluster(t, Limits{})
	lost := c.restartFromDisks(createEmptyDisk)
	reused := c.mustCall(&Request{Operation: newPublish("class=robot")}).Status.ID
	var symptom error
	if page := c.mustCall(newSenderWatch(lost.lastID.Serial.Sequence+1, HistoryMark{})).Sender; !slices.Contains(listSequences(page), reused.Serial.Sequence) {
		symptom = fmt.Errorf("the watch omits message %s", reused)
	}
	knownbug.ExpectFailure(t, "REVIEW-5", symptom)
}

func TestCopyOfAFirstPublishIsNoReplay(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(newChainedRequest(1, "key", ""))
	var symptom error
	if status := c.mustCall(newChainedRequest(1, "key", "")).Status; status.Replayed {
		symptom = fmt.Errorf("the second copy of the call that published %s reports a replay", status.ID)
	}
	knownbug.ExpectFailure(t, "CLIENTS-REPLAYED", symptom)
}
