package transfer

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// startUpload requests a stored payload of blockCount blocks. A relay's pull has no sender.
func (f *fixture) startUpload(transfer uint64, sender message.Sender, blockCount int) {
	blob, data := f.retainBlob(transfer, blockCount*blockBytes)
	f.payloads.Write(nil, blob, 0, data)
	upload := &Upload{Transfer: transfer, Blob: blob, Class: link.Bulk, Ranges: []wire.ByteRange{{End: blob.Size()}}}
	if sender != "" {
		upload.ID = message.ID{Sender: sender, Serial: message.Serial{Epoch: 1, Sequence: transfer}}
	}
	storetest.Require(f.t, f.uploads.Start(upload))
}

func TestUploadsFollowEachSendersOrderAndAShortOneOfAnotherSenderPasses(t *testing.T) {
	f := newFixture(t)
	f.startUpload(1, "s/maps", 4)
	f.startUpload(2, "s/maps", 2)
	f.startUpload(3, "s/orders", 3)
	f.produceAll()
	if expected := []uint64{3, 3, 3, 1, 1, 1, 1, 2, 2}; !slices.Equal(f.order, expected) {
		t.Errorf("chunks of transfers %v, expected %v", f.order, expected)
	}
}

func TestShortUploadsDoNotStarveALongOne(t *testing.T) {
	const longBlockCount = 16
	f := newFixture(t)
	f.startUpload(1, "s/maps", longBlockCount)
	for transfer := uint64(2); len(f.received[1]) < longBlockCount*blockBytes; transfer++ {
		if len(f.order) > 2*longBlockCount {
			t.Fatalf("the long upload is incomplete after chunks of transfers %v", f.order)
		}
		if f.uploads.Len() == 1 {
			f.startUpload(transfer, "s/orders", 2)
		}
		f.uploads.Produce(f.Now, link.Bulk)
	}
}

func TestWaitingPullGetsABlockBeforeItCountsAsStalled(t *testing.T) {
	f := newFixture(t)
	f.startUpload(1, "", 20)
	f.startUpload(2, "", 20)
	for now := f.Now; now.Sub(f.Now) < stallTimeout; now = now.Add(stallTimeout / 10) {
		f.uploads.Produce(now, link.Bulk)
	}
	if count := len(f.received[2]) / blockBytes; count == 0 || count > 3 {
		t.Errorf("chunks of transfers %v, expected 1 to 3 of transfer 2", f.order)
	}
}

func TestPullOfAnUnknownPayloadIsRejected(t *testing.T) {
	f := newFixture(t)
	request := wire.Pull{Transfer: 7, Class: uint8(link.Bulk), Ranges: []wire.ByteRange{{End: 1}}}
	storetest.Require(t, f.handlePull(request))
	request.Ranges = nil
	storetest.Require(t, f.handlePull(request))
	if !slices.Equal(f.rejected, []uint64{7}) {
		t.Errorf("rejected transfers %v, expected the pull and not its cancellation", f.rejected)
	}
}

func TestPullStartsAtTheOffsetThatADeviceWaitsFor(t *testing.T) {
	const offset, size = 90_000, 100_000
	f := newFixture(t)
	blob, _ := f.retainBlob(1, size)
	f.payloads.Fetch(f.Now, blob, Need{Class: link.Bulk})
	storetest.Require(t, f.pullRanges(1, blob, wire.ByteRange{Start: offset, End: size}))
	f.produceAll()
	actual := rotateRanges(blob.GetMissingRanges(), f.payloads.pulls[blob].need.Offset)
	if expected := []wire.ByteRange{{Start: offset, End: size}, {End: offset}}; !slices.Equal(actual, expected) {
		t.Errorf("the pull has the ranges %v, expected %v", actual, expected)
	}
}
