package inbox

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// lostPosition is sequence 2 of epoch 2. The ledger lost that epoch, and resumed with another sequence 2 in epoch 1.
var lostPosition = message.Serial{Epoch: 2, Sequence: 2}

// presentLostCursor presents the cursor of an application that has handled sequence 1 of epoch 1, and then lostPosition.
func (f *fixture) presentLostCursor() {
	f.inbox.NoteEpochEnds([]message.ID{{Sender: closures, Serial: newSerial(1)}, {Sender: closures, Serial: lostPosition}})
}

func (f *fixture) commitLostCursor() {
	f.presentLostCursor()
	f.inbox.Commit(f.Now, Cursor{closures: lostPosition}, nil, nil)
	f.RunFor(2*commitDelay + appliedDelay)
}

func TestCursorOfALostHistoryDoesNotApplyTheRecoveredTail(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.commitLostCursor()
	f = openInbox(t, f.fs.Crash(nil))
	f.sendOffers(newChain(closures, 1, 3)...)
	f.RunFor(2*commitDelay + appliedDelay)
	f.expectClaims("delivered 1-1, skipped 2-3, applied 1-1")
}

func TestCursorWithOneEpochConfirmsNoEarlierEpoch(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.NoteEpochEnds([]message.ID{{Sender: closures, Serial: lostPosition}})
	f.sendOffers(newChain(closures, 1, 1)...)
	openInbox(t, f.fs.Crash(nil)).expectClaims("skipped 1-1")
}

func TestRefetchDoesNotConfirmTheRecoveredTail(t *testing.T) {
	f, offers := openInbox(t, store.NewMemFS()), newFetchedChain(2)
	f.commitLostCursor()
	f.sendOffers(offers...)
	f.RunFor(2 * commitDelay)
	f = openInbox(t, f.fs.Crash(nil))
	f.RunFor(minRefetchRetryDelay)
	f.serveOffer(offers[0])
	f.serveOffer(offers[1])
	f.RunFor(2*commitDelay + appliedDelay)
	claims := slices.DeleteFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Skipped })
	if len(claims) == 0 || slices.ContainsFunc(claims, func(claim receipt.Claim) bool { return claim.Last > 1 }) {
		t.Errorf("claims = %v, expected only confirmations of sequence 1", claims)
	}
}

func TestLateCursorOfALostHistoryWithdrawsTheRecoveredTail(t *testing.T) {
	f, offers := openWithoutSubscriber(t, store.NewMemFS()), newChain(closures, 1, 2)
	offers[0].Header.Priority, offers[1].Header.Priority = message.Safety, message.Safety
	f.sendOffers(offers...)
	f.expectClaims("delivered 1-2")
	f.commitLostCursor()
	f.expectClaims("refused 2-2 " + unreadDetail)
}

func TestBypassedRangesEndWithACommitBeyondThem(t *testing.T) {
	f, offer := openInbox(t, store.NewMemFS()), newOffer(closures, 0, 3, 1)
	f.presentLostCursor()
	offer.Header.ID.Serial.Epoch = 3
	f.sendOffers(offer)
	for range 2 {
		f.inbox.Commit(f.Now, Cursor{closures: offer.Header.ID.Serial}, nil, nil)
		f.RunFor(2 * commitDelay)
	}
	if records := f.inbox.bypassed.records; len(records) > 0 {
		t.Errorf("%d records of bypassed ranges remain, expected none", len(records))
	}
}

func TestRecoveredTailIsAGapOnlyIfTheCursorShowsThatItIsUnread(t *testing.T) {
	for name, isBareID := range map[string]bool{"handled": false, "bare": true} {
		t.Run(name, func(t *testing.T) {
			f, next := openInbox(t, store.NewMemFS()), newOffer(closures, 3, 4, 1)
			next.Header.ID.Serial.Epoch = 1 << 20
			if isBareID {
				f.inbox.NoteUnverified(Cursor{closures: lostPosition})
				f.inbox.NoteEpochEnds([]message.ID{{Sender: closures, Serial: lostPosition}})
			} else {
				f.presentLostCursor()
			}
			f.sendOffers(append(newChain(closures, 1, 3), next)...)
			f = openInbox(t, f.fs.Crash(nil))
			f.inbox.Subscribe(Cursor{closures: lostPosition})
			if !isBareID {
				expected := GapNotice{Sender: closures, Epoch: 1 << 20, First: 2, Last: 3, Reason: GapExpired}
				if entry, _ := f.inbox.Next(); entry.Gap == nil || *entry.Gap != expected {
					t.Fatalf("entry = %+v, expected the gap %+v", entry, expected)
				}
			}
			if entry, _ := f.inbox.Next(); entry.Header == nil || entry.ID() != next.Header.ID {
				t.Errorf("entry = %+v, expected the message %s", entry, next.Header.ID)
			}
		})
	}
}

func TestRecoveredTailGetsAGapNoticeBeforeTheNextEntry(t *testing.T) {
	const recoveredEpoch = 1 << 20
	for name, test := range map[string]struct{ isCursorLate, isNextAGap bool }{
		"committed tail": {}, "cursor after the tail": {isCursorLate: true}, "gap after the tail": {isNextAGap: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, offer, gap := openWithoutSubscriber(t, store.NewMemFS()), newOffer(closures, 3, 4, 1), newGap(3, 4, 4)
			offer.Header.ID.Serial.Epoch, gap.Epoch = recoveredEpoch, recoveredEpoch
			if !test.isCursorLate {
				f.commitLostCursor()
			}
			f.sendOffers(newChain(closures, 1, 3)...)
			f.RunFor(4 * commitDelay)
			if test.isNextAGap {
				f.sendGap(gap)
			} else {
				f.sendOffers(offer)
			}
			f.commitLostCursor()
			f.inbox.Subscribe(Cursor{closures: lostPosition})
			if entries := f.readEntries(); len(entries) != 2 || entries[0] != "expired:2-3" {
				t.Errorf("entries = %q, expected the gap 2-3 and sequence 4", entries)
			}
		})
	}
}
