package inbox

import (
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestFlippedBitIsRefetched(t *testing.T) {
	for name, isRestarted := range map[string]bool{"found at open": true, "found by the application": false} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS())
			f.inbox.subscriber.cachedBytes = maxCachedBytes // The application is far behind, so it reads from the disk.
			offers := newChain(closures, 1, 100)
			f.sendOffers(offers...)
			f.sendGap(newGap(100, 101, 101))
			storetest.FlipBit(t, f.fs, offers[49].Payload)
			attachCount := 2
			f.claims = nil
			if isRestarted {
				f, attachCount = openInbox(t, f.fs), 1
			}
			if count := len(f.readEntries()); count != 49 || f.inbox.Counters().CorruptionCount != 1 {
				t.Fatalf("%d entries with counters %+v, expected 49 and one corruption", count, f.inbox.Counters())
			}
			f.RunFor(0)
			f.expectLastAttach(attachCount, 49)
			f.expectClaims("delivered 1-49")
			// Even if the message has expired meanwhile, the later ones are kept.
			f.sendGap(newGap(49, 50, 101))
			f.expectClaims("skipped 50-50, delivered 51-100, skipped 101-101")
			if entries := openInbox(t, f.fs).readEntries(); len(entries) != 101 || entries[49] != "expired:50-50" {
				t.Fatalf("entries = %v", entries)
			}
		})
	}
}

func TestCorruptExtentIsRefetchedAndHandedOverAgain(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offer := newOffer(closures, 0, 1, 4*blockBytes)
	data := generatePayload(offer.Header)
	f.sendOffers(offer, newOffer(closures, 1, 2, 10))
	f.serveWant(data, 4*blockBytes)
	storetest.FlipBit(t, f.fs, data[blockBytes:][:32])
	next, _ := f.inbox.Next()
	if _, err := f.inbox.ReadPayload(next.ID(), 0, make([]byte, len(data))); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("ReadPayload returned %v, expected ErrCorrupt", err)
	}
	f.expectEntries("")
	f.RunFor(0)
	f.expectLastAttach(2, 0)
	f.sendOffers(offer)
	if sentBytes := f.serveWant(data, 4*blockBytes); sentBytes != blockBytes {
		t.Fatalf("fetched %d bytes, expected one block", sentBytes)
	}
	f.expectEntries("1 2")
	openInbox(t, f.fs).expectEntries("1 2")
}

func TestCorruptionDuringDecodingIsNoRefusal(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withDecoder(func(_ *message.Header, reader io.Reader) error {
		_, err := io.Copy(io.Discard, reader)
		return err
	}))
	offer := newOffer(closures, 0, 1, 4*blockBytes)
	data := generatePayload(offer.Header)
	f.sendOffers(offer)
	f.serveWant(data, 3*blockBytes)
	f.RunFor(time.Second)
	storetest.FlipBit(t, f.fs, data[:32])
	f.serveWant(data, 4*blockBytes)
	f.expectLastAttach(2, 0)
	f.sendOffers(offer)
	f.serveWant(data, 4*blockBytes)
	f.expectClaims("delivered 1-1")
}

func TestCorruptCheckpointRestartsTheSender(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	large := newOffer(closures, 1, 2, 2*minSegmentBytes)
	f.sendOffers(newOffer(closures, 0, 1, 10), large, newOffer(closures, 2, 3, 10))
	f.serveWant(generatePayload(large.Header), 2*minSegmentBytes)
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(2)}, []byte("application state"), nil)
	f.RunFor(time.Minute)
	storetest.Require(t, f.inbox.Close())
	storetest.FlipBit(t, f.fs, []byte("application state"))
	f = openInbox(t, f.fs)
	f.sendGap(newGap(0, 1, 2))
	if entries := f.readEntries(); !slices.Equal(entries[len(entries)-1:], []string{"3"}) || f.inbox.Counters().CorruptionCount != 1 {
		t.Fatalf("entries = %v with counters %+v", entries, f.inbox.Counters())
	}
}

