package inbox

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// storeSafetyMessage returns an inbox that must read a confirmed safety message of that size from its disk.
func storeSafetyMessage(t *testing.T, size uint32) (*fixture, *wire.Offer) {
	f, offer := openInbox(t, store.NewMemFS()), newOffer(closures, 0, 1, size)
	offer.Header.Priority = message.Safety
	f.sendOffers(offer)
	if offer.Payload == nil {
		f.serveWant(generatePayload(offer.Header), size)
	}
	f.sendOffers(newOffer(closures, 1, 2, 100))
	f.expectEntries("1 2")
	return f, offer
}

func (f *fixture) expectFailedRead(offer *wire.Offer) {
	f.t.Helper()
	if _, err := f.inbox.ReadPayload(offer.Header.ID, 0, make([]byte, offer.Header.Size)); !errors.Is(err, store.ErrCorrupt) {
		f.t.Fatalf("ReadPayload returned %v, expected ErrCorrupt", err)
	}
}

func TestConfirmedMessageSurvivesReadErrors(t *testing.T) {
	for _, size := range []uint32{100, 3 * blockBytes} {
		for _, duration := range []time.Duration{time.Second, time.Hour} {
			for _, failsInNext := range []bool{false, true} {
				f, offer := storeSafetyMessage(t, size)
				f.fs.SetReadError(syscall.EIO)
				if failsInNext {
					f.inbox.Subscribe(nil)
				} else {
					f.expectFailedRead(offer)
				}
				f.expectEntries("")
				f.RunFor(duration)
				if !f.inbox.HasLostSafety() || f.inbox.IsStorageFailed() != (duration > store.UnreadableTimeout) {
					t.Fatalf("after %v, HasLostSafety = %t and IsStorageFailed = %t", duration, f.inbox.HasLostSafety(), f.inbox.IsStorageFailed())
				}
				f.fs.SetReadError(nil)
				f.RunFor(5 * time.Second)
				f.expectLastAttach(1, 0)
				if f.inbox.HasLostSafety() || f.inbox.IsStorageFailed() {
					t.Fatal("the inbox still reports the failure")
				}
				f.expectEntries("1 2")
			}
		}
	}
}

func TestMessageInAnUnreadableSectorIsFetchedAgain(t *testing.T) {
	f, offer := storeSafetyMessage(t, 3*blockBytes)
	f.fs.SetUnreadable("inbox-0000000000000001.log", blockBytes/2)
	f.expectFailedRead(offer)
	f.RunFor(store.UnreadableTimeout - 1)
	f.expectLastAttach(1, 0)
	f.RunFor(rereadInterval)
	if len(f.attaches) != 2 {
		t.Fatalf("%d attaches, expected a second one after the timeout", len(f.attaches))
	}
	f.sendOffers(offer)
	if sentBytes := f.serveWant(generatePayload(offer.Header), offer.Header.Size); sentBytes != blockBytes {
		t.Errorf("the relay sent %d bytes again, expected %d", sentBytes, blockBytes)
	}
	f.expectEntries("1 2")
}

// completeTransferWhileReadsFail stores the first half of the payload of offer on the disk, and the rest while all reads fail. It runs no job after that.
func (f *fixture) completeTransferWhileReadsFail(offer *wire.Offer) {
	data := offer.Payload
	offer.Encoding, offer.Payload = wire.Absent, nil
	f.sendOffers(offer)
	transfer, half := f.wants[len(f.wants)-1].Transfer, len(data)/2
	f.inbox.HandleChunk(f.Now, transfer, 0, data[:half])
	f.RunFor(5 * time.Second)
	f.fs.SetReadError(syscall.EIO)
	f.claims = nil
	f.inbox.HandleChunk(f.Now, transfer, uint64(half), data[half:])
}

func TestZonePayloadWhoseReadFailsIsConfirmedOnlyWithItsData(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1, "aisle"))
	offer := newSafetyOffer(payloadSender, 1, []byte("aisle"))
	f.completeTransferWhileReadsFail(offer)
	f.RunFor(time.Second)
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Sender == payloadSender }) {
		t.Fatalf("claims = %v, although the payload is unreadable", f.claims)
	}
	f.fs.SetReadError(nil)
	f.RunFor(5 * time.Second)
	f.claims = nil
	f.sendOffers(offer)
	f.expectClaims("delivered 1-1")
	f.expectZones("aisle=aisle")
}

func TestZoneStateIsNotRefusedIfARereadOvertakesItsDecoder(t *testing.T) {
	f, offer := openInbox(t, store.NewMemFS(), withSite), newStateOffer(1, "a")
	f.completeTransferWhileReadsFail(offer)
	decoderJobs := f.Jobs
	if len(decoderJobs) != 1 {
		t.Fatalf("%d jobs, expected the decoder that rejects the unreadable state", len(decoderJobs))
	}
	f.Jobs = nil
	f.fs.SetReadError(nil)
	f.RunFor(time.Second)
	f.Jobs = decoderJobs
	f.RunFor(0)
	f.sendOffers(offer)
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome != receipt.Delivered }) {
		t.Errorf("claims = %v, expected only deliveries", f.claims)
	}
	f.expectZones("a=")
}
