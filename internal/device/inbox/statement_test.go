package inbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// rangesAroundGap is the cursor of an application that got message 2 of 3 as a gap notice.
var rangesAroundGap = Ranges{{Epoch: 1, First: 1, Last: 1}, {Epoch: 1, First: 2, Last: 2, Disposition: Missed}, {Epoch: 1, First: 3, Last: 3}}

const claimsAroundGap = "delivered 1-1, refused 2-2 " + missedDetail + ", delivered 3-3"

// lostRanges has sequence 1 of epoch 1, and sequence 2 of epoch 2. The ledger lost that epoch, and resumed with another sequence 2 in epoch 1.
var lostRanges = Ranges{{Epoch: 1, First: 1, Last: 1}, {Epoch: 2, First: 2, Last: 2}}

func stateOnly(sequence uint64) Ranges { return Ranges{{Epoch: 1, First: sequence, Last: sequence}} }

func (f *fixture) commitRanges(ranges Ranges) {
	f.inbox.Commit(f.Now, Cursor{closures: ranges}, nil, nil)
	f.RunFor(2*commitDelay + appliedDelay)
}

func TestMessageInAGapOfTheCursorIsRefusedAlsoAfterRestarts(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.commitRanges(rangesAroundGap)
	for range 2 {
		f = openInbox(t, f.fs.Crash(nil))
		f.commitRanges(stateOnly(3))
	}
	f.sendOffers(newChain(closures, 1, 3)...)
	f.RunFor(commitDelay + appliedDelay)
	f.expectClaims(claimsAroundGap + ", applied 1-1, applied 3-3")
	f.commitRanges(rangesAroundGap)
	if stated := f.inbox.streams.list[0].stated; !stated.isEmpty() {
		t.Errorf("the settled ranges %v are still stored", stated)
	}
}

func TestRefetchRefusesAMessageInAGapOfTheCursor(t *testing.T) {
	f, offers := openInbox(t, store.NewMemFS()), newFetchedChain(3)
	f.commitRanges(rangesAroundGap)
	f.sendOffers(offers...)
	f.commitRanges(stateOnly(3))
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
	f.commitRanges(rangesAroundGap)
	f.expectClaims("refused 2-2 " + missedDetail + ", applied 1-1, applied 3-3")
	openInbox(t, f.fs.Crash(nil)).expectClaims(claimsAroundGap + ", applied 1-1, applied 3-3")
}

func TestWideGapDoesNotWithdrawAHandledMessage(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 1)...)
	f.claims = nil
	f.commitRanges(stateOnly(1).Add(Range{Epoch: 1, First: 1, Last: 3, Disposition: Missed}))
	f.expectClaims("applied 1-1")
}

func TestGapOfTheCursorCoversItsSequencesInEarlierEpochs(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: stateOnly(1).Add(Range{Epoch: 2, First: 2, Last: 2, Disposition: Missed})})
	f.sendOffers(newChain(closures, 1, 2)...)
	f.expectClaims("delivered 1-1, refused 2-2 " + missedDetail)
	f.expectEntries("")
}

func TestCursorAheadOfTheDiskConfirmsOnlyWhatItStates(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.commitRanges(Ranges{{Epoch: 1, First: 3, Last: 3, Disposition: Skipped}, {Epoch: 1, First: 4, Last: 4}})
	f = openInbox(t, f.fs.Crash(nil))
	f.sendOffers(newChain(closures, 1, 5)...)
	f.RunFor(commitDelay + appliedDelay)
	f.expectClaims("skipped 1-2, delivered 3-5, applied 4-4")
	openInbox(t, f.fs.Crash(nil)).expectClaims("skipped 1-2, delivered 3-5, applied 4-4")
}

func TestLateCursorWithdrawsTheSafetyMessagesThatItPassesUnstated(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 1)...)
	f.sendSafetyOffer(2)
	f.sendSafetyOffer(3)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.expectClaims("delivered 1-3")
	f.commitRanges(stateOnly(3))
	f.expectClaims("refused 2-2 " + unstatedDetail + ", applied 3-3")
	openInbox(t, f.fs.Crash(nil)).expectClaims("delivered 1-1, refused 2-2 " + unstatedDetail + ", delivered 3-3, applied 3-3")
}

