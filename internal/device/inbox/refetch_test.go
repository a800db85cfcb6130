package inbox

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const fetchedBytes = maxTestInlineBytes + 1

// openWipedInbox returns an empty inbox whose application has committed through sequence.
func openWipedInbox(t *testing.T, sequence uint64, options ...func(*Config)) *fixture {
	f := openInbox(t, store.NewMemFS(), options...)
	f.inbox.Subscribe(Cursor{closures: handleThrough(sequence)})
	f.commitThrough(sequence)
	return f
}

// newFetchedChain returns offers without their payloads.
func newFetchedChain(last uint64) (offers []*wire.Offer) {
	for sequence := range last {
		offers = append(offers, newOffer(closures, sequence, sequence+1, fetchedBytes))
	}
	return offers
}

// serveOffer answers the last Want for the message of offer.
func (f *fixture) serveOffer(offer *wire.Offer) {
	f.t.Helper()
	for _, want := range slices.Backward(f.wants) {
		if want.ID == offer.Header.ID {
			f.inbox.HandleChunk(f.Now, want.Transfer, 0, generatePayload(offer.Header))
			f.RunFor(0)
			return
		}
	}
	f.t.Fatalf("no Want for %s", offer.Header.ID)
}

func TestMessageAfterTheCursorDoesNotWaitForCommittedPayloads(t *testing.T) {
	f, offers := openWipedInbox(t, 3), newFetchedChain(3)
	f.sendOffers(append(offers, newOffer(closures, 3, 4, 10))...)
	f.expectClaims("skipped 1-3, delivered 4-4")
	f.expectEntries("4")
	openInbox(t, f.fs.Crash(nil)).expectEntries("4")
	f.RunFor(commitDelay + appliedDelay)

	f.serveOffer(offers[1])
	f.expectClaims("")
	f.serveOffer(offers[0])
	f.expectClaims("delivered 1-2")
	f.serveOffer(offers[2])
	f.expectClaims("delivered 1-4, applied 1-3")
	f.RunFor(commitDelay)
	f.expectEntries("")
	openInbox(t, f.fs.Crash(nil)).expectClaims("delivered 1-4, applied 1-3")
}

func TestOnlyADurableCommitSkipsMessages(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: handleThrough(2)})
	f.sendOffers(append(newFetchedChain(2), newOffer(closures, 2, 3, 10))...)
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(2)}, nil, nil)
	f.sendMessage(encodeOffer(newOffer(closures, 3, 4, 10)))
	if resolved := f.inbox.streams.list[0].getResolved(); resolved != newSerial(0) {
		t.Fatalf("resolved = %v before the commit is durable, expected none", resolved)
	}
	f.RunFor(moreOffersDelay)
	f.expectEntries("3 4")
	f.inbox.Subscribe(Cursor{})
	f.expectEntries("deleted:1-1 deleted:2-2 3 4")
}

func TestCommittedSafetyMessageIsNeverSkipped(t *testing.T) {
	f, offers := openWipedInbox(t, 1), newFetchedChain(1)
	offers[0].Header.Priority = message.Safety
	f.sendOffers(offers[0], newOffer(closures, 1, 2, 10))
	f.expectClaims("")
	f.serveOffer(offers[0])
	f.expectEntries("2")
}

func TestRefetchClaimsNeverSpanAnExpiryOrARefusal(t *testing.T) {
	f, offers := openWipedInbox(t, 5, withDecoder(func(header *message.Header, _ io.Reader) error {
		if header.ID.Serial.Sequence == 4 {
			return errors.New("rejected")
		}
		return nil
	})), newFetchedChain(5)
	f.sendOffers(offers...)
	if len(f.wants) != maxRefetchTransfers {
		t.Fatalf("%d Wants, expected %d", len(f.wants), maxRefetchTransfers)
	}
	f.sendGap(newGap(1, 2, 2))
	for _, index := range []int{0, 2, 3, 4} {
		f.serveOffer(offers[index])
	}
	f.RunFor(commitDelay + appliedDelay)
	f.claims = nil
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.expectClaims("delivered 1-1, skipped 2-2, delivered 3-3, refused 4-4 decoder: rejected, delivered 5-5, applied 1-1, applied 3-3, applied 5-5")
}

