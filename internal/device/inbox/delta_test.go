package inbox

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/delta"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const versionBytes = 3 << 20

// deltaFixture is an inbox whose relay sends deltas.
type deltaFixture struct {
	*fixture
	deltaWants []wire.DeltaWant
}

func openDeltaInbox(t *testing.T, fs *store.MemFS) *deltaFixture {
	f := &deltaFixture{fixture: openInbox(t, fs, func(config *Config) { config.KeepsDeltaBases = true })}
	f.inbox.SetPayloadDeltas(true)
	f.attach()
	f.claims = nil
	return f
}

func (f *deltaFixture) attach() {
	f.deltaWants = nil
	f.inbox.Attach(f.Now, func(data []byte, isUrgent bool) {
		if wire.GetType(data) != wire.TypeDeltaWant {
			f.receiveMessage(data, isUrgent)
			return
		}
		storetest.Require(f.t, wire.Handle(data, wire.ReadDeltaWant, func(want wire.DeltaWant) error {
			f.deltaWants, f.wants = append(f.deltaWants, want), append(f.wants, want.Want)
			return nil
		}))
	})
	f.RunFor(0)
}

// generateVersion returns a payload that differs from the other versions in 20,000 bytes.
func generateVersion(number uint64) []byte {
	data := storetest.GenerateBytes(0, versionBytes)
	copy(data[versionBytes/2:], storetest.GenerateBytes(number, 20_000))
	return data
}

func (f *deltaFixture) offerVersion(series string, sequence uint64, data []byte) {
	f.sendOffers(&wire.Offer{Previous: newSerial(sequence - 1), Header: &message.Header{
		ID: message.ID{Sender: closures, Serial: newSerial(sequence)}, Priority: message.Bulk, MinFormat: message.FormatV1,
		Size: uint32(len(data)), Digest: message.ComputeDigest(data), Subject: fmt.Sprint(series, "@", sequence),
	}})
}

// openWithBase returns an inbox that was restarted after its application had committed version 1.
func openWithBase(t *testing.T) *deltaFixture {
	f := openDeltaInbox(t, store.NewMemFS())
	f.offerVersion("map", 1, generateVersion(1))
	f.serveWant(generateVersion(1), versionBytes)
	f.commitThrough(1)
	f.RunFor(2 * partialPayloadLifetime)
	return openDeltaInbox(t, f.fs.Crash(nil))
}

// offerDelta answers the last DeltaWant.
func (f *deltaFixture) offerDelta(encoded []byte) {
	f.t.Helper()
	if len(f.deltaWants) == 0 {
		f.t.Fatalf("the wants are %v, expected one for a delta", f.wants)
	}
	offer := wire.DeltaOffer{Transfer: f.deltaWants[len(f.deltaWants)-1].Transfer}
	if encoded != nil {
		offer.Delta = wire.DeltaReference{Size: uint32(len(encoded)), Digest: message.ComputeDigest(encoded)}
	}
	f.sendMessage(offer.Append(nil))
	f.RunFor(0)
}

func (f *deltaFixture) expectPayload(sequence uint64, expected []byte) {
	f.t.Helper()
	f.expectClaims(fmt.Sprintf("delivered 1-%d", sequence))
	actual := make([]byte, len(expected))
	if count, err := f.inbox.ReadPayload(message.ID{Sender: closures, Serial: newSerial(sequence)}, 0, actual); !bytes.Equal(actual[:count], expected) {
		f.t.Fatalf("the payload of message %d differs; read %d bytes, error %v", sequence, count, err)
	}
}

func TestDeltaRebuildsAVersionFromACommittedBaseWithinTheWriteBuffer(t *testing.T) {
	f := openWithBase(t)
	maxBufferedBytes := 0
	f.fs.SetHook(func(store.Operation, string) { maxBufferedBytes = max(maxBufferedBytes, f.inbox.log.BufferedBytes()) })
	for sequence := uint64(2); sequence <= 6; sequence++ {
		base, target := generateVersion(sequence-1), generateVersion(sequence)
		f.offerVersion("map", sequence, target)
		encoded := delta.Encode(base, target)
		f.offerDelta(encoded)
		if actual := f.deltaWants[len(f.deltaWants)-1].Base; actual != message.ComputeDigest(base) {
			t.Fatalf("the base of version %d is %s, expected the previous version", sequence, actual)
		}
		f.serveWant(encoded, versionBytes)
		f.expectPayload(sequence, target)
		f.commitThrough(sequence)
		f.RunFor(2 * appliedDelay)
		f.claims = nil
	}
	if counters := f.inbox.Counters(); counters.RebuildCount != 5 || counters.PayloadBytes > versionBytes/20 || maxBufferedBytes > minBufferBytes {
		t.Errorf("the counters are %+v, and %d bytes waited for the disk", counters, maxBufferedBytes)
	}
	if size := f.fs.Size(); size > 3*versionBytes {
		t.Errorf("the disk has %d bytes, expected about one version of %d", size, versionBytes)
	}
}

