package inbox

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestPayloadThatOnlyASkippedStateListsIsKept(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1), newSafetyOffer(payloadSender, 1, []byte("a")))
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: stateSender, Epoch: 1, First: 2, Last: 2})
	for range 2 {
		f.RunFor(time.Second)
		f.inbox.PruneZonePayloads(f.Now, f.Now)
	}
	f.sendOffers(newStateOffer(3, "a"))
	f.expectZones("a=a")
}
