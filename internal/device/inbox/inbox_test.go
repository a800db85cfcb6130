package inbox

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestClaimAndEntryWaitForSync(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offer := newOffer(closures, 0, 4, 1024)
	offer.Header.Priority = message.Safety
	f.sendMessage(encodeOffer(offer))
	f.Advance(f.Now)
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.expectLastAttach(2, 0)
	f.expectClaims("")
	f.expectEntries("")
	f.RunJob(0)
	f.expectClaims("delivered 1-4")
	f.expectEntries("4")
	if deadline := f.Advance(f.Now); !f.isUrgent || deadline != monotonic.Never {
		t.Fatalf("urgent = %t and deadline = %d, expected an urgent receipt and no deadline", f.isUrgent, deadline)
	}
}

func TestMoreFlagDelaysSync(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offers := newChain(closures, 1, 3)
	offers[0].More, offers[2].More = true, true
	f.sendOffers(offers[0])
	f.expectClaims("")
	f.sendOffers(offers[1])
	f.sendOffers(offers[2])
	f.RunFor(moreOffersDelay - 1)
	f.expectClaims("delivered 1-2")
	f.RunFor(1)
	f.expectClaims("delivered 1-3")
	if f.isUrgent {
		t.Fatal("the receipt of normal messages is urgent")
	}
}

func TestLongBurstOfNormalOffersSharesOneSync(t *testing.T) {
	const spacing = moreOffersDelay / 2
	f := openInbox(t, store.NewMemFS())
	for _, offer := range newChain(closures, 1, uint64(maxBurstSyncDelay/spacing)) {
		f.expectClaims("")
		offer.More = true
		f.sendOffers(offer)
		f.RunFor(spacing)
	}
	f.expectClaims("delivered 1-8")
}

func TestNormalOffersDoNotPostponeTheSyncOfASafetyOffer(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offers := newChain(closures, 1, 3)
	offers[1].Header.Priority = message.Safety
	for _, offer := range offers {
		offer.More = true
		f.sendOffers(offer)
		f.RunFor(moreOffersDelay / 2)
	}
	f.expectClaims("delivered 1-2")
}

func TestMessageWaitsForItsPredecessorOnly(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 2, 7, 10), newOffer(patches, 0, 1, 0), newOffer(closures, 2, 7, 10))
	f.expectClaims("delivered 1-1")
	f.expectEntries("1")
	f.sendOffers(newOffer(closures, 0, 2, 10))
	f.sendOffers(newOffer(closures, 0, 2, 10))
	f.expectClaims("delivered 1-7, delivered 1-7") // The repeated offer shows that the relay lacks the claim.
	f.expectEntries("2 7")
	if counters := f.inbox.Counters(); counters.PayloadBytes != 40 || counters.DistinctPayloadBytes != 20 {
		t.Fatalf("counters = %+v", counters)
	}
}

func TestRunsNeverSpanGapRefusalOrEpoch(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	refusal := newGap(6, 8, 8)
	refusal.Reason, refusal.Detail = wire.GapFormat, "v2"
	nextEpoch := newOffer(closures, 10, 12, 10)
	nextEpoch.Header.ID.Serial.Epoch = 2
	f.sendOffers(nextEpoch, newOffer(closures, 8, 10, 10), newOffer(closures, 4, 6, 10))
	f.sendGap(refusal)
	f.sendGap(newGap(1, 3, 4))
	f.sendOffers(newOffer(closures, 0, 1, 10))
	const runs = "delivered 1-1, skipped 3-4, delivered 5-6, refused 8-8 v2, delivered 9-10, delivered 1-12"
	f.expectClaims(runs)
	f.expectEntries("1 expired:3-4 6 version:8-8 10 12")
	f.commitThrough(10)
	f.RunFor(appliedDelay)
	const applied = "applied 1-1, applied 5-6, applied 9-10"
	f.expectClaims(applied)
	openInbox(t, f.fs.Crash(nil)).expectClaims(runs + ", " + applied)
}

