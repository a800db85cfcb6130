package inbox

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const formerMembership, presentMembership Membership = 1, 2

func withMembership(isTransferred bool) func(*Config) {
	return func(config *Config) { config.Membership, config.IsTransferred = presentMembership, isTransferred }
}

func noticeThrough(sequence uint64) Range {
	return Range{Epoch: 1, First: 1, Last: sequence, Disposition: Missed}
}

func TestCursorOfAFormerMembershipConfirmsNothingAndGetsANotice(t *testing.T) {
	for name, membership := range map[string]Membership{"named": formerMembership, "unnamed": 0} {
		t.Run(name, func(t *testing.T) {
			f, former := openWithoutSubscriber(t, store.NewMemFS(), withMembership(membership == 0)), handleThrough(4).nameMembership(membership)
			if summary := f.commitAndSummarize(former); !slices.Equal(summary, former) {
				t.Errorf("summary = %v before the notice, expected %v", summary, former)
			}
			f.inbox.Subscribe(Cursor{closures: former})
			f.expectEntries("passed:1-4")
			f.commitRanges(former)
			f.expectEntries("")
			noticed := former.Add(noticeThrough(4))
			if summary := f.commitAndSummarize(noticed); !slices.Equal(summary, Ranges{noticeThrough(4)}.nameMembership(presentMembership)) {
				t.Errorf("summary = %v, expected only the notice", summary)
			}
			f.inbox.Subscribe(Cursor{closures: noticed})
			f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 7, 1))
			f.expectEntries("expired:5-6 7")
			noticed = noticed.Add(Range{Epoch: 1, First: 5, Last: 6, Disposition: Missed})
			f.commitRanges(noticed)
			f.expectEntries("")
			f.commitRanges(noticed.Add(stateOnly(7)[0]))
			f.expectClaims("refused 2-2 " + missedDetail + ", delivered 3-7, applied 3-7")
		})
	}
}

func TestOneNoticeReachesTheFirstStoredEntryOfThePresentMembership(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(false))
	f.sendOffers(newOffer(closures, 0, 7, 1), newOffer(closures, 7, 10, 1))
	f.inbox.Subscribe(Cursor{closures: handleThrough(4).nameMembership(formerMembership)})
	f.expectEntries("passed:1-6 7 10")
}

func TestTransferredNodeTakesAnUnnamedCursorOfItsOwnEntries(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newOffer(closures, 0, 7, 1), newOffer(closures, 7, 10, 1))
	f.expectEntries("expired:1-6 7 10")
	f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(true))
	cursor := Ranges{noticeThrough(6)}.Add(stateOnly(7)[0])
	f.inbox.Subscribe(Cursor{closures: cursor})
	f.expectEntries("10")
	f.commitRanges(cursor)
	f.expectClaims("delivered 1-10, applied 7-7")
}

func TestWipedNodeTakesTheCursorOfItsOwnMembership(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
	cursor := Ranges{noticeThrough(1)}.nameMembership(presentMembership).Add(Range{Epoch: 1, First: 2, Last: 3})
	f.inbox.Subscribe(Cursor{closures: cursor})
	f.sendOffers(newChain(closures, 1, 4)...)
	f.expectEntries("4")
	f.commitRanges(cursor)
	f.expectClaims("refused 1-1 " + missedDetail + ", delivered 2-4, applied 2-3")
}

func TestCommittedRangesOutlastARestartAndStateNoSkipAsHandled(t *testing.T) {
	f := openWithReadMessages(t, 3)
	f.sendGap(newGap(3, 4, 4))
	f.sendOffers(newChain(closures, 5, 6)...)
	expected := slices.Concat(stateOnly(1), skipOnly(2), stateOnly(3), Ranges{{Epoch: 1, First: 4, Last: 4, Disposition: Missed}}, stateOnly(5))
	f.inbox.Commit(f.Now, Cursor{closures: expected}, nil, nil)
	for restartCount := range 2 {
		if actual := f.inbox.ListCommittedRanges(closures); !slices.Equal(actual, expected) {
			t.Errorf("ranges after %d restarts = %v, expected %v", restartCount, actual, expected)
		}
		f.RunFor(commitDelay)
		f = openInbox(t, f.fs.Crash(nil))
	}
}

