package inbox

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func skipOnly(sequence uint64) Ranges {
	return Ranges{{Epoch: 1, First: sequence, Last: sequence, Disposition: Skipped}}
}

// openWithReadMessages returns an inbox whose subscriber has got the messages from 1 to count.
func openWithReadMessages(t *testing.T, count uint64) *fixture {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, count)...)
	f.readEntries()
	f.claims = nil
	return f
}

func (f *fixture) expectCommitted(sequence uint64) {
	f.t.Helper()
	if cursor, _ := f.inbox.GetCommitted(); cursor[closures].GetPosition() != newSerial(sequence) {
		f.t.Fatalf("committed = %v, expected the sequence %d", cursor[closures], sequence)
	}
}

func TestSkipTakesEffectOnceTheEarlierEntriesAreCommitted(t *testing.T) {
	f := openWithReadMessages(t, 4)
	f.commitRanges(skipOnly(2))
	f.commitRanges(skipOnly(4))
	f.expectCommitted(0)
	f.commitRanges(stateOnly(1))
	f.expectCommitted(2)
	f.commitRanges(handleThrough(3))
	f.expectCommitted(4)
	f.expectClaims("applied 1-1, applied 3-3")
}

func TestSkipDeletesNoEarlierEntry(t *testing.T) {
	for name, isRestartedFirst := range map[string]bool{"before a crash": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			f := openWithReadMessages(t, 2)
			if isRestartedFirst {
				f = openWithoutSubscriber(t, f.fs.Crash(nil))
			}
			f.commitRanges(skipOnly(2))
			openInbox(t, f.fs.Crash(nil)).expectEntries("1 2")
		})
	}
}

func TestSkipOnAReplacedDiskPassesNoEntryThatIsStillToArrive(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.commitRanges(skipOnly(2))
	f = openInbox(t, f.fs.Crash(nil))
	f.sendOffers(newChain(closures, 1, 2)...)
	f.expectEntries("1 2")
}

func TestSkippedGapNoticeDeletesNoEarlierEntry(t *testing.T) {
	f := openWithReadMessages(t, 1)
	f.sendGap(newGap(1, 2, 3))
	f.expectEntries("expired:2-3")
	f.commitRanges(Ranges{{Epoch: 1, First: 2, Last: 3, Disposition: Missed, IsSkippedGap: true}})
	f.expectCommitted(0)
	f.commitRanges(stateOnly(1))
	f.expectCommitted(3)
}

func TestSkipPassesTheEntriesBeforeTheCursorOfTheSubscription(t *testing.T) {
	f := openWithReadMessages(t, 3)
	f.commitRanges(skipOnly(2))
	f.inbox.Subscribe(Cursor{closures: skipOnly(2)})
	f.expectCommitted(2)
	f.expectEntries("3")
}

func TestReleasePassesTheEntriesThatItOmits(t *testing.T) {
	f, cursor := openWithReadMessages(t, 3), Cursor{closures: stateOnly(2)}
	f.inbox.ReleaseCursor(cursor)
	f.commitRanges(cursor[closures])
	f.expectCommitted(2)
	f.expectClaims("")
}

func TestOnlyACommitWithAStateAndAHandledEntryLowersThePosition(t *testing.T) {
	f := openWithReadMessages(t, 3)
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(3)}, []byte("3"), nil)
	f.inbox.Commit(f.Now, Cursor{closures: stateOnly(1)}, nil, nil)
	f.inbox.Commit(f.Now, Cursor{closures: skipOnly(2)}, []byte("3"), nil)
	f.commitRanges(skipOnly(1))
	f.expectCommitted(3)
	f.expectClaims("applied 1-3")
	f.inbox.Commit(f.Now, Cursor{closures: stateOnly(1)}, []byte("1"), nil)
	f.expectCommitted(1)
}

