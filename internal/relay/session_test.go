package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestOfferNamesThePreviousMessageThatTargetedTheDevice(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, otherMember, testMember)
	f.expectSent()
	f.attach(1)
	f.publishClosures(otherMember, testMember)
	f.expectSent("safety offer 3 after 1", "safety offer 5 after 3")
}

func TestUnresolvedOffersAreBounded(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(slices.Repeat([]memberset.Index{testMember}, maxUnresolvedOffers+5)...)
	if count := len(f.takeSent()); count != maxUnresolvedOffers {
		t.Fatalf("%d offers, expected %d", count, maxUnresolvedOffers)
	}
	f.confirm(1, 1)
	f.expectSent("safety offer 257 after 256")
}

func TestExpiredAndUnusableMessagesBecomeGaps(t *testing.T) {
	f := newFixture(t)
	f.capabilities.ContentTypes = []string{"text/plain"}
	f.publishClosures(testMember, otherMember, testMember)
	f.expire(1, 3)
	f.publish(message.Header{MinFormat: message.FormatV2, ContentType: "text/plain"}, testMember)
	f.publish(message.Header{ContentType: "image/png"}, testMember)
	f.publish(message.Header{ContentType: "text/plain"}, testMember)
	f.attach(0)
	f.expectSent("safety expired 1-3 after 0", "safety format 4-4 after 3", "safety content type 5-5 after 4", "safety offer 6 after 5")
}

func TestTombstoneGapsNeverCoverARetainedMessage(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember, testMember, otherMember)
	f.expire(1, 3, 4)
	f.purge()
	f.attach(0)
	f.expectSent("safety expired 1-1 after 0", "safety offer 2 after 1", "bulk expired 3-3 after 2")
	f.attach(3)
	f.expectSent()
}

func TestUncertainPurgedRangeJoinsTheNextGap(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(otherMember, testMember, testMember)
	f.expire(1, 3)
	f.purge()
	f.expire(2)
	f.attach(0)
	f.expectSent("safety expired 1-2 after 0", "bulk expired 3-3 after 2")
}

func TestPurgeDuringASessionLosesNoGap(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(testMember, testMember, testMember)
	f.expire(2)
	f.purge()
	f.expectSent("safety offer 1 after 0", "safety expired 2-2 after 1", "safety offer 3 after 2")
}

func TestExpiryEndsATransferWithAGap(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publish(message.Header{Priority: message.Bulk, Size: largeSize}, testMember)
	f.expectSent("bulk offer 1 after 0")
	f.receive(encodeWant(1))
	f.expire(1)
	f.expectSent("bulk expired 1-1 after 0")
}

func TestClosurePromotesTheOffersAndTransfersBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publish(message.Header{Priority: message.Bulk, Size: largeSize}, testMember)
	f.expectSent("bulk offer 1 after 0")
	f.receive(encodeWant(1))
	f.publish(message.Header{Priority: message.Bulk, Size: largeSize}, testMember)
	f.publishClosures(testMember)
	f.expectSent("promoted offer 2 after 1", "safety offer 3 after 2", "promoted chunk at 0", "promoted chunk at 16384")
	f.receive(encodeWant(2))
	f.expectSent("promoted chunk at 0", "promoted chunk at 16384")
}

func TestDeviceCannotFetchTheMessageOfAnother(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publish(message.Header{Size: largeSize}, otherMember)
	for _, data := range [][]byte{encodeWant(1), encodeWant(2), wire.Facts{}.Append(nil), nil} {
		if err := f.session.HandleMessage(f.now, data); err == nil {
			t.Errorf("message %x was accepted", data)
		}
	}
	f.expectSent()
}

func TestDeviceIsCurrentOnlyWhileItHoldsEverySafetyMessage(t *testing.T) {
	f := newFixture(t)
	expectCurrentAt := func(expected monotonic.Time) {
		t.Helper()
		if actual := f.session.GetCurrentAt(); actual != expected {
			t.Fatalf("current at %d, expected %d", actual, expected)
		}
	}
	before, after := f.now, f.now.Add(time.Second)
	f.server.SetCurrentAt(before)
	expectCurrentAt(0)
	f.attach(0)
	f.publishClosures(testMember)
	f.server.SetCurrentAt(after)
	expectCurrentAt(before)
	f.confirm(1, 1)
	expectCurrentAt(after)
	f.attach(0) // The device has found its copy corrupt.
	expectCurrentAt(before)
	f.confirm(1, 1)
	expectCurrentAt(after)
}

func TestUnloadDisconnectsADeviceWithUnresolvedOffers(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(testMember)
	f.expectSent("safety offer 1 after 0")
	f.server.Unload(f.now, testSite)
	if !f.isClosed {
		t.Error("the connection is still open")
	}
}

func TestReplayRepeatsClaimsUntilTheirMessagesArePurged(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(testMember, testMember, testMember, testMember)
	f.confirm(1, 1)
	f.confirm(3, 3)
	f.confirm(3, 4)
	f.expire(1)
	f.purge()
	f.reportedClaims = nil
	f.server.ReplayClaims(f.now, "")
	expected := []receipt.Claim{{Sender: testSender, Epoch: 1, First: 3, Last: 4}}
	if !slices.Equal(f.reportedClaims, expected) || f.session.claimCount != 1 {
		t.Errorf("replayed %v of %d stored claims, expected %v", f.reportedClaims, f.session.claimCount, expected)
	}
}

func TestStoredClaimsOfOneDeviceAreBounded(t *testing.T) {
	const senderCount = 512
	f := newFixture(t)
	for index := range senderCount {
		claims := make([]receipt.Claim, 2*maxSessionClaims/senderCount)
		for i := range claims {
			claims[i] = receipt.Claim{Sender: message.Sender(fmt.Sprint("s00/", index)), Epoch: 1, First: uint64(i), Last: uint64(i)}
		}
		f.receive(wire.Receipt{Claims: claims}.Append(nil))
	}
	count := 0
	for _, progress := range f.session.cursorList {
		count += len(progress.claims)
	}
	if count > maxSessionClaims+senderCount {
		t.Errorf("%d stored claims, expected at most %d", count, maxSessionClaims+senderCount)
	}
}

func TestDeviceHasOneRegistrationInProgress(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.receive(wire.Register{Nonce: 1}.Append(nil))
	}
	f.registrations[0](wire.Registered{Incarnation: 4})
	f.expectSent("control registered")
	f.receive(wire.Register{Nonce: 1, Expected: 4}.Append(nil))
	if len(f.registrations) != 2 {
		t.Errorf("%d requests reached the ledger, expected 2", len(f.registrations))
	}
}

func TestReloadedFeedDoesNotMakeALaggingDeviceCurrent(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.server.SetCurrentAt(f.now)
	f.publishClosures(testMember)
	f.server.SetCurrentAt(f.now.Add(time.Minute))
	f.server.Unload(f.now, testSite)
	whileUnloaded := f.session.GetCurrentAt()
	f.server.SetCurrentAt(f.now.Add(time.Minute))
	f.server.Load(f.now, testSite, f.feed, nil)
	if afterLoad := f.session.GetCurrentAt(); max(whileUnloaded, afterLoad) > f.now {
		t.Errorf("current at %d while unloaded and at %d afterwards, expected at most %d", whileUnloaded, afterLoad, f.now)
	}
}