func TestReleasedMessagesAreDeletedAndNeverApplied(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 4)...)
	f.expectClaims("delivered 1-4")
	var err error
	f.inbox.Commit(f.Now, Cursor{closures: {{Epoch: 1, First: 1, Last: 2, Disposition: Skipped}}}, nil, func(_ monotonic.Time, result error) { err = result })
	if err != nil || f.inbox.CountUncommitted() != 2 {
		t.Fatalf("Release returned %v and left %d entries, expected 2", err, f.inbox.CountUncommitted())
	}
	f.RunFor(commitDelay + appliedDelay)
	f.expectClaims("")

	f = openInbox(t, f.fs.Crash(nil))
	f.expectClaims("delivered 1-4")
	f.inbox.Subscribe(nil)
	f.expectEntries("deleted:1-2 3 4")
	f.commitThrough(3)
	f.RunFor(appliedDelay)
	f.expectClaims("applied 3-3")
}

func TestNewEpochPassesAnAbandonedChain(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	recovered := newOffer(closures, 1, 2, 10)
	recovered.Header.ID.Serial.Epoch = 2
	f.sendOffers(newOffer(closures, 0, 1, 10), newOffer(closures, 2, 3, 10), recovered)
	f.expectClaims("delivered 1-1, delivered 1-2")
	openInbox(t, f.fs).expectEntries("1 2")
}

func TestWideGapIsTrimmedAroundCompleteMessages(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 0, 1, 10), newOffer(closures, 3, 5, 10), newOffer(closures, 5, 6, 9000), newOffer(closures, 6, 9, 10))
	f.expectClaims("delivered 1-1")
	f.sendGap(newGap(0, 1, 11))
	f.expectClaims("skipped 2-3, delivered 4-5, skipped 6-6, delivered 7-9, skipped 10-11")
	if len(f.wants) != 2 || f.wants[1].Transfer != f.wants[0].Transfer || f.wants[1].Ranges != nil {
		t.Fatalf("wants = %v, expected a request and its cancellation", f.wants)
	}
	openInbox(t, f.fs).expectEntries("1 expired:2-3 5 expired:6-6 9 expired:10-11")
}

func TestLowerPredecessorFromAnotherRelayUnblocks(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 50, 60, 10))
	f.sendOffers(newOffer(closures, 0, 60, 10))
	f.expectClaims("delivered 1-60")
	openInbox(t, f.fs).expectEntries("60")
}

func TestLastRunsOutlastAPurge(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), func(config *Config) { config.Capabilities.ContentTypes = []string{"text/*"} })
	offers := newChain(closures, 1, 200)
	for index := 0; index < len(offers); index += 2 {
		offers[index].Header.ContentType = "text/plain"
	}
	f.sendOffers(offers...)
	if len(f.claims) != 200 {
		t.Fatalf("%d claims, expected 200", len(f.claims))
	}
	f.commitThrough(200)
	f.RunFor(appliedDelay)
	f.sendGap(&wire.Gap{Sender: closures, Epoch: 1, First: 1, Last: 200, Detail: wire.PurgedDetail})
	f.claims = nil
	f.inbox.Attach(f.Now, f.receiveMessage)
	// Every second run is also applied.
	if expected := minKeptRunCount * 3 / 2; len(f.claims) != expected || f.claims[0].First != 200-minKeptRunCount+1 {
		t.Fatalf("%d claims, expected %d for the last %d runs", len(f.claims), expected, minKeptRunCount)
	}
}

func TestRegistrationRetriesAndRepeatsClaims(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	f.expectClaims("delivered 1-2")
	f.sendMessage(wire.Registered{Incarnation: 4}.Append(nil))
	nonce := f.registers[0].Nonce
	if !slices.Equal(f.registers, []wire.Register{{Nonce: nonce}, {Nonce: nonce, Expected: 4}}) || f.incarnation != 0 || f.inbox.RegisteredAt() != 0 {
		t.Fatalf("registers = %v with incarnation %d", f.registers, f.incarnation)
	}
	f.sendMessage(wire.Registered{Accepted: true, Incarnation: 5}.Append(nil))
	f.expectClaims("delivered 1-2")
	f.sendMessage(wire.Registered{Incarnation: 4}.Append(nil))
	f.inbox.Attach(f.Now, f.receiveMessage)
	if len(f.registers) != 2 || f.incarnation != 5 || f.inbox.RegisteredAt() != f.Now {
		t.Fatalf("registers = %v with incarnation %d", f.registers, f.incarnation)
	}
}

