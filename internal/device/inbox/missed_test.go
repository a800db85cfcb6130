package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// presentGap commits a cursor through last, whose application got message 2 as a gap notice.
func (f *fixture) presentGap(last uint64) {
	f.inbox.NoteGap(GapNotice{Sender: closures, Epoch: 1, First: 2, Last: 2})
	f.commitThrough(last)
}

const claimsAroundGap = "delivered 1-1, refused 2-2 " + missedDetail + ", delivered 3-3"

func TestMessageInAGapOfTheCursorIsRefusedAlsoAfterRestarts(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.presentGap(3)
	for range 2 {
		f = openInbox(t, f.fs.Crash(nil))
		f.commitThrough(3)
	}
	f.sendOffers(newChain(closures, 1, 3)...)
	f.RunFor(commitDelay + appliedDelay)
	f.expectClaims(claimsAroundGap + ", applied 1-1, applied 3-3")
	f.presentGap(3)
	if len(f.inbox.missed.streams) > 0 || f.inbox.missed.record != nil {
		t.Errorf("the settled ranges %v are still stored", f.inbox.streams.list[0].missed)
	}
}

func TestRefetchRefusesAMessageInAGapOfTheCursor(t *testing.T) {
	f, offers := openInbox(t, store.NewMemFS()), newFetchedChain(3)
	f.presentGap(3)
	f.sendOffers(offers...)
	f.commitThrough(3)
	f.RunFor(appliedDelay)
	f.commitThrough(3)
	f.expectClaims("skipped 1-3")
	for _, offer := range offers {
		f.serveOffer(offer)
	}
	f.expectClaims(claimsAroundGap + ", applied 1-1, applied 3-3")
}

func TestLateCursorWithdrawsTheConfirmationOfItsGap(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectClaims("delivered 1-3")
	f.presentGap(3)
	f.RunFor(appliedDelay)
	f.expectClaims("refused 2-2 " + missedDetail + ", applied 1-1, applied 3-3")
	openInbox(t, f.fs.Crash(nil)).expectClaims(claimsAroundGap + ", applied 1-1, applied 3-3")
}

func TestMergedGapDoesNotWithdrawAMessageThatThisDiskHandedOver(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := openInbox(t, store.NewMemFS())
		f.sendGap(newGap(0, 1, 1))
		f.sendOffers(newOffer(closures, 1, 2, 1))
		f.sendGap(newGap(2, 3, 3))
		f.expectEntries("expired:1-1 2 expired:3-3")
		if restarts {
			f = openInbox(t, f.fs.Crash(nil))
		}
		f.claims = nil
		f.inbox.NoteGap(GapNotice{Sender: closures, Epoch: 1, First: 1, Last: 3})
		f.commitThrough(3)
		f.RunFor(appliedDelay)
		f.expectClaims("applied 2-2")
	}
}
