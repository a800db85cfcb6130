package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// commitAlternatingRuns delivers the odd sequences, skips the even ones, and commits all.
func (f *fixture) commitAlternatingRuns(pairCount uint64) {
	for sequence := uint64(1); sequence < 2*pairCount; sequence += 2 {
		f.sendOffers(newOffer(closures, sequence-1, sequence, 1))
		f.sendGap(newGap(sequence, sequence+1, sequence+1))
	}
	f.readEntries()
	f.commitThrough(2 * pairCount)
	f.RunFor(appliedDelay)
}

// countClaimsAfterRestart returns the number of claims with outcome that the next start repeats.
func (f *fixture) countClaimsAfterRestart(outcome receipt.Outcome) (count int) {
	f.inbox.PrepareStorage(f.Now)
	f.RunFor(commitDelay)
	for _, claim := range openInbox(f.t, f.fs.Crash(nil)).claims {
		if claim.Outcome == outcome {
			count++
		}
	}
	return count
}

func TestClaimsAreKeptUntilTheirMessagesArePurged(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.commitAlternatingRuns(100)
	for _, outcome := range []receipt.Outcome{receipt.Delivered, receipt.Applied} {
		if count := f.countClaimsAfterRestart(outcome); count != 100 {
			t.Errorf("%d of 100 claims with outcome %d are repeated", count, outcome)
		}
	}
	notice := newGap(1, 2, 120)
	notice.Detail = "purged"
	f.sendGap(notice)
	if count := f.countClaimsAfterRestart(receipt.Delivered); count != 41 {
		t.Errorf("%d claims are repeated after the purge, expected 41", count)
	}
}