func TestLargePayloadsArriveIntact(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	for index, size := range []uint32{65535, 65536, 65537, 4_000_000} {
		offer := newOffer(closures, uint64(index), uint64(index+1), size)
		f.sendOffers(offer)
		f.serveWant(generatePayload(offer.Header), size)
		f.expectClaims(fmt.Sprint("delivered 1-", index+1))
	}
	openInbox(t, f.fs.Crash(nil)).expectEntries("1 2 3 4")
	f.commitThrough(4)
	if size := f.fs.Size(); size > 2*minSegmentBytes {
		t.Fatalf("files take %d bytes after the commit", size)
	}
}

func TestTransfersAreLimitedAndResumeAfterAttach(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	var offers []*wire.Offer
	for sequence := range uint64(10) {
		offers = append(offers, newOffer(closures, sequence, sequence+1, 50_000))
	}
	f.sendOffers(offers...)
	if len(f.wants) != maxTransfersPerSender {
		t.Fatalf("%d wants, expected %d", len(f.wants), maxTransfersPerSender)
	}
	f.wants = f.wants[:1]
	data := generatePayload(offers[0].Header)
	f.serveWant(data, 11*chunkBytes)
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.inbox.HandleChunk(f.Now, 1, 11*chunkBytes, data[11*chunkBytes:])
	f.sendOffers(offers[0])
	expected := []wire.ByteRange{{Start: 11 * chunkBytes, End: 50_000}}
	if len(f.wants) != 1 || f.wants[0].Transfer <= maxTransfersPerSender || !slices.Equal(f.wants[0].Ranges, expected) {
		t.Fatalf("wants = %v, expected a new transfer of %v", f.wants, expected)
	}
}

func TestPayloadsOfSeveralSecondsAreFetchedInOrder(t *testing.T) {
	f, first := openInbox(t, store.NewMemFS()), newOffer(patches, 0, 1, minOpenTransferBytes)
	f.sendOffers(first, newOffer(patches, 1, 2, minOpenTransferBytes))
	if len(f.wants) != 1 {
		t.Fatalf("%d Wants, expected 1", len(f.wants))
	}
	f.serveWant(generatePayload(first.Header), minOpenTransferBytes)
	if len(f.wants) != 2 {
		t.Fatalf("%d Wants after the first payload, expected 2", len(f.wants))
	}
}

func TestSmallPayloadsHaveMoreTransfers(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	for sequence := range uint64(maxSmallTransfersPerSender + 1) {
		offer := newOffer(closures, sequence, sequence+1, 1000)
		offer.Encoding, offer.Payload = wire.Absent, nil
		f.sendOffers(offer)
	}
	if len(f.wants) != maxSmallTransfersPerSender {
		t.Errorf("%d wants, expected %d", len(f.wants), maxSmallTransfersPerSender)
	}
}

func TestDamagedPayloadIsFetchedAgain(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offer := newOffer(closures, 0, 1, 1500)
	offer.Payload[7]++
	f.sendOffers(offer)
	f.serveWant(offer.Payload, 1500)
	f.expectClaims("")
	f.serveWant(generatePayload(offer.Header), 1500)
	f.expectClaims("delivered 1-1")
	f.expectEntries("1")
}

