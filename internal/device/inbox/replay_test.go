package inbox

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestManyRunsOfOneSenderAreSentInBoundedParts(t *testing.T) {
	const messageCount, maxClaimCount = 5000, 2000
	f := openInbox(t, store.NewMemFS())
	for sequence := uint64(1); sequence < 2*messageCount; sequence += 2 {
		f.sendOffers(newOffer(closures, sequence-1, sequence, 1))
		f.sendGap(newGap(sequence, sequence+1, sequence+1))
	}
	expectEachClaim := func(outcomes ...receipt.Outcome) {
		t.Helper()
		backlogBytes := 1 << 20
		f.inbox.SetBacklogCounter(func() int { return backlogBytes })
		f.RunFor(time.Minute)
		if len(f.claims) > maxClaimCount {
			t.Fatalf("%d claims were sent to a stalled link, expected at most %d", len(f.claims), maxClaimCount)
		}
		backlogBytes = 0
		f.RunFor(10 * time.Minute)
		counts := map[receipt.Outcome]int{}
		for _, claim := range f.claims {
			counts[claim.Outcome]++
		}
		for _, outcome := range outcomes {
			if counts[outcome] != messageCount {
				t.Fatalf("claims by outcome = %v, expected %d of outcome %d", counts, messageCount, outcome)
			}
		}
	}
	f.claims = nil
	f.commitThrough(2 * messageCount)
	expectEachClaim(receipt.Applied)
	f = openInbox(t, f.fs.Crash(nil))
	expectEachClaim(receipt.Delivered, receipt.Applied, receipt.Skipped)
}

func TestFirstReceiptHasTheLastRunOfEachRecentEpoch(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	previous := newSerial(2)
	for sequence := uint64(3); sequence < 4*runsPerTurn; sequence += 2 {
		offer, gap := newOffer(closures, 0, sequence, 1), newGap(0, sequence+1, sequence+1)
		offer.Previous, offer.Header.ID.Serial.Epoch = previous, 2
		gap.Previous, gap.Epoch = offer.Header.ID.Serial, 2
		previous = getGapEnd(gap)
		f.sendOffers(offer)
		f.sendGap(gap)
	}
	expected := receipt.Claim{Sender: closures, Epoch: 1, First: 1, Last: 2}
	if index := slices.Index(openInbox(t, f.fs.Crash(nil)).claims, expected); index < 0 || index >= maxClaimsPerReceipt {
		t.Errorf("the claim of epoch 1 has index %d, expected it in the first receipt", index)
	}
}