func TestRefetchResumesAfterEachAttachAndRestart(t *testing.T) {
	f, offers := openWipedInbox(t, 2), newFetchedChain(2)
	f.sendOffers(offers...)
	f.serveOffer(offers[0])
	f.commitThrough(2)
	for attemptIndex := range 10 {
		if attemptIndex%5 == 0 {
			f = openInbox(t, f.fs.Crash(nil))
		}
		f.inbox.Attach(f.Now, f.receiveMessage)
		f.RunFor(maxRefetchRetryDelay)
		if len(f.wants) == 0 || slices.ContainsFunc(f.wants, func(want wire.Want) bool { return want.ID != offers[1].Header.ID }) {
			t.Fatalf("attempt %d has the Wants %v, expected only some for message 2", attemptIndex, f.wants)
		}
	}
	f.claims = nil
	f.serveOffer(offers[1])
	f.expectClaims("delivered 1-2, applied 1-2")
}

// TestRefetchClaimsAreTrueAndComplete reorders and repeats the relay's messages, and cuts the power, while the cursor covers half of them.
func TestRefetchClaimsAreTrueAndComplete(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			source := storetest.NewRandom(seed)
			m := &crashModel{fixture: openInbox(t, store.NewMemFS(), rejectInvalidSubject), random: rand.New(source), claimed: map[message.ID]receipt.Outcome{}}
			m.highestPriority = message.Normal
			m.generateHistory(closures)
			const committedCount = 15
			m.cursor, m.processed = Cursor{closures: handleThrough(m.history[committedCount-1].id.Serial.Sequence)}, transcript{}
			m.inbox.Subscribe(maps.Clone(m.cursor))
			m.processEntries()
			m.RunFor(commitDelay)
			for stepCount := 0; len(m.claimed) < len(m.history) || len(m.processed[closures]) < len(m.history)-committedCount; stepCount++ {
				m.runStep()
				if stepCount == 10_000 {
					t.Fatalf("%d of %d messages are claimed, and the application has %v", len(m.claimed), len(m.history), m.processed)
				}
				m.claims = slices.DeleteFunc(m.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Skipped })
				m.collectClaims()
				if stepCount < 300 && m.random.IntN(40) == 0 {
					m.fixture, m.inFlight = openInbox(t, m.fs.Crash(source), rejectInvalidSubject), nil
					m.inbox.Subscribe(maps.Clone(m.cursor))
					clear(m.claimed) // Each start has to claim every message.
				}
				for _, known := range m.history {
					if known.outcome == receipt.Skipped {
						m.claimed[known.id] = known.outcome
					}
				}
			}
			for index, known := range m.history[committedCount:] {
				if actual := m.processed[closures][index]; actual != known.description {
					t.Fatalf("entry %s, expected %s", actual, known.description)
				}
			}
		})
	}
}

func TestPartialPayloadIsDeletedOnceTheRelayHasNotOfferedItAgain(t *testing.T) {
	f, offer := openInbox(t, store.NewMemFS()), newOffer(patches, 0, 1, 100_000)
	f.sendOffers(offer)
	f.serveWant(generatePayload(offer.Header), 50_000)
	f.RunFor(2 * reofferTimeout)
	f = openInbox(t, f.fs.Clone())
	for index, closure := range newChain(closures, 1, 3) {
		// The first offer is too early, and the second announces another one.
		closure.More = index == 1
		f.sendOffers(closure)
		if isStored := f.inbox.payloads.Find(offer.Header.Digest) != nil; isStored != (index < 2) {
			t.Fatalf("isStored = %t after offer %d", isStored, index+1)
		}
		f.RunFor(reofferTimeout)
	}
}