func TestFailingDiskKeepsMessagePendingAcrossRestart(t *testing.T) {
	for name, setError := range map[string]func(*store.MemFS, error){"write": (*store.MemFS).SetWriteError, "sync": (*store.MemFS).SetSyncError} {
		t.Run(name, func(t *testing.T) {
			const size = 4_000_000
			f := openInbox(t, store.NewMemFS())
			offer := newOffer(closures, 1, 2, size)
			data := generatePayload(offer.Header)
			f.sendOffers(newOffer(closures, 0, 1, 10), offer)
			f.serveWant(data, size/2)
			setError(f.fs, syscall.ENOSPC)
			f.serveWant(data, size)
			var commitErr error
			f.inbox.Commit(f.Now, nil, nil, func(_ monotonic.Time, err error) { commitErr = err })
			f.RunFor(time.Minute)
			f.expectClaims("delivered 1-1")
			if !f.inbox.IsStorageFailed() || !errors.Is(commitErr, syscall.ENOSPC) || f.inbox.log.BufferedBytes() > minBufferBytes {
				t.Fatalf("IsStorageFailed = %t, commit error %v, %d buffered bytes", f.inbox.IsStorageFailed(), commitErr, f.inbox.log.BufferedBytes())
			}

			fs := f.fs.Clone()
			setError(fs, syscall.ENOSPC)
			f = openInbox(t, fs)
			f.sendOffers(offer)
			f.RunFor(time.Minute)
			f.expectEntries("1")
			setError(fs, nil)
			f.RunFor(2 * time.Second)
			f.expectLastAttach(2, 1)
			f.sendOffers(offer)
			if sentBytes := f.serveWant(data, size); sentBytes > size*6/10 || f.inbox.IsStorageFailed() {
				t.Fatalf("fetched %d of %d bytes again, and IsStorageFailed = %t", sentBytes, size, f.inbox.IsStorageFailed())
			}
			openInbox(t, fs.Crash(nil)).expectEntries("1 2")
		})
	}
}

func TestSlowDiskDropsBulkButNotSafety(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	bulk, urgent := newOffer(patches, 0, 1, 4<<20), newOffer(closures, 0, 1, 1024)
	urgent.Header.Priority = message.Safety
	f.sendOffers(bulk)
	data := generatePayload(bulk.Header)
	for offset := 0; offset < len(data); offset += 1024 {
		f.inbox.HandleChunk(f.Now, f.wants[0].Transfer, uint64(offset), data[offset:offset+1024])
		f.Advance(f.Now) // No job runs.
	}
	if buffered := f.inbox.log.BufferedBytes(); buffered > minBufferBytes+2*blockBytes || !f.inbox.IsCongested() || len(f.attaches) != 1 {
		t.Fatalf("%d buffered bytes and %d attaches", buffered, len(f.attaches))
	}
	f.sendOffers(urgent)
	f.expectLastAttach(2, 1)
}

func TestBacklogBoundReservesRoomForSafety(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), func(config *Config) { config.MaxBacklog = 16 })
	urgent := newOffer(patches, 0, 50, 10)
	urgent.Header.Priority = message.Safety
	f.sendOffers(append(newChain(closures, 1, 20), urgent)...)
	f.RunFor(time.Hour)
	f.expectClaims("delivered 1-16, delivered 1-50")
	if !f.inbox.IsStorageFailed() || len(f.attaches) != 1 {
		t.Fatalf("IsStorageFailed = %t after %d attaches", f.inbox.IsStorageFailed(), len(f.attaches))
	}
	f.commitThrough(16)
	if f.inbox.IsStorageFailed() || len(f.attaches) != 2 {
		t.Fatalf("IsStorageFailed = %t after %d attaches", f.inbox.IsStorageFailed(), len(f.attaches))
	}
}

func TestDiskUseStaysFlatBesideAnUncommittedSender(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	for round := range uint64(100) {
		f.sendOffers(newOffer(patches, round, round+1, 100))
		for sequence := round * 50; sequence < round*50+50; sequence++ {
			f.sendOffers(newOffer(closures, sequence, sequence+1, 2000))
		}
		f.commitThrough(round*50 + 50)
		if f.fs.Size() > 5*minSegmentBytes {
			t.Fatalf("files take %d bytes in round %d", f.fs.Size(), round)
		}
	}
	if count := len(openInbox(t, f.fs.Crash(nil)).readEntries()); count != 100 {
		t.Fatalf("%d entries, expected the 100 uncommitted ones", count)
	}
}

func TestRecordsMatchGoldenBytes(t *testing.T) {
	const sender = "0b73302f636c6f7375726573"
	expected := []string{
		"02" + "01" + "0000" + sender + "0101" + "010103" + "7ec06a05dfdb0b5918cd2d3c21bd1def1bb11bacd242cf8ab0d7710d6e744318" + "0000" + "2c38ea",
		"03" + "0101" + sender + "010203" + "0000",
		"04" + "01" + sender + "0103" + "0103" + "0000" + "02" + "0001010100" + "0001020303" + "7374617465",
	}
	expected = append(expected, "10"+strings.Repeat("00", paddingBytes), expected[2])
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newOffer(closures, 0, 1, 3))
	f.sendGap(newGap(1, 2, 3))
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(3)}, []byte("state"), nil)
	if actual := f.closeAndListRecords(); !slices.Equal(actual, expected) {
		t.Fatalf("records = %q, expected %q", actual, expected)
	}
}

