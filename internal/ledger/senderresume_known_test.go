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
