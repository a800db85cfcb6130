package inbox

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// fetchOnEmptyDisk returns a node without a subscriber that has fetched three messages, and has then registered.
func fetchOnEmptyDisk(t *testing.T, incarnation receipt.Incarnation) *fixture {
	f := openInbox(t, store.NewMemFS())
	config := f.inbox.config
	f.fs = store.NewMemFS()
	config.FS, config.Site = f.fs, "s00"
	var err error
	f.inbox, err = Open(f.Now, config)
	storetest.Require(t, err)
	f.Advance = f.inbox.Advance
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectClaims("skipped 1-3")
	f.sendMessage(wire.Registered{Accepted: true, Incarnation: incarnation}.Append(nil))
	return f
}

func TestWipedNodeRefusesTheGapOfACursorThatFollowsItsMessages(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.RunFor(4 * time.Second)
	f.expectClaims("skipped 1-3")
	f.inbox.NoteGap(GapNotice{Sender: closures, Epoch: 1, First: 2, Last: 2})
	f.inbox.Subscribe(Cursor{closures: newSerial(2)})
	f.RunFor(0)
	f.expectClaims("refused 2-2 " + missedDetail + ", " + claimsAroundGap)
}

func TestWipedNodeWithoutAnApplicationConfirmsAfterTheTimeout(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.RunFor(5 * time.Second)
	f.expectClaims("skipped 1-3, delivered 1-3")
}

func TestFirstStartDoesNotWaitForACursor(t *testing.T) {
	fetchOnEmptyDisk(t, 1).expectClaims("delivered 1-3")
}

// restartOn starts the node on fs as `kernwick node` does, before a program connects.
func (f *fixture) restartOn(fs *store.MemFS, incarnation receipt.Incarnation) {
	config := f.inbox.config
	config.FS, f.fs = fs, fs
	var err error
	f.inbox, err = Open(f.Now, config)
	storetest.Require(f.t, err)
	f.Advance = f.inbox.Advance
	f.inbox.TrackEntriesAfter(nil)
	f.claims = nil
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.sendMessage(wire.Registered{Accepted: true, Incarnation: incarnation}.Append(nil))
	f.RunFor(0)
}

const (
	claimsOfAWaitingStart    = "delivered 1-3, skipped 4-4"
	claimsOfAConfirmingStart = "delivered 1-4"
)

func TestRestartDoesNotEndTheCursorWait(t *testing.T) {
	for _, isOrderly := range []bool{false, true} {
		f := fetchOnEmptyDisk(t, 2)
		f.RunFor(3 * time.Second)
		if isOrderly {
			storetest.Require(t, f.inbox.Close())
		}
		f.restartOn(f.fs.Crash(nil), 3)
		f.RunFor(3 * time.Second)
		f.restartOn(f.fs.Crash(nil), 4)
		f.expectClaims("skipped 1-3, skipped 1-3") // After the Attach, and after the registration.
		f.RunFor(cursorTimeout)
		f.expectClaims("delivered 1-3")
	}
}

func TestStartWaitsForACursorIfItsDiskMayBeRolledBack(t *testing.T) {
	for name, test := range map[string]struct {
		hasApplication, isOrderly bool
		incarnation               receipt.Incarnation
		expected                  string
	}{
		"orderly restart":              {true, true, 2, claimsOfAConfirmingStart},
		"copy of a stopped node":       {true, true, 3, claimsOfAWaitingStart},
		"copy of a running node":       {true, false, 2, claimsOfAWaitingStart},
		"crash without an application": {false, false, 2, claimsOfAConfirmingStart},
		"copy before the application":  {false, false, 3, claimsOfAWaitingStart},
	} {
		t.Run(name, func(t *testing.T) {
			f := fetchOnEmptyDisk(t, 1)
			if test.hasApplication {
				f.inbox.Subscribe(nil)
			}
			f.RunFor(2 * time.Second)
			if test.isOrderly {
				storetest.Require(t, f.inbox.Close())
			}
			f.restartOn(f.fs.Crash(nil), test.incarnation)
			f.expectClaims("delivered 1-3, delivered 1-3")
			f.sendOffers(newChain(closures, 4, 4)...)
			f.expectClaims(test.expected)
			f.restartOn(f.fs.Crash(nil), test.incarnation+1)
			f.expectClaims(test.expected + ", " + test.expected)
		})
	}
}

func TestBareIDWithinTheCursorWaitConfirmsNoUnreadMessage(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.claims = nil
	f.commitBareID(2)
	f.expectClaims("skipped 1-2, delivered 3-3")
}

func TestBareIDWithinTheCursorWaitOutlastsARestartWithoutACommit(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.inbox.NoteUnverified(Cursor{closures: newSerial(2)})
	f.RunFor(2 * time.Second)
	openInbox(t, f.fs.Crash(nil)).expectClaims("skipped 1-2, delivered 3-3")
}

func TestLostCursorWithinTheCursorWaitDoesNotConfirmTheRecoveredTail(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.claims = nil
	f.commitLostCursor()
	f.expectClaims("delivered 1-1, skipped 2-3, applied 1-1")
}

func TestTrackedEntriesStayUnreadAcrossRestarts(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.restartOn(f.fs.Crash(nil), 3)
	f.RunFor(2 * cursorTimeout)
	f.restartOn(f.fs.Crash(nil), 4)
	f.claims = nil
	f.commitBareID(2)
	f.expectClaims("")
}

// restartReadyAfterCrash returns a ready node whose application has yet to subscribe. Safety message 4 has preceded its readiness.
func restartReadyAfterCrash(t *testing.T) *fixture {
	f := fetchOnEmptyDisk(t, 1)
	f.inbox.Subscribe(nil)
	f.RunFor(2 * time.Second)
	f.restartOn(f.fs.Crash(nil), 2)
	f.claims = nil
	f.sendSafetyOffer(4)
	f.expectClaims(claimsOfAWaitingStart)
	if f.inbox.IsWaitingAfterCrash() {
		f.inbox.NoteReady()
	}
	return f
}

func (f *fixture) sendSafetyOffer(sequence uint64) {
	offer := newOffer(closures, sequence-1, sequence, 100)
	offer.Header.Priority = message.Safety
	f.sendOffers(offer)
}

func TestSafetyMessageAfterReadinessDoesNotWaitForACursor(t *testing.T) {
	f := restartReadyAfterCrash(t)
	f.sendOffers(newChain(closures, 5, 5)...)
	f.expectClaims("delivered 1-3, skipped 4-5")
	f.sendSafetyOffer(6)
	f.expectClaims("delivered 1-3, skipped 4-5, delivered 6-6")
	f.RunFor(cursorTimeout)
	f.expectClaims("delivered 1-6")
	if fetchOnEmptyDisk(t, 2).inbox.IsWaitingAfterCrash() {
		t.Error("a wiped disk counts as that of a crash")
	}
}