func TestIDsThatAreCommittedOneByOneMakeOneClaimAcrossOtherNodesSequences(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 5, 1), newOffer(closures, 5, 9, 1))
	f.inbox.Commit(f.Now, Cursor{closures: stateOnly(2)}, nil, nil)
	f.inbox.Commit(f.Now, Cursor{closures: stateOnly(5)}, nil, nil)
	f.commitRanges(stateOnly(9))
	f.expectClaims("delivered 1-9, applied 1-9")
}

func TestClosureThatWasHandledOnAReadOnlyDiskIsAppliedAfterARestart(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendSafetyOffer(1)
	storetest.Require(t, f.inbox.Close())
	f.fs.SetReadOnly(true)
	f = openInbox(t, f.fs)
	f.expectEntries("1")
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.commitRanges(stateOnly(1))
	f.expectClaims("delivered 1-1, applied 1-1")
}

func TestRecoveredTailIsRefusedAndNoticedUntilTheCursorStatesIt(t *testing.T) {
	for name, isCursorLate := range map[string]bool{"cursor before the tail": false, "cursor after the tail": true} {
		t.Run(name, func(t *testing.T) {
			f := openWithoutSubscriber(t, store.NewMemFS())
			if !isCursorLate {
				f.commitRanges(lostRanges)
			}
			f.sendOffers(newChain(closures, 1, 3)...)
			f.commitRanges(lostRanges)
			f = openWithoutSubscriber(t, f.fs.Crash(nil))
			f.expectClaims("delivered 1-1, refused 2-3 " + bypassedDetail + ", applied 1-1")
			f.inbox.Subscribe(Cursor{closures: lostRanges})
			f.expectEntries("passed:2-3")
			f.inbox.Subscribe(Cursor{closures: lostRanges.Add(Range{Epoch: 1, First: 2, Last: 3, Disposition: Missed})})
			f.expectEntries("")
		})
	}
}

func TestNoticeOfARecoveredTailPrecedesTheNextMessage(t *testing.T) {
	f, next := openInbox(t, store.NewMemFS()), newOffer(closures, 3, 4, 1)
	next.Header.ID.Serial.Epoch = 1 << 20
	f.inbox.Subscribe(Cursor{closures: lostRanges})
	f.sendOffers(append(newChain(closures, 1, 3), next)...)
	f.expectEntries("passed:2-3 4")
}

func TestRefetchDoesNotConfirmTheRecoveredTail(t *testing.T) {
	f, offers := openInbox(t, store.NewMemFS()), newFetchedChain(2)
	f.commitRanges(lostRanges)
	f.sendOffers(offers...)
	f.RunFor(2 * commitDelay)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.inbox.Subscribe(Cursor{closures: lostRanges})
	f.RunFor(minRefetchRetryDelay)
	f.claims = nil
	f.serveOffer(offers[0])
	f.serveOffer(offers[1])
	f.expectClaims("delivered 1-1, refused 2-2 " + bypassedDetail + ", applied 1-1")
	f.expectEntries("passed:2-2")
}

func TestCursorWithOneEpochConfirmsNoEarlierEpoch(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: lostRanges[1:]})
	f.sendOffers(newChain(closures, 1, 1)...)
	f.expectClaims("skipped 1-1")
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

func TestObsoleteRecordsAreIgnored(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	for _, kind := range []byte{kindSubscription, kindBypassed, kindClosedZones, kindStart} {
		f.inbox.log.Append(kind, []byte{1})
	}
	f.sendOffers(newChain(closures, 1, 1)...)
	f = openInbox(t, f.fs.Crash(nil))
	f.expectEntries("1")
	f.expectClaims("delivered 1-1")
}

// A bridge reads a message before it learns the cursor of its consumer.
func TestGapOfTheCursorWithdrawsAMessageThatWasHandedOver(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectEntries("1 2 3")
	f.claims = nil
	f.commitRanges(rangesAroundGap)
	f.expectClaims("refused 2-2 " + missedDetail + ", applied 1-1, applied 3-3")
}

// commitAndSummarize returns the cursor of an application after its commit.
func (f *fixture) commitAndSummarize(ranges Ranges) Ranges {
	f.commitRanges(ranges)
	cursor := Cursor{closures: ranges}
	f.inbox.SummarizeCursor(cursor)
	return cursor[closures]
}