func TestRefetchRecordsMatchGoldenBytes(t *testing.T) {
	const sender = "0b73302f636c6f7375726573"
	f := openWipedInbox(t, 1)
	offer := newOffer(closures, 0, 1, 3)
	offer.Encoding, offer.Payload = wire.Absent, nil
	f.sendOffers(offer)
	actual := f.closeAndListRecords()
	for _, expected := range []string{
		"05" + "00" + "0000" + sender + "0101" + "010103" + "7ec06a05dfdb0b5918cd2d3c21bd1def1bb11bacd242cf8ab0d7710d6e744318" + "0000",
		"03" + "0000" + sender + "010101" + "00" + "09636f6d6d6974746564",
	} {
		if !slices.Contains(actual, expected) {
			t.Errorf("records = %q, expected %q among them", actual, expected)
		}
	}
}

// closeAndListRecords returns the kind and body of each record, in hexadecimal.
func (f *fixture) closeAndListRecords() (actual []string) {
	t := f.t
	storetest.Require(t, f.inbox.Close())
	log, records, err := store.Open(store.Config{FS: f.fs, Name: "inbox"})
	storetest.Require(t, err)
	for _, record := range records {
		body, err := log.Read(record, nil)
		storetest.Require(t, err)
		actual = append(actual, hex.EncodeToString(append([]byte{record.Kind()}, body...)))
	}
	return actual
}

func FuzzHandleMessage(f *testing.F) {
	f.Add(encodeOffer(newOffer(closures, 2, 3, 10)), newGap(0, 1, 5).Append(nil), encodeOffer(newOffer(closures, 5, 6, 9000)))
	f.Add(newGap(3, 4, 4).Append(nil), encodeOffer(newOffer(closures, 0, 3, 0)), wire.Registered{}.Append(nil))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		opened := openInbox(t, store.NewMemFS(), func(config *Config) { config.Capabilities.MaxFormat = message.FormatV2 })
		for _, data := range [][]byte{first, second, third} {
			_ = opened.inbox.HandleMessage(opened.Now, data) // Most inputs are invalid.
			opened.inbox.HandleChunk(opened.Now, 1, 0, data)
			opened.RunFor(time.Second)
		}
		opened.inbox.Attach(opened.Now, opened.receiveMessage)
		recovered := openInbox(t, opened.fs.Crash(nil)).attaches[0].Resolved
		for _, id := range opened.attaches[len(opened.attaches)-1].Resolved {
			if !slices.Contains(recovered, id) {
				t.Fatalf("%s was confirmed, but recovery has %v", id, recovered)
			}
		}
	})
}

func FuzzRecoverRecord(f *testing.F) {
	f.Add(kindMessage, encodeOffer(newOffer(closures, 0, 1, 10))[1:])
	f.Add(kindGap, newGap(0, 1, 2).Append(nil)[1:])
	f.Add(kindGap, newGap(0, 0, 0).Append(nil)[1:])
	f.Add(kindCheckpoint, (&senderCheckpoint{sender: closures, deleted: newSerial(4)}).appendTo([]byte{1}))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		fs := store.NewMemFS()
		log, _, err := store.Open(store.Config{FS: fs, Name: logName})
		storetest.Require(t, err)
		log.Append(kind, body)
		storetest.Require(t, log.Close())
		opened := openInbox(t, fs)
		opened.sendOffers(newOffer(patches, 0, 1, 10))
		for opened.inbox.HasEntries() {
			opened.inbox.Next()
		}
	})
}

func TestRestartDeletesThePayloadOfACommittedMessage(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	committed, uncommitted := newOffer(closures, 0, 1, 50_000), newOffer(closures, 1, 2, 50_000)
	for _, offer := range []*wire.Offer{committed, uncommitted} {
		f.sendOffers(offer)
		f.serveWant(generatePayload(offer.Header), 50_000)
	}
	f.expectEntries("1 2")
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(1)}, nil, nil)
	f.RunFor(time.Minute)
	// Both payloads are still in the active segment.
	f = openInbox(t, f.fs.Crash(nil))
	if f.inbox.payloads.Find(committed.Header.Digest) != nil || f.inbox.payloads.Find(uncommitted.Header.Digest) == nil {
		t.Error("expected only the payload of the uncommitted message after the restart")
	}
}
