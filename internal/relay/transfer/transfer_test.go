package transfer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// fixture is a relay without sources, and the peer to which it uploads. Its disk works only while the driver runs.
type fixture struct {
	*storetest.Driver
	t        *testing.T
	payloads *Payloads
	uploads  *Uploads
	isAwake  bool
	// received has the bytes of each transfer, and order the transfer of each chunk.
	received map[uint64][]byte
	order    []uint64
	rejected []uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Driver: storetest.NewDriver(), t: t, received: map[uint64][]byte{}}
	payloadStore, err := payload.OpenStore(f.Now, payload.StoreConfig{FS: store.NewMemFS(), Submit: f.Submit, CacheBytes: 1 << 20})
	storetest.Require(t, err)
	f.Advance = payloadStore.Advance
	f.payloads = New(Config{Store: payloadStore, ListSources: func(monotonic.Time, wire.FeedKey) []*link.Link { return nil }})
	f.uploads = f.payloads.NewUploads(f)
	return f
}

func (f *fixture) SendChunk(_ link.Class, transfer, offset uint64, data []byte) {
	f.received[transfer], f.order = append(f.received[transfer], data...), append(f.order, transfer)
}

func (f *fixture) Wake(link.Class) { f.isAwake = true }

func (f *fixture) produceAll() {
	for f.isAwake {
		f.isAwake = f.uploads.Produce(f.Now, link.Bulk)
	}
}

// retainBlob returns an empty blob and the payload that belongs in it.
func (f *fixture) retainBlob(seed uint64, size int) (*payload.Blob, []byte) {
	data := storetest.GenerateBytes(seed, size)
	return f.payloads.Store().Retain(message.ComputeDigest(data), uint32(size)), data
}

func (f *fixture) handlePull(request wire.Pull) error {
	return f.uploads.handlePull(request, func() { f.rejected = append(f.rejected, request.Transfer) })
}

func (f *fixture) pullRanges(transfer uint64, blob *payload.Blob, ranges ...wire.ByteRange) error {
	return f.handlePull(wire.Pull{Transfer: transfer, Digest: blob.Digest(), Class: uint8(link.Bulk), Ranges: ranges})
}

func TestUploadForwardsBytesBeforeThePayloadIsComplete(t *testing.T) {
	f := newFixture(t)
	blob, data := f.retainBlob(1, 50_000)
	storetest.Require(t, f.pullRanges(1, blob, wire.ByteRange{Start: 100, End: 50_000}))
	for start := 0; start < len(data); start += 10_000 {
		f.produceAll()
		if f.payloads.pulls[blob] == nil {
			t.Fatalf("nothing pulls the missing bytes at offset %d", start)
		}
		f.payloads.Write(nil, blob, uint32(start), data[start:start+10_000])
		f.produceAll()
		if !bytes.Equal(f.received[1], data[100:start+10_000]) {
			t.Fatalf("the peer has %d bytes after %d were written", len(f.received[1]), start+10_000)
		}
	}
	if count := f.uploads.Len() + len(f.payloads.pulls) + len(f.payloads.blocked) + len(f.payloads.active); count != 0 {
		t.Errorf("%d uploads and pulls remain", count)
	}
}

func TestEqualUploadsEndInOrderAndAPullReplacesTheEarlierOne(t *testing.T) {
	f := newFixture(t)
	blob, data := f.retainBlob(1, 2*blockBytes)
	f.payloads.Write(nil, blob, 0, data)
	for _, transfer := range []uint64{1, 1, 2, 3} {
		storetest.Require(t, f.pullRanges(transfer, blob, wire.ByteRange{End: blob.Size()}))
	}
	storetest.Require(t, f.pullRanges(3, blob))
	f.produceAll()
	if !slices.Equal(f.order, []uint64{1, 1, 2, 2}) {
		t.Errorf("chunks of transfers %v, expected all of 1 and then all of 2", f.order)
	}
}

func TestSmallPayloadsPrecedeLargeOnes(t *testing.T) {
	f := newFixture(t)
	for index, size := range []int{2 * blockBytes, 1000, blockBytes} {
		blob, data := f.retainBlob(uint64(index), size)
		f.payloads.Write(nil, blob, 0, data)
		storetest.Require(t, f.pullRanges(uint64(index+1), blob, wire.ByteRange{End: blob.Size()}))
	}
	f.produceAll()
	if !slices.Equal(f.order, []uint64{2, 3, 1, 1}) {
		t.Errorf("chunks of transfers %v, expected 2 and 3 before 1", f.order)
	}
}

func TestCancelAndReleaseLeaveNoState(t *testing.T) {
	f := newFixture(t)
	blob, _ := f.retainBlob(1, 100)
	storetest.Require(t, f.pullRanges(1, blob, wire.ByteRange{End: 100}))
	f.produceAll()
	f.uploads.CancelAll()
	f.payloads.Release(f.Now, blob.Digest())
	if count := len(f.payloads.pulls) + len(f.payloads.blocked) + len(f.payloads.active); count != 0 {
		t.Errorf("%d uploads and pulls remain", count)
	}
}

func TestInvalidPullsAreRejected(t *testing.T) {
	f := newFixture(t)
	blob, _ := f.retainBlob(1, 100)
	ranges := slices.Repeat([]wire.ByteRange{{End: 1}}, maxRangeCount)
	storetest.Require(t, f.pullRanges(1, blob, ranges...))
	for name, err := range map[string]error{
		"a range beyond the payload": f.pullRanges(2, blob, wire.ByteRange{End: 101}),
		"too many ranges in total":   f.pullRanges(2, blob, wire.ByteRange{End: 1}),
		"an unknown class":           f.handlePull(wire.Pull{Class: uint8(link.ClassCount)}),
	} {
		if err == nil {
			t.Errorf("a pull with %s was accepted", name)
		}
	}
}

func TestStalledDiskBoundsBufferedBytesAndKeepsRoomForSmallPayloads(t *testing.T) {
	const size, maxAcceptedCount = 8 << 20, 13
	f := newFixture(t)
	data := make([]byte, size)
	var blob *payload.Blob
	for count := 0; blob == nil || blob.IsComplete(); count++ {
		if count > maxAcceptedCount {
			t.Fatalf("%d payloads of %d bytes wait for the disk", count, size)
		}
		data[0]++
		blob = f.payloads.Store().Retain(message.ComputeDigest(data), size)
		f.payloads.Write(nil, blob, 0, data)
	}
	closure, content := f.retainBlob(1, 1024)
	f.payloads.Write(nil, closure, 0, content)
	if !closure.IsComplete() {
		t.Error("a small payload was dropped")
	}
	f.RunFor(0)
	f.payloads.Write(nil, blob, 0, data)
	if !blob.IsComplete() {
		t.Error("a large payload was dropped after the disk had caught up")
	}
}

func TestPullBeyondTheLimitIsRejectedWithoutAnError(t *testing.T) {
	f := newFixture(t)
	blob, _ := f.retainBlob(1, 100)
	f.uploads.list = slices.Repeat([]*Upload{{Transfer: 1}}, maxUploadCount)
	storetest.Require(t, f.pullRanges(2, blob, wire.ByteRange{End: 100}))
	if !slices.Equal(f.rejected, []uint64{2}) {
		t.Errorf("rejected transfers %v, expected transfer 2", f.rejected)
	}
}
