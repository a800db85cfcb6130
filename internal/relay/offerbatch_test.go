package relay

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func (f *fixture) SendUnordered(class link.Class, data []byte) {
	reader := codec.NewReader(data[1:])
	offers, err := wire.ReadOfferBatch(&reader)
	storetest.Require(f.t, err)
	first, last := offers[0], offers[len(offers)-1]
	f.moreFlags = append(f.moreFlags, last.More)
	f.sent = append(f.sent, fmt.Sprintf("%s batch %d-%d after %d", classNames[class], first.Header.ID.Serial.Sequence, last.Header.ID.Serial.Sequence, first.Previous.Sequence))
}

func (f *fixture) PromoteChunks() { f.promotionCount++ }

func newBatchFixture(t *testing.T, priority message.Priority, messageCount int) *fixture {
	f := newBacklogFixture(t, priority, messageCount)
	f.capabilities.HasOfferBatches = true
	return f
}

func TestBacklogIsSentInBatchesUntilItIsLive(t *testing.T) {
	f := newBatchFixture(t, message.Normal, 16)
	f.publish(message.Header{Priority: message.Normal, Size: smallSize}, testMember)
	f.now = f.now.Add(caughtUpAge)
	f.expectSent("bulk batch 1-16 after 0", "bulk batch 17-17 after 16")
	if !f.moreFlags[0] || f.moreFlags[1] {
		t.Errorf("More flags are %v, expected one only in the first batch", f.moreFlags)
	}
	f.publish(message.Header{Priority: message.Safety, Size: smallSize}, testMember)
	f.now = f.now.Add(caughtUpAge)
	f.expectSent("safety offer 18 after 17")
}

func TestBatchEndsAtAGapOrALargePayload(t *testing.T) {
	f := newBatchFixture(t, message.Safety, 4)
	f.publish(message.Header{Priority: message.Safety, Size: largeSize}, testMember)
	f.publish(message.Header{Priority: message.Safety, Size: smallSize}, testMember)
	f.expire(3)
	f.now = f.now.Add(catchUpAge)
	f.expectSent("promoted batch 1-2 after 0", "promoted expired 3-3 after 2", "promoted batch 4-4 after 3", "promoted offer 5 after 4", "promoted batch 6-6 after 5")
}

func TestBatchesAreBoundedByTheLinkAndByUnresolvedOffers(t *testing.T) {
	f := newBatchFixture(t, message.Normal, maxUnresolvedOffers+5)
	f.capabilities.BytesPerSecond = 100_000
	if count := len(f.takeSent()); count != maxUnresolvedOffers/2 {
		t.Fatalf("%d batches, expected %d of 2 messages", count, maxUnresolvedOffers/2)
	}
	f.confirm(1, 1)
	f.expectSent("bulk batch 257-257 after 256")
}

func TestDeviceThatHasJustStartedCanSkipItsBacklog(t *testing.T) {
	f := newBatchFixture(t, message.Normal, 1)
	f.session.hasAskedToRegister = true
	f.expectSent("bulk offer 1 after 0")
}

func TestLaterBacklogOnTheFirstLinkOfAStartIsSentInBatches(t *testing.T) {
	f := newBatchFixture(t, message.Normal, 0)
	f.session.hasAskedToRegister = true
	f.now = f.now.Add(catchUpAge)
	for range 2 {
		f.publish(message.Header{Priority: message.Normal, Size: smallSize}, testMember)
	}
	f.now = f.now.Add(catchUpAge)
	f.expectSent("normal batch 1-2 after 0")
}

// A promotion also moves a block of each other transfer, so a closure that waits for no bulk chunk must cause none.
func TestOnlyTheFirstClosureBehindAnUnresolvedBatchPromotesChunks(t *testing.T) {
	for resolvedCount, expected := range map[uint64]int{3: 1, 4: 0} {
		f := newBatchFixture(t, message.Normal, 4)
		f.expectSent("bulk batch 1-4 after 0")
		f.confirm(1, resolvedCount)
		for range 2 {
			f.publish(message.Header{Priority: message.Safety, Size: smallSize}, testMember)
		}
		if f.promotionCount != expected {
			t.Errorf("%d promotions with %d of 4 messages resolved, expected %d", f.promotionCount, resolvedCount, expected)
		}
	}
}
