package inbox

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	damagedPairCount = minBaseRunCount
	laterState       = "state of a later commit"
)

// commitAfterDamagedCheckpoint corrupts a new checkpoint, commits laterState, and returns the restarted inbox.
func (f *fixture) commitAfterDamagedCheckpoint() *fixture {
	damagedState := []byte("state of the damaged checkpoint")
	f.inbox.commits.checkpoints.updateBudget = 0
	f.inbox.Commit(f.Now, nil, damagedState, nil)
	f.RunFor(commitDelay)
	f.sendOffers(newOffer(closures, 2*damagedPairCount, 2*damagedPairCount+1, 1))
	f.inbox.Commit(f.Now, Cursor{closures: newSerial(2*damagedPairCount + 1)}, []byte(laterState), nil)
	f.RunFor(commitDelay)
	fs := f.fs.Crash(nil)
	storetest.FlipBit(f.t, fs, damagedState)
	return openInbox(f.t, fs)
}

func TestCommitSurvivesADamagedEarlierCheckpoint(t *testing.T) {
	f, expected := openInboxWithSenders(t, 3) // These senders stay idle.
	f.commitAlternatingRuns(damagedPairCount)
	// Only the damaged checkpoint has this refusal. Its predecessor has a confirmation, and a released kindRefetch record remains.
	f.inbox.streams.bySender[closures].replaceOutcome(receipt.Claim{Sender: closures, Epoch: 1, First: 1, Last: 1, Outcome: receipt.Refused})
	f.inbox.log.Release(f.inbox.log.Append(kindRefetch, newFetchedChain(1)[0].AppendPrefix(nil)[1:]))
	expected[closures] = newSerial(2*damagedPairCount + 1)
	f = f.commitAfterDamagedCheckpoint()
	for restart := range 2 {
		if cursor, state := f.inbox.GetCommitted(); !maps.Equal(cursor, expected) || string(state) != laterState {
			t.Fatalf("restart %d: cursor %v and state %q, expected %v and %q", restart, cursor, state, expected, laterState)
		}
		f.expectEntries("")
		f.inbox.PrepareStorage(f.Now)
		f.RunFor(time.Minute)
		if len(f.wants) > 0 {
			t.Fatalf("restart %d refetches %s, whose outcome is lost", restart, f.wants[0].ID)
		}
		f.claims = slices.DeleteFunc(f.claims, func(claim receipt.Claim) bool { return claim.Sender != closures })
		f.expectClaims("skipped 256-256, delivered 257-257, applied 257-257")
		f = openInbox(t, f.fs.Crash(nil))
	}
}

func TestCommitOfManySendersSurvivesADamagedEarlierCheckpoint(t *testing.T) {
	f, _ := openInboxWithSenders(t, 1000)
	f.commitAlternatingRuns(damagedPairCount)
	var symptom error
	if _, state := f.commitAfterDamagedCheckpoint().inbox.GetCommitted(); string(state) != laterState {
		symptom = fmt.Errorf("state = %q, expected %q", state, laterState)
	}
	knownbug.ExpectFailure(t, "batch8-3", symptom)
}