func TestSecondNoticeOfANewEnrollmentOutlastsARestart(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(false))
	former := handleThrough(4).nameMembership(formerMembership)
	f.inbox.Subscribe(Cursor{closures: former})
	f.expectEntries("passed:1-4")
	summary := f.commitAndSummarize(former.Add(noticeThrough(4)))
	f.RunFor(commitDelay)
	f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(false))
	f.sendOffers(newOffer(closures, 0, 7, 1))
	committed, _ := f.inbox.GetCommitted()
	for _, cursor := range []Cursor{committed, {closures: summary}} {
		f.inbox.Subscribe(cursor)
		f.expectEntries("expired:5-6 7")
	}
}

func TestIDOfTheNoticeAnswersItForASubscriberOfOneEntryPerSender(t *testing.T) {
	former := handleThrough(4).nameMembership(formerMembership)
	bareID := Range{Epoch: 1, First: 4, Last: 4, Disposition: Missed}
	skippedID := Range{Epoch: 1, First: 4, Last: 4, Disposition: Missed, IsSkippedGap: true}
	for name, answer := range map[string]Ranges{"bare": {bareID}, "skipped": {skippedID}, "beside the former ranges": former.Add(skippedID)} {
		t.Run(name, func(t *testing.T) {
			f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
			f.inbox.Subscribe(Cursor{closures: former})
			f.inbox.LimitToOnePerSender()
			f.expectEntries("passed:1-4")
			f.commitRanges(answer)
			f.expectEntries("")
			f.expectCommitted(4)
		})
	}
}

// A message that waited for a silent site can target both memberships.
func TestUnnamedCursorIsFormerAlthoughTheDiskHasItsLastEntry(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in one start": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
			f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 4, 1))
			if isRestarted {
				f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(true))
			}
			f.inbox.Subscribe(Cursor{closures: handleThrough(4)})
			f.expectEntries("passed:1-4")
			f.commitRanges(handleThrough(4))
			f.commitRanges(handleThrough(4).Add(noticeThrough(4)))
			if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Applied }) {
				t.Errorf("claims = %v, expected none that is applied", f.claims)
			}
		})
	}
}

func TestSenderThatTheCursorOmitsGetsANoticeAfterATransfer(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newOffer(closures, 0, 7, 1))
	f.expectEntries("expired:1-6 7")
	f.commitRanges(Ranges{noticeThrough(6)}.Add(stateOnly(7)[0]))
	f.expectClaims("delivered 1-7, applied 7-7")
	f = openInbox(t, f.fs.Crash(nil), withMembership(true))
	f.sendOffers(newOffer(closures, 7, 10, 1))
	f.expectEntries("10")
}

// The node gets the same input whether or not closures has targeted the former membership.
func TestSenderThatTargetsOnlyTheFormerMembershipGetsANotice(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withMembership(true))
	f.RunFor(time.Hour)
	var symptom error
	if len(f.readEntries()) == 0 {
		symptom = errors.New("the application gets no notice of the unread messages")
	}
	knownbug.ExpectFailure(t, "omitted-sender", symptom)
}

// The messages 4 and 9 targeted both memberships, and 5 only the present one.
func TestUnnamedCursorAppliesNoMessageThatItOnlySpans(t *testing.T) {
	former := handleThrough(9)
	split := Ranges{{Epoch: 1, First: 1, Last: 4}, {Epoch: 1, First: 5, Last: 9}}
	for name, test := range map[string]struct {
		cursor    Ranges
		hasCommit bool
		expected  string
	}{
		"a range ends at the first entry":  {handleThrough(4), false, "passed:1-4 5 9"},
		"a later range spans a message":    {split, false, "passed:1-9"},
		"another subscriber has committed": {former, true, "passed:1-9"},
		"only the last range is stored":    {handleThrough(6).Add(stateOnly(9)[0]), true, "passed:1-9"},
	} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS(), withMembership(true))
			f.sendOffers(newOffer(closures, 0, 4, 1), newOffer(closures, 4, 5, 1), newOffer(closures, 5, 9, 1))
			f.readEntries()
			if test.hasCommit {
				f.commitRanges(stateOnly(4))
			}
			f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(true))
			f.inbox.Subscribe(Cursor{closures: test.cursor})
			f.expectEntries(test.expected)
			f.commitRanges(test.cursor)
			if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Applied && claim.Last >= 5 }) {
				t.Errorf("claims = %v, expected none that applies message 5", f.claims)
			}
		})
	}
}

