package inbox

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestBatchIsConfirmedOnlyIfEveryPayloadMatchesItsDigest(t *testing.T) {
	for isDamaged, expectedClaims := range map[bool]string{false: "delivered 1-3", true: ""} {
		var batch wire.OfferBatchWriter
		batch.Start(newSerial(0))
		for sequence := uint64(1); sequence <= 3; sequence++ {
			offer := newOffer(closures, sequence-1, sequence, 100)
			if isDamaged && sequence == 2 {
				offer.Payload[0]++
			}
			batch.Add(offer.Header, offer.Payload, 1<<10)
		}
		f := openInbox(t, store.NewMemFS())
		if err := f.inbox.HandleMessage(f.Now, batch.Finish(false)); errors.Is(err, wire.ErrBatchDigest) != isDamaged {
			t.Errorf("HandleMessage returned %v with isDamaged %t", err, isDamaged)
		}
		f.RunFor(moreOffersDelay)
		f.expectClaims(expectedClaims)
	}
}
