package relay

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const smallSize = 1000

// newBacklogFixture returns a robot that has attached to messageCount old messages.
func newBacklogFixture(t *testing.T, priority message.Priority, messageCount int) *fixture {
	f := newFixture(t)
	f.isWindowLimited = true
	for range messageCount {
		f.publish(message.Header{Priority: priority, Size: smallSize}, testMember)
	}
	f.now = f.now.Add(catchUpAge)
	f.attach(0)
	return f
}

func encodeSmallWant(sequence uint64) []byte {
	return (&wire.Want{Transfer: sequence, ID: newID(sequence), Ranges: []wire.ByteRange{{End: smallSize}}}).Append(nil)
}

func TestBacklogIsFetchedOnlyWhileTheWindowLimitsIt(t *testing.T) {
	for isWindowLimited, expectedBytes := range map[bool]int{true: 0, false: smallSize} {
		f := newBacklogFixture(t, message.Normal, 1)
		f.isWindowLimited = isWindowLimited
		f.expectSent("bulk offer 1 after 0")
		if f.inlineBytes != expectedBytes {
			t.Errorf("isWindowLimited %t gives %d inline bytes, expected %d", isWindowLimited, f.inlineBytes, expectedBytes)
		}
	}
}

func TestLivePayloadFollowsTheBacklogOfItsSender(t *testing.T) {
	f := newBacklogFixture(t, message.Safety, 1)
	f.publish(message.Header{Priority: message.Safety, Size: smallSize}, testMember)
	f.expectSent("promoted offer 1 after 0", "safety offer 2 after 1")
	f.receive(encodeSmallWant(1))
	f.receive(encodeSmallWant(2))
	f.expectSent("promoted chunk at 0", "promoted chunk at 0")
	f.confirm(1, 1)
	f.publish(message.Header{Priority: message.Safety, Size: smallSize}, testMember)
	f.expectSent("safety offer 3 after 2")
	if f.inlineBytes != smallSize {
		t.Errorf("%d inline bytes, expected only the %d of message 3", f.inlineBytes, smallSize)
	}
}

func TestDeferredOffersAreBounded(t *testing.T) {
	f := newBacklogFixture(t, message.Normal, maxDeferredOffers+5)
	if count := len(f.takeSent()); count != maxDeferredOffers {
		t.Fatalf("%d offers, expected %d", count, maxDeferredOffers)
	}
	f.confirm(1, 1)
	f.expectSent("bulk offer 65 after 64")
}

// expectWithdrawalsOfExpiredRequests expires messages 1 to 3 of 4, around a purge and the requests for them.
func (f *fixture) expectWithdrawalsOfExpiredRequests() {
	f.receive(encodeSmallWant(2))
	f.expire(1, 2)
	f.expectSent("promoted expired 2-2 after 1")
	f.purge()
	f.expire(3)
	for _, sequence := range []uint64{1, 3, 4} {
		f.receive(encodeSmallWant(sequence))
	}
	f.expectSent("promoted expired 1-1 after 0", "promoted expired 3-3 after 2", "bulk chunk at 0")
}

func TestExpiryWithdrawsOnlyItsOwnDeferredOffer(t *testing.T) {
	f := newBacklogFixture(t, message.Normal, 4)
	f.takeSent()
	f.expectWithdrawalsOfExpiredRequests()
}

func TestMessagesThatAFailoverDelayedKeepTheirClass(t *testing.T) {
	const longestFailover = 2 * time.Second
	f := newFixture(t)
	f.publish(message.Header{Priority: message.Normal, Size: smallSize}, testMember)
	f.now = f.now.Add(longestFailover + batchInterval + 2*wideSpread + maxBackoff)
	f.attach(0)
	f.expectSent("normal offer 1 after 0")
}

func TestResolvedMessageIsSentAsBulkOrWithdrawn(t *testing.T) {
	f := newBacklogFixture(t, message.Normal, 4)
	f.takeSent()
	f.confirm(1, 4)
	f.expectWithdrawalsOfExpiredRequests()
}

func TestUnknownResolvedMessageIsNotDeclaredExpired(t *testing.T) {
	f := newBacklogFixture(t, message.Normal, 1)
	f.attach(5)
	f.receive(encodeSmallWant(3))
	f.expectSent()
}

func TestPatchIsLateIfItIsRequestedAsABacklog(t *testing.T) {
	for age, expected := range map[time.Duration]bool{catchUpAge / 2: false, catchUpAge: true} {
		f := newFixture(t)
		f.attach(0)
		f.publish(message.Header{Priority: message.Bulk, Size: 2 * maxInlineBytes}, testMember)
		f.now, f.isPatchLate = f.now.Add(age), !expected
		f.receive(encodeSmallWant(1))
		if f.isPatchLate != expected {
			t.Errorf("isPatchLate is %t at an age of %v, expected %t", f.isPatchLate, age, expected)
		}
	}
}

func TestPatchOfASenderOfClosuresIsPromotedFromItsStart(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(testMember)
	f.publish(message.Header{Priority: message.Bulk, Size: 2 * maxInlineBytes}, testMember)
	f.takeSent()
	f.confirm(1, 1)
	f.receive(encodeSmallWant(2))
	f.expectSent("promoted chunk at 0")
}

func TestPatchIsLateIfItPrecedesTheAttach(t *testing.T) {
	f := newFixture(t)
	f.publish(message.Header{Priority: message.Bulk, Size: 2 * maxInlineBytes}, testMember)
	f.now = f.now.Add(time.Millisecond)
	f.attach(0)
	f.receive(encodeSmallWant(1))
	if !f.isPatchLate {
		t.Error("isPatchLate is false, expected true")
	}
}

func TestPatchIsLateIfItQueuesBehindAnOlderOne(t *testing.T) {
	for age, expected := range map[time.Duration]bool{0: false, latePatchAge: true} {
		f := newFixture(t)
		f.attach(0)
		f.publish(message.Header{Priority: message.Bulk, Size: 2 * maxInlineBytes}, testMember)
		f.receive(encodeSmallWant(1))
		f.now, f.isPatchLate = f.now.Add(age), !expected
		f.publish(message.Header{Priority: message.Bulk, Size: 3 * maxInlineBytes}, testMember)
		f.receive(encodeSmallWant(2))
		if f.isPatchLate != expected {
			t.Errorf("isPatchLate is %t behind a patch of age %v, expected %t", f.isPatchLate, age, expected)
		}
	}
}
