package inbox

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// newOfferInEpoch returns a message that follows the sequence previous of epoch 1.
func newOfferInEpoch(epoch message.Epoch, previous, sequence uint64) *wire.Offer {
	offer := newOffer(closures, previous, sequence, 1)
	offer.Header.ID.Serial.Epoch = epoch
	return offer
}

func TestCursorWithOnlyALostEpochGetsANoticeForTheRecoveredMessages(t *testing.T) {
	for name, test := range map[string]struct {
		position uint64
		later    []*wire.Offer
		expected string
	}{
		"reused sequence":        {2, nil, "passed:1-2"},
		"message after the loss": {5, []*wire.Offer{newOfferInEpoch(1<<20, 2, 3)}, "passed:1-2 3"},
		"epoch that is not lost": {5, []*wire.Offer{newOfferInEpoch(2, 2, 5)}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := openWithoutSubscriber(t, store.NewMemFS())
			f.inbox.Subscribe(Cursor{closures: {{Epoch: 2, First: test.position, Last: test.position}}})
			f.sendOffers(newChain(closures, 1, 2)...)
			f.sendOffers(test.later...)
			f.expectEntries(test.expected)
		})
	}
}

func TestCursorThatOmitsTheEndOfAnEpochGetsNoNoticeIfItsNextEpochIsOffered(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: stateOnly(1).Add(Range{Epoch: 2, First: 3, Last: 3})})
	f.sendOffers(append(newChain(closures, 1, 2), newOfferInEpoch(2, 2, 3))...)
	f.expectEntries("")
}

func TestCursorWithOnlyALostEpochGetsANoticeWithoutALaterMessage(t *testing.T) {
	f, cursor := openWithoutSubscriber(t, store.NewMemFS()), Cursor{closures: {{Epoch: 2, First: 5, Last: 5}}}
	f.inbox.Subscribe(cursor)
	f.sendOffers(newChain(closures, 1, 2)...)
	f.RunFor(reofferTimeout)
	f.expectEntries("passed:1-2")
	f.RunFor(time.Hour)
	f.expectEntries("")
	f.inbox.Subscribe(cursor)
	f.RunFor(0)
	f.expectEntries("passed:1-2")
}

func TestSlowOrInterruptedBacklogIsNoLostEpoch(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: {{Epoch: 2, First: 5, Last: 5}}})
	for _, offer := range newChain(closures, 1, 3) {
		f.sendOffers(offer)
		f.RunFor(reofferTimeout - time.Second)
	}
	f.inbox.Detach()
	f.RunFor(time.Hour)
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.RunFor(reofferTimeout - time.Second)
	f.sendOffers(newOfferInEpoch(2, 3, 5))
	f.RunFor(time.Hour)
	f.expectEntries("")
}