func TestUnusableDeltaIsNotConfirmedAndTheWholeVersionFollows(t *testing.T) {
	base, target := generateVersion(1), generateVersion(2)
	valid := delta.Encode(base, target)
	for name, serveDelta := range map[string]func(*deltaFixture){
		"no delta": func(f *deltaFixture) { f.offerDelta(nil) },
		"a withdrawn delta": func(f *deltaFixture) {
			f.offerDelta(valid)
			f.serveWant(valid, chunkBytes)
			f.offerDelta(nil)
		},
		"chunks that differ from the offer": func(f *deltaFixture) {
			f.offerDelta(valid)
			f.serveWant(make([]byte, len(valid)), versionBytes)
		},
		"the delta of another version": func(f *deltaFixture) { f.serveWholeDelta(delta.Encode(base, generateVersion(3))) },
		"a truncated delta":            func(f *deltaFixture) { f.serveWholeDelta(valid[:len(valid)/2]) },
		"an unreadable base": func(f *deltaFixture) {
			f.offerDelta(valid)
			f.fs.SetReadError(syscall.EIO)
			f.serveWant(valid, versionBytes)
			f.fs.SetReadError(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := openWithBase(t)
			f.offerVersion("map", 2, target)
			serveDelta(f)
			f.expectClaims("")
			if last := f.wants[len(f.wants)-1]; last.Transfer == f.deltaWants[len(f.deltaWants)-1].Transfer {
				t.Fatalf("the last want is %v, expected one for the whole payload", last)
			}
			f.serveWant(target, versionBytes)
			f.expectPayload(2, target)
		})
	}
}

func (f *deltaFixture) serveWholeDelta(encoded []byte) {
	f.offerDelta(encoded)
	f.serveWant(encoded, versionBytes)
}

func TestAnotherRelayResumesADelta(t *testing.T) {
	f := openWithBase(t)
	target := generateVersion(2)
	encoded := delta.Encode(generateVersion(1), target)
	f.offerVersion("map", 2, target)
	f.offerDelta(encoded)
	firstBytes := f.serveWant(encoded, 10*chunkBytes)
	f.attach()
	f.claims = nil
	f.offerVersion("map", 2, target)
	f.offerDelta(encoded)
	if actual := firstBytes + f.serveWant(encoded, versionBytes); actual != len(encoded) {
		t.Errorf("the relays sent %d bytes of a delta of %d", actual, len(encoded))
	}
	f.expectPayload(2, target)
}

func TestOldestBasesAreDeletedAndAFullDiskDeletesAll(t *testing.T) {
	f := openDeltaInbox(t, store.NewMemFS())
	const count = maxBaseCount + 2
	for sequence := uint64(1); sequence <= count; sequence++ {
		data := storetest.GenerateBytes(sequence, delta.MinPayloadBytes)
		f.offerVersion(fmt.Sprint("map", sequence), sequence, data)
		f.serveWant(data, versionBytes)
	}
	f.commitThrough(count)
	f = openDeltaInbox(t, f.fs.Crash(nil))
	bases := slices.Clone(f.inbox.bases.list)
	if len(bases) != maxBaseCount || bases[0].series.name != "map3" {
		t.Fatalf("the bases are %v, expected map3 and the later ones", bases)
	}
	f.fs.SetWriteError(syscall.ENOSPC)
	f.sendOffers(newOffer(closures, count, count+1, 100))
	if slices.ContainsFunc(bases, func(kept keptBase) bool { return f.inbox.payloads.Find(kept.blob.Digest()) != nil }) {
		t.Error("a base remains on a full disk")
	}
}

func TestRebuildOnAFullDiskGivesWayToTheWholeVersion(t *testing.T) {
	f := openWithBase(t)
	target := generateVersion(2)
	encoded := delta.Encode(generateVersion(1), target)
	f.offerVersion("map", 2, target)
	f.offerDelta(encoded)
	f.fs.SetWriteError(syscall.ENOSPC)
	f.serveWant(encoded, versionBytes)
	if f.RunFor(time.Second); len(f.inbox.transfers.rebuilds) > 0 {
		t.Fatal("a rebuild keeps its base on a full disk")
	}
	f.expectClaims("")
	f.fs.SetWriteError(nil)
	f.RunFor(time.Minute)
	f.claims = nil
	f.offerVersion("map", 2, target)
	f.serveWant(target, versionBytes)
	f.expectPayload(2, target)
}