func TestOmittedEntriesAreNeverAppliedAndHandledOnesAlways(t *testing.T) {
	const lastSequence = 4 * maxHandledRangeCount
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, lastSequence)...)
	f.readEntries()
	f.claims = nil
	var ranges Ranges
	var expected []string
	for sequence := uint64(2); sequence <= lastSequence; sequence += 2 {
		ranges, expected = ranges.Add(stateOnly(sequence)[0]), append(expected, fmt.Sprintf("applied %d-%d", sequence, sequence))
	}
	summary := f.commitAndSummarize(ranges)
	f.expectClaims(strings.Join(expected, ", "))
	if !slices.Equal(summary, ranges[len(ranges)-keptRangeCount:]) {
		t.Errorf("summary = %v, expected the last %d ranges unchanged", summary, keptRangeCount)
	}
}

func TestSummaryJoinsOnlyAcrossTheSequencesOfOtherNodes(t *testing.T) {
	for name, isDeleted := range map[string]bool{"before the checkpoint": false, "after the checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS())
			f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 5, 1), newOffer(closures, 5, 7, 1), newOffer(closures, 7, 9, 1))
			f.sendGap(&wire.Gap{Previous: newSerial(9), Sender: closures, Epoch: 1, First: 11, Last: 11})
			f.sendOffers(newOffer(closures, 11, 13, 1))
			f.readEntries()
			cursor := Cursor{closures: slices.Concat(stateOnly(2), stateOnly(5), stateOnly(9), stateOnly(13), stateOnly(20))}
			if f.inbox.Commit(f.Now, cursor, nil, nil); isDeleted {
				f.RunFor(2 * commitDelay)
			}
			f.inbox.SummarizeCursor(cursor)
			if expected := slices.Concat(Ranges{{Epoch: 1, First: 2, Last: 5}}, stateOnly(9), stateOnly(13), stateOnly(20)); !slices.Equal(cursor[closures], expected) {
				t.Errorf("summary = %v, expected %v", cursor[closures], expected)
			}
		})
	}
}

func TestSummaryKeepsTheRangesThatNoDurableCheckpointHas(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 4*keptRangeCount)...)
	cursor := Cursor{}
	for sequence := uint64(2); sequence <= 4*keptRangeCount; sequence += 2 {
		cursor[closures] = cursor[closures].Add(stateOnly(sequence)[0])
	}
	f.inbox.Commit(f.Now, cursor, nil, nil)
	if f.inbox.SummarizeCursor(cursor); len(cursor[closures]) != 2*keptRangeCount {
		t.Errorf("the summary has %d ranges, expected all %d", len(cursor[closures]), 2*keptRangeCount)
	}
}

func TestOmittedLastMessageOfAnEpochIsNeitherRefusedNorNoticed(t *testing.T) {
	for name, next := range map[string]Range{"message": {Epoch: 2, First: 3, Last: 3}, "gap": {Epoch: 2, First: 3, Last: 3, Disposition: Missed}} {
		t.Run(name, func(t *testing.T) {
			f, offer := openInbox(t, store.NewMemFS()), newOffer(closures, 2, 3, 1)
			offer.Header.ID.Serial.Epoch = 2
			if f.sendOffers(newChain(closures, 1, 2)...); next.Disposition == Missed {
				f.sendGap(&wire.Gap{Previous: newSerial(2), Sender: closures, Epoch: 2, First: 3, Last: 3})
			} else {
				f.sendOffers(offer)
			}
			f.readEntries()
			f.claims = nil
			f.commitRanges(stateOnly(1).Add(next))
			f.expectEntries("")
			if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Refused }) {
				t.Errorf("claims = %v, expected no refusal", f.claims)
			}
		})
	}
}

// A bridge reads a recovered message before it learns that its consumer is past it.
func TestCursorOfALostEpochWithdrawsAMessageThatWasHandedOver(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	f.expectEntries("1 2")
	f.claims = nil
	f.commitRanges(lostRanges)
	f.expectClaims("refused 2-2 " + bypassedDetail + ", applied 1-1")
}

func TestLaterCommitDoesNotApplyASkippedEntry(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	f.readEntries()
	f.claims = nil
	f.inbox.Commit(f.Now, Cursor{closures: {{Epoch: 1, First: 1, Last: 1, Disposition: Skipped}}}, nil, nil)
	f.commitRanges(handleThrough(2))
	f.expectClaims("applied 2-2")
}