func TestUnnamedCursorIsFormerAlthoughAnotherSubscriberHasReadItsLastEntry(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 4, 1))
	f.inbox.Subscribe(nil)
	f.expectEntries("expired:1-1 2 4")
	f.inbox.Subscribe(Cursor{closures: handleThrough(4)})
	f.commitRanges(handleThrough(4))
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Applied }) {
		t.Errorf("claims = %v, expected none that is applied", f.claims)
	}
}

// The inbox gets the same calls from one program that has handled the messages 2 and 4.
func TestUnnamedCursorThatIsCommittedDuringAnotherSubscriptionIsFormer(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 4, 1))
	f.expectEntries("expired:1-1 2 4")
	f.commitRanges(handleThrough(4))
	var symptom error
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Applied }) {
		symptom = errors.New("a message is applied that only another subscriber has read")
	}
	knownbug.ExpectFailure(t, "unnamed-cursor", symptom)
}

// A copy equals the directory of a node whose own application has committed the messages.
func TestCopyOfADirectoryWithoutAnOwnerGivesANotice(t *testing.T) {
	f := openWithReadMessages(t, 3)
	f.commitThrough(3)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.inbox.BeginAdoption(f.Now)
	committed, _ := f.inbox.GetCommitted()
	f.inbox.Subscribe(committed)
	f.RunFor(time.Hour)
	var symptom error
	if len(f.readEntries()) == 0 {
		symptom = errors.New("the application gets no notice of the messages that another node has committed")
	}
	knownbug.ExpectFailure(t, "J13", symptom)
}

// The Python client of 0.4.0 names no membership, and joins consecutive entries. It also joins them with the former range, and keeps that range.
func TestUnnamedCursorOfThePresentMembershipKeepsItsUncommittedRange(t *testing.T) {
	handled := func(first, last uint64) Range { return Range{Epoch: 1, First: first, Last: last} }
	secondNotice := Range{Epoch: 1, First: 3, Last: 4, Disposition: Missed}
	for name, test := range map[string]struct {
		firstSequence     uint64
		committed, cursor Ranges
	}{
		"after a commit":                  {1, Ranges{handled(1, 2)}, Ranges{handled(1, 9)}},
		"after a commit without a notice": {5, Ranges{noticeThrough(4), handled(5, 6)}, Ranges{handled(5, 9)}},
		"after a notice":                  {5, nil, Ranges{noticeThrough(4), handled(5, 9)}},
		"joined with the former range":    {5, nil, Ranges{noticeThrough(4), handled(1, 9)}},
		"after the second notice":         {5, nil, Ranges{noticeThrough(2), handled(1, 2), secondNotice, handled(5, 9)}},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRestarted=%t", name, isRestarted), func(t *testing.T) {
				f := openInbox(t, store.NewMemFS(), withMembership(true))
				f.sendOffers(append(newChain(closures, test.firstSequence+1, 9), newOffer(closures, 0, test.firstSequence, 1))...)
				f.readEntries()
				if test.committed != nil {
					f.commitRanges(test.committed)
				}
				if isRestarted {
					f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(true))
				}
				f.inbox.Subscribe(Cursor{closures: test.cursor})
				if isRestarted && test.committed == nil {
					// TestFormerCursorWithItsOwnNoticeAppliesNothingAfterARestart has the same cursor and disk.
					f.expectEntries("passed:1-9")
					f.commitRanges(test.cursor)
					var symptom error
					if !f.hasAppliedClaim(9) {
						symptom = errors.New("the handled messages are not applied")
					}
					knownbug.ExpectFailure(t, "unnamed-range", symptom)
					return
				}
				f.expectEntries("")
				f.commitRanges(test.cursor)
				for sequence := test.firstSequence; sequence <= 9; sequence++ {
					if !f.hasAppliedClaim(sequence) {
						t.Errorf("claims = %v, expected one that applies message %d", f.claims, sequence)
					}
				}
			})
		}
	}
}

