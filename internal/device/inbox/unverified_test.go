package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// openWithoutSubscriber opens and attaches an inbox whose application has not started.
func openWithoutSubscriber(t *testing.T, fs *store.MemFS) *fixture {
	t.Helper()
	f := openInbox(t, fs.Crash(nil))
	var err error
	config := f.inbox.config
	config.FS, f.fs = fs, fs
	f.inbox, err = Open(f.Now, config)
	storetest.Require(t, err)
	f.Advance, f.claims = f.inbox.Advance, nil
	f.inbox.Attach(f.Now, f.receiveMessage)
	return f
}

func (f *fixture) commitBareID(sequence uint64) {
	f.inbox.NoteUnverified(Cursor{closures: newSerial(sequence)})
	f.commitThrough(sequence)
	f.RunFor(commitDelay + appliedDelay)
}

func TestBareCursorAheadOfTheDiskConfirmsNothingThatItCovers(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.NoteUnverified(Cursor{closures: newSerial(2)})
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectClaims("skipped 1-2, delivered 3-3")
	openInbox(t, f.fs.Crash(nil)).expectClaims("skipped 1-2, delivered 3-3")
}

func TestGapAheadOfTheDiskIsRefusedAfterARestartWithoutACommit(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.NoteGap(GapNotice{Sender: closures, Epoch: 1, First: 2, Last: 2})
	f.sendOffers(newChain(closures, 1, 3)...)
	openInbox(t, f.fs.Crash(nil)).expectClaims(claimsAroundGap)
}

func TestLateBareCursorWithdrawsUnreadMessagesAlsoAfterARestart(t *testing.T) {
	f, offers := openWithoutSubscriber(t, store.NewMemFS()), newChain(closures, 1, 2)
	offers[1].Header.Priority = message.Safety
	f.sendOffers(offers...)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.expectClaims("delivered 1-2")
	f.commitBareID(2)
	f.expectClaims("refused 2-2 " + unreadDetail)
	openInbox(t, f.fs.Crash(nil)).expectClaims("delivered 1-1, refused 2-2 " + unreadDetail)
}

func TestBareCursorAppliesWhatAnEarlierStartHandedOver(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	f.inbox.Subscribe(nil)
	f.RunFor(0)
	f.expectEntries("1 2")
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.sendOffers(newChain(closures, 3, 3)...)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.claims = nil
	f.commitBareID(2)
	f.expectClaims("applied 1-2")
}

func TestAdoptedInboxClaimsOnlyTheMessagesThatItHolds(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 4, 1), newOffer(closures, 4, 6, 1))
	f.commitThrough(2)
	f = openInbox(t, f.fs.Crash(nil))
	f.inbox.BeginAdoption(f.Now)
	f.RunFor(commitDelay)
	if !f.inbox.IsAdoptionDurable() {
		t.Fatal("the adoption is not durable after commitDelay")
	}
	f.sendOffers(newOffer(closures, 6, 8, 1))
	openInbox(t, f.fs.Crash(nil)).expectClaims("skipped 1-2, delivered 4-4, delivered 6-8")
}