func TestEqualPayloadsShareStorage(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	first, second := newOffer(closures, 0, 1, 9000), newOffer(closures, 1, 2, 9000)
	second.Header.Digest = first.Header.Digest
	f.sendOffers(first, second)
	f.serveWant(generatePayload(first.Header), 9000)
	f.expectClaims("delivered 1-2")
	f.commitThrough(1)
	if count, err := f.inbox.ReadPayload(second.Header.ID, 1000, make([]byte, 8000)); count != 8000 || err != nil {
		t.Fatalf("ReadPayload returned %d and %v", count, err)
	}
	if _, err := f.inbox.ReadPayload(first.Header.ID, 0, nil); !errors.Is(err, ErrNotStored) {
		t.Fatalf("ReadPayload of a committed message returned %v", err)
	}
}

func TestZstdNeedsFormatV2AndIsBounded(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	storetest.Require(t, err)
	offers := newChain(closures, 1, 2)
	offers[0].Encoding, offers[0].Payload = wire.Zstd, encoder.EncodeAll(offers[0].Payload, nil)
	offers[1].Encoding, offers[1].Payload = wire.Zstd, encoder.EncodeAll(make([]byte, 1<<20), nil)
	if err := openInbox(t, store.NewMemFS()).inbox.HandleMessage(1, encodeOffer(offers[0])); err == nil {
		t.Fatal("a v1 inbox accepted a compressed offer")
	}
	f := openInbox(t, store.NewMemFS(), func(config *Config) { config.Capabilities.MaxFormat = message.FormatV2 })
	f.sendOffers(offers...)
	f.expectEntries("1")
	if len(f.wants) != 1 {
		t.Fatalf("wants = %v, expected one for the oversized frame", f.wants)
	}
}

func TestDecoderVerdictPrecedesReceipt(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withDecoder(func(header *message.Header, reader io.Reader) error {
		data, err := io.ReadAll(reader)
		switch header.ID.Serial.Sequence {
		case 2:
			return errors.New("bad polygon")
		case 3:
			panic("index")
		}
		if message.ComputeDigest(data) != header.Digest {
			t.Errorf("the decoder read other bytes for %s", header.ID)
		}
		return err
	}))
	large := newOffer(closures, 3, 4, 100_000)
	f.sendOffers(append(newChain(closures, 1, 3), large)...)
	f.serveWant(generatePayload(large.Header), 100_000)
	f.expectClaims("delivered 1-1, refused 2-2 decoder: bad polygon, refused 3-3 decoder: panic: index, delivered 4-4")
	f.expectEntries("1 version:2-2 version:3-3 4")
}

func TestUnavailableDecoderDelaysOnlyItsSender(t *testing.T) {
	isAvailable := false
	f := openInbox(t, store.NewMemFS(), withDecoder(func(header *message.Header, _ io.Reader) error {
		if header.ID.Sender == closures && !isAvailable {
			return fmt.Errorf("dial: %w", ErrDecoderUnavailable)
		}
		return nil
	}))
	f.sendOffers(append(newChain(closures, 1, 20), newOffer(closures, 20, 21, 0), newOffer(patches, 0, 99, 10))...)
	f.sendGap(newGap(0, 1, 21))
	f.RunFor(time.Minute)
	f.expectClaims("delivered 1-99")
	isAvailable = true
	f.RunFor(decoderRetryDelay)
	if entries := openInbox(t, f.fs).readEntries(); len(entries) != 22 || strings.Contains(strings.Join(entries, ""), ":") {
		t.Fatalf("entries = %v, expected 22 messages", entries)
	}
}

func TestSafetyMessagesOvertakeOtherSenders(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	urgent := newOffer(closures, 10, 20, 10)
	urgent.Header.Priority = message.Safety
	f.sendOffers(append(newChain(patches, 1, 3), newOffer(closures, 0, 10, 10), urgent)...)
	f.expectEntries("10 20 1 2 3")
}

