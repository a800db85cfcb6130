package transfer

import (
	"fmt"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// blockBytes is the most that one upload hands to the link per turn.
	blockBytes = 16 << 10
	// maxUploadCount bounds the concurrent uploads to one peer.
	maxUploadCount = 1 << 14
	// maxRangeCount bounds the byte ranges of those uploads at 8 MiB.
	maxRangeCount = 1 << 20
)

// Sink is the part of a link that uploads use.
type Sink interface {
	SendChunk(class link.Class, transfer, offset uint64, data []byte)
	Wake(class link.Class)
}

// Upload is the unsent part of a peer's request for a payload. It holds no payload bytes.
type Upload struct {
	Transfer uint64
	Blob     *payload.Blob
	Key      wire.FeedKey
	Class    link.Class
	Ranges   []wire.ByteRange
	// ID is the message that a device asked for. It is zero for a relay's pull.
	ID message.ID

	sink      Sink
	isBlocked bool
}

func (u *Upload) resume() {
	u.isBlocked = false
	u.sink.Wake(u.Class)
}

// Uploads serves the requests of one peer, round robin within each class.
type Uploads struct {
	payloads *Payloads
	sink     Sink
	list     []*Upload
}

// NewUploads returns an empty set of uploads to sink.
func (p *Payloads) NewUploads(sink Sink) *Uploads { return &Uploads{payloads: p, sink: sink} }

// Len returns the number of unfinished uploads.
func (u *Uploads) Len() int { return len(u.list) }

// Start adds upload, in place of an earlier one with the same Transfer.
func (u *Uploads) Start(upload *Upload) error {
	u.Cancel(func(other *Upload) bool { return other.Transfer == upload.Transfer })
	for _, byteRange := range upload.Ranges {
		if byteRange.End > upload.Blob.Size() {
			return fmt.Errorf("byte range ends at %d, beyond the payload size %d", byteRange.End, upload.Blob.Size())
		}
	}
	if len(u.list) == maxUploadCount {
		return fmt.Errorf("more than %d concurrent transfers", maxUploadCount)
	}
	rangeCount := len(upload.Ranges)
	for _, other := range u.list {
		rangeCount += len(other.Ranges)
	}
	if rangeCount > maxRangeCount {
		return fmt.Errorf("%d requested byte ranges exceed the limit of %d", rangeCount, maxRangeCount)
	}
	if len(upload.Ranges) > 0 {
		upload.sink = u.sink
		u.list = append(u.list, upload)
		upload.resume()
	}
	return nil
}

// HandlePull serves the Pull of another relay. A payload that this relay does
// not know is not answered, and the requester moves on after its stall timeout.
func (u *Uploads) HandlePull(request wire.Pull) error {
	class := link.Class(request.Class)
	if class < link.Safety || class >= link.ClassCount {
		return fmt.Errorf("pull class %d is not a data class", request.Class)
	}
	blob := u.payloads.config.Store.Find(request.Digest)
	if blob == nil {
		request.Ranges = nil
	}
	return u.Start(&Upload{Transfer: request.Transfer, Blob: blob, Key: request.Key, Class: class, Ranges: request.Ranges})
}

// Cancel removes the uploads that match, and reports whether there was one.
func (u *Uploads) Cancel(matches func(*Upload) bool) bool {
	previousCount := len(u.list)
	u.list = slices.DeleteFunc(u.list, func(upload *Upload) bool {
		if !matches(upload) {
			return false
		}
		u.unblockUpload(upload)
		return true
	})
	return len(u.list) < previousCount
}

// CancelAll removes every upload.
func (u *Uploads) CancelAll() { u.Cancel(func(*Upload) bool { return true }) }

func (u *Uploads) unblockUpload(upload *Upload) {
	if !upload.isBlocked {
		return
	}
	upload.isBlocked = false
	blocked := u.payloads.blocked
	blocked[upload.Blob] = slices.DeleteFunc(blocked[upload.Blob], func(other *Upload) bool { return other == upload })
	if len(blocked[upload.Blob]) == 0 {
		delete(blocked, upload.Blob)
	}
}

// Promote raises the uploads of sender to just below the safety class.
func (u *Uploads) Promote(sender message.Sender) {
	for _, upload := range u.list {
		if upload.ID.Sender == sender && upload.Class > link.Promoted {
			upload.Class = link.Promoted
			u.unblockUpload(upload)
			upload.resume()
		}
	}
}

// Produce sends one block of class and reports whether there was one. An upload
// that reaches bytes that this relay lacks waits for them to be pulled.
// Payloads of one block go first: a device that catches up must not share its link with a patch.
func (u *Uploads) Produce(now monotonic.Time, class link.Class) bool {
	return u.sendBlock(now, class, blockBytes) || u.sendBlock(now, class, math.MaxUint32)
}

func (u *Uploads) sendBlock(now monotonic.Time, class link.Class, maxPayloadBytes uint32) bool {
	for index, upload := range u.list {
		if upload.Class != class || upload.isBlocked || upload.Blob.Size() > maxPayloadBytes {
			continue
		}
		next := &upload.Ranges[0]
		block := upload.Blob.ReadBlock(next.Start, min(int(next.End-next.Start), blockBytes))
		if block == nil {
			upload.isBlocked = true
			u.payloads.blocked[upload.Blob] = append(u.payloads.blocked[upload.Blob], upload)
			u.payloads.Fetch(now, upload.Blob, Need{Key: upload.Key, Class: class})
			continue
		}
		u.sink.SendChunk(class, upload.Transfer, uint64(next.Start), block)
		if next.Start += uint32(len(block)); next.Start == next.End {
			upload.Ranges = upload.Ranges[1:]
		}
		u.list = slices.Delete(u.list, index, index+1)
		if len(upload.Ranges) > 0 {
			u.list = append(u.list, upload)
		}
		return true
	}
	return false
}