func TestMessageThatIsStatedBothWaysIsNotApplied(t *testing.T) {
	for name, isWiped := range map[string]bool{"after a crash": false, "after a wipe": true} {
		t.Run(name, func(t *testing.T) {
			files := openWithReadMessages(t, 2).fs.Crash(nil)
			if isWiped {
				files = store.NewMemFS()
			}
			f := openWithoutSubscriber(t, files)
			f.commitRanges(append(skipOnly(1), handleThrough(2)...))
			f.sendOffers(newChain(closures, 1, 2)...)
			f.RunFor(2*commitDelay + appliedDelay)
			openInbox(t, f.fs.Crash(nil)).expectClaims("delivered 1-2, applied 2-2")
		})
	}
}

func TestResultNeedsADeliveredMessage(t *testing.T) {
	f := openWithReadMessages(t, 1)
	f.sendGap(newGap(1, 2, 2))
	f.sendOffers(newChain(closures, 3, 3)...)
	for range 2 {
		for index, isDelivered := range []bool{true, false, true, false} {
			if err := f.reportFailure(closures, uint64(index+1)); errors.Is(err, ErrNotStored) == isDelivered {
				t.Errorf("the result of sequence %d has the error %v", index+1, err)
			}
		}
		f.commitRanges(stateOnly(3))
	}
}

func TestResultsOfABlockedSenderLeaveRoomForOtherSenders(t *testing.T) {
	const otherSender message.Sender = "s0/maps"
	f := openWithReadMessages(t, sharedResultCount+1)
	f.sendOffers(newChain(otherSender, 1, 1)...)
	f.inbox.SetResultReports(true)
	for sequence := uint64(1); sequence <= sharedResultCount+1; sequence++ {
		if err := f.reportFailure(closures, sequence); errors.Is(err, ErrTooManyResults) != (sequence > sharedResultCount) {
			t.Fatalf("result %d has the error %v", sequence, err)
		}
	}
	if err := f.reportFailure(otherSender, 1); err != nil {
		t.Fatal(err)
	}
	if count := len(f.results); count != senderResultCount+1 || f.results[count-1].Sender != otherSender {
		t.Errorf("the relay has the results of %v, expected %d of %s and one of %s", f.results, senderResultCount, closures, otherSender)
	}
}

func TestAcknowledgedResultIsRepeatedOnceItsSiteHasANewHistory(t *testing.T) {
	f := openWithReadMessages(t, 1)
	f.inbox.SetResultReports(true)
	storetest.Require(t, f.reportFailure(closures, 1))
	f.sendMessage(wire.AppendResultAck(nil, f.results[0]))
	f.sendOffers(newOffer(closures, 1, 2, 1))
	if len(f.results) != 1 {
		t.Fatalf("the relay has %d results without a new history, expected 1", len(f.results))
	}
	if f.sendOffers(newOfferInEpoch(1<<20, 2, 3)); len(f.results) != 2 {
		t.Errorf("the relay has %d results, expected the repetition", len(f.results))
	}
}

func TestNewRelayLearnsOfALostSafetyMessageFromASecondAttach(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendSafetyOffer(1)
	f.inbox.Detach()
	f.inbox.resolver.rewindStream(f.inbox.streams.bySender[closures], 0)
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.RunFor(time.Second)
	if len(f.attaches) != 3 {
		t.Errorf("the new relay has %d attaches, expected 2", len(f.attaches)-1)
	}
}

func TestCommitWithAStateUndoesNoSkip(t *testing.T) {
	f := openWithReadMessages(t, 2)
	f.commitRanges(stateOnly(1))
	f.commitRanges(skipOnly(2))
	for range 2 {
		f.inbox.Commit(f.Now, Cursor{closures: stateOnly(1)}, []byte("1"), nil)
		f.expectCommitted(2)
		f.RunFor(commitDelay)
		f = openWithoutSubscriber(t, f.fs.Crash(nil))
	}
}

func TestCommitWithAStateLowersThePositionPastAHandledEntryBeforeASkip(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in one start": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			f := openWithReadMessages(t, 3)
			f.commitRanges(stateOnly(1))
			f.inbox.Subscribe(Cursor{closures: handleThrough(2)})
			f.commitRanges(skipOnly(3))
			if isRestarted {
				f = openWithoutSubscriber(t, f.fs.Crash(nil))
			}
			f.inbox.Commit(f.Now, Cursor{closures: stateOnly(1)}, []byte("1"), nil)
			f.expectCommitted(1)
		})
	}
}
