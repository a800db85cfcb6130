package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestDeletedRangeContinuesAcrossElectionsOnly(t *testing.T) {
	for epoch, expected := range map[message.Epoch]uint64{1: 5, 3: 5, 1 << 17: 1} {
		s := stream{readState: readState{position: message.Serial{Epoch: 1, Sequence: 4}}}
		if first := s.trimToPosition(1, message.Serial{Epoch: epoch, Sequence: 9}); first != expected {
			t.Errorf("the range that ends in epoch %d starts at %d, expected %d", epoch, first, expected)
		}
	}
}

func TestGapOfTheNextEpochStartsAfterTheLastMessage(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	gap := newGap(0, 1, 3)
	gap.Epoch++
	f.sendGap(gap)
	f.expectEntries("1 2 expired:3-3")
}

func TestGapThatEndsAtTheCursorInTheNextEpochIsNoEntry(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: handleThrough(2)})
	gap, offer := newGap(0, 1, 2), newOffer(closures, 2, 3, 100)
	gap.Epoch, offer.Previous.Epoch, offer.Header.ID.Serial.Epoch = 2, 2, 2
	f.sendGap(gap)
	f.sendOffers(offer)
	f.expectEntries("3")
}