func TestCommitRidesOnNextSync(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	result := errors.New("the commit did not finish")
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(1)}, []byte("state"), func(_ monotonic.Time, err error) { result = err })
	f.RunFor(commitDelay - 1)
	f.expectClaims("delivered 1-2")
	openInbox(t, f.fs.Crash(nil)).expectEntries("1 2")
	f.sendOffers(newOffer(closures, 2, 3, 10))
	storetest.Require(t, result)
	f.expectClaims("delivered 1-3, applied 1-1")
	restarted := openInbox(t, f.fs.Crash(nil))
	restarted.expectEntries("2 3")
	if _, state := restarted.inbox.GetCommitted(); string(state) != "state" {
		t.Fatalf("state = %q", state)
	}
	restarted.inbox.Commit(f.Now, Cursor{closures: handleThrough(2)}, nil, nil)
	storetest.Require(t, restarted.inbox.Close())
	openInbox(t, restarted.fs.Crash(nil)).expectEntries("3")
}

func TestInvalidCommitIsRejected(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	var failures []string
	record := func(_ monotonic.Time, err error) { failures = append(failures, fmt.Sprint(err)) }
	f.inbox.Commit(f.Now, nil, make([]byte, MaxStateBytes+1), record)
	f.inbox.Commit(f.Now, Cursor{"no-site": handleThrough(1)}, nil, record)
	if len(failures) != 2 || !strings.Contains(failures[0], "1048577") || !strings.Contains(failures[1], "no-site") {
		t.Fatalf("errors = %q", failures)
	}
}

func TestCursorAheadOfWipedDisk(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Subscribe(Cursor{closures: handleThrough(5)})
	f.commitThrough(5)
	f.sendOffers(newChain(closures, 1, 2)...)
	f.sendGap(newGap(2, 3, 7))
	f.sendOffers(newOffer(closures, 7, 8, 10))
	f.expectClaims("delivered 1-2, skipped 3-7, applied 1-2, delivered 8-8")
	f.expectEntries("expired:6-7 8")
}

func TestCursorBehindCommitGetsDeletedNotice(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 5)...)
	f.commitThrough(3)
	f.inbox.Subscribe(Cursor{closures: handleThrough(1)})
	f.expectEntries("deleted:2-3 4 5")
}

func TestInvalidMessagesAreProtocolErrors(t *testing.T) {
	falseEmpty := newOffer(closures, 0, 1, 0)
	falseEmpty.Header.Digest[0]++
	for name, data := range map[string][]byte{
		"empty":                 nil,
		"other type":            wire.Poll{}.Append(nil),
		"truncated":             encodeOffer(newOffer(closures, 0, 1, 0))[:9],
		"its own predecessor":   encodeOffer(newOffer(closures, 3, 3, 10)),
		"digest of empty":       encodeOffer(falseEmpty),
		"gap before its origin": newGap(9, 2, 3).Append(nil),
	} {
		if err := openInbox(t, store.NewMemFS()).inbox.HandleMessage(1, data); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func BenchmarkDeliverAndCommit(b *testing.B) {
	f := openInbox(b, store.NewMemFS())
	f.inbox.Attach(f.Now, func([]byte, bool) {})
	offer := newOffer(closures, 0, 1, 1024)
	var data []byte
	b.ReportAllocs()
	for sequence := uint64(1); b.Loop(); sequence++ {
		offer.Previous, offer.Header.ID.Serial = newSerial(sequence-1), newSerial(sequence)
		data = append(offer.AppendPrefix(data[:0]), offer.Payload...)
		f.sendMessage(data)
		f.RunFor(0)
		f.inbox.Next()
		if sequence%100 == 0 {
			f.commitThrough(sequence)
		}
	}
}

func TestEveryRunIsReportedAsAppliedHoweverManyGapsFollow(t *testing.T) {
	const messageCount = 2 * minKeptRunCount
	f := openInbox(t, store.NewMemFS())
	for sequence := uint64(1); sequence < 2*messageCount; sequence += 2 {
		f.sendOffers(newOffer(closures, sequence-1, sequence, 10))
		f.sendGap(newGap(sequence, sequence+1, sequence+1))
	}
	f.readEntries()
	f.claims = nil
	f.commitThrough(2 * messageCount)
	f.RunFor(appliedDelay)
	if len(f.claims) != messageCount {
		t.Errorf("%d claims after the commit, expected one Applied claim for each of %d messages", len(f.claims), messageCount)
	}
}