// Message 2 targeted only the present membership.
func TestRangeThatIsJoinedWithAFormerOneAppliesNothingInTheNotice(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newOffer(closures, 0, 2, 1), newOffer(closures, 2, 5, 1), newOffer(closures, 5, 6, 1))
	f.inbox.Subscribe(Cursor{closures: handleThrough(4)})
	f.expectEntries("passed:1-4 5 6")
	cursor := Ranges{noticeThrough(4), handleThrough(6)[0]}
	f.inbox.Subscribe(Cursor{closures: cursor})
	f.expectEntries("")
	f.commitRanges(cursor)
	if f.hasAppliedClaim(2) || !f.hasAppliedClaim(5) || !f.hasAppliedClaim(6) {
		t.Errorf("claims = %v, expected to apply the messages 5 and 6, and not 2", f.claims)
	}
}

// The former membership missed the messages through 4. The messages 5 and 9 targeted both memberships, and 6 to 8 only the present one.
func TestFormerCursorWithItsOwnNoticeAppliesNothingAfterARestart(t *testing.T) {
	for name, former := range map[string]Ranges{
		"after a notice":               {noticeThrough(4), {Epoch: 1, First: 5, Last: 9}},
		"joined with an earlier range": {noticeThrough(4), {Epoch: 1, First: 1, Last: 9}},
	} {
		t.Run(name, func(t *testing.T) {
			f := openWithoutSubscriber(t, store.NewMemFS(), withMembership(true))
			f.sendOffers(append(newChain(closures, 6, 9), newOffer(closures, 0, 5, 1))...)
			f = openWithoutSubscriber(t, f.fs.Crash(nil), withMembership(true))
			f.inbox.Subscribe(Cursor{closures: former})
			f.expectEntries("passed:1-9")
			f.commitRanges(former)
			f.commitRanges(former.Add(noticeThrough(9)))
			if f.hasAppliedClaim(7) {
				t.Errorf("claims = %v, expected none that applies message 7", f.claims)
			}
		})
	}
}

// The messages 5 and 9 targeted both memberships. The inbox gets the same calls from one program that subscribes again.
func TestFormerRangeWhoseEndsAnotherSubscriberHasReadAppliesNothing(t *testing.T) {
	for name, committed := range map[string]Ranges{"without a commit": nil, "after a commit": {noticeThrough(4)}} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS(), withMembership(true))
			f.sendOffers(append(newChain(closures, 6, 9), newOffer(closures, 0, 5, 1))...)
			f.expectEntries("expired:1-4 5 6 7 8 9")
			former := Ranges{noticeThrough(4), {Epoch: 1, First: 5, Last: 9}}
			if committed != nil {
				f.commitRanges(committed)
				former = former[1:]
			}
			f.inbox.Subscribe(Cursor{closures: former})
			f.commitRanges(former)
			var symptom error
			if f.hasAppliedClaim(7) {
				symptom = errors.New("a message is applied that only another subscriber has read")
			}
			knownbug.ExpectFailure(t, "unnamed-cursor", symptom)
		})
	}
}

func (f *fixture) hasAppliedClaim(sequence uint64) bool {
	return slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool {
		return claim.Outcome == receipt.Applied && claim.First <= sequence && sequence <= claim.Last
	})
}

// A former cursor has the same text if only the messages 1 and 3 targeted both memberships.
func TestUnnamedRangeFromSequenceOneCountsBeforeTheFirstCommit(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withMembership(true))
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectEntries("1 2 3")
	f.inbox.Subscribe(Cursor{closures: handleThrough(3)})
	f.commitRanges(handleThrough(3))
	var symptom error
	if !f.hasAppliedClaim(3) {
		symptom = errors.New("the handled messages are not applied")
	}
	knownbug.ExpectFailure(t, "unnamed-range", symptom)
}
