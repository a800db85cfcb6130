package transfer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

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
	// ArrivedAt is when the relay got that message, or 0 if it is no longer live.
	ArrivedAt monotonic.Time
	// HandleLoss, if set, runs when the upload ends because Blob lacks bytes and is no longer retained.
	HandleLoss func()

	sink      Sink
	isBlocked bool
	// isPaced means that the upload sends only in the turns of the wanPacer, and hasTurn that one has come.
	isPaced, hasTurn bool
	// finishTag is the value of Uploads.virtualBytes at which the upload would end if the senders took equal turns.
	finishTag uint64
	// waitingSince is when the upload first had to wait for another, or 0 if it has not since its last block.
	waitingSince monotonic.Time
}

func (u *Upload) resume() {
	u.isBlocked = false
	u.sink.Wake(u.Class)
}

// Uploads serves the requests of one peer. Within a class it serves one at a time, in the order in which they would end if
// the senders took equal turns (fair queueing). A payload is of no use until it is whole, and so none waits for a later one.
type Uploads struct {
	payloads      *Payloads
	sink          Sink
	isToOtherSite bool
	// list ascends by finishTag.
	list []*Upload
	// virtualBytes is what each sender would have been sent in equal turns.
	virtualBytes   uint64
	lastFinishTags map[message.Sender]uint64
}

// NewUploads returns an empty set of uploads to sink.
func (p *Payloads) NewUploads(sink Sink) *Uploads {
	return &Uploads{payloads: p, sink: sink, lastFinishTags: map[message.Sender]uint64{}}
}

// Len returns the number of unfinished uploads.
func (u *Uploads) Len() int { return len(u.list) }

// HasLargePayload reports whether an unfinished upload is of a payload above one block.
func (u *Uploads) HasLargePayload() bool {
	return slices.ContainsFunc(u.list, func(upload *Upload) bool { return upload.Blob.Size() > blockBytes })
}

// Start adds upload, in place of an earlier one with the same Transfer.
func (u *Uploads) Start(upload *Upload) error {
	isReplaced := func(other *Upload) bool { return other.Transfer == upload.Transfer }
	if index := slices.IndexFunc(u.list, isReplaced); index >= 0 {
		upload.finishTag = u.list[index].finishTag
		u.Cancel(isReplaced)
	}
	for _, byteRange := range upload.Ranges {
		if byteRange.End > upload.Blob.Size() {
			return fmt.Errorf("byte range ends at %d, beyond the payload size %d", byteRange.End, upload.Blob.Size())
		}
	}
	if len(u.list) == maxUploadCount && len(upload.Ranges) > 0 {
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
		u.insertUpload(upload)
		upload.resume()
	}
	return nil
}

// assignFinishTag queues upload behind the earlier ones of its sender. Each pull of a relay counts as a sender of its own.
func (u *Uploads) assignFinishTag(upload *Upload) {
	maps.DeleteFunc(u.lastFinishTags, func(_ message.Sender, tag uint64) bool { return tag <= u.virtualBytes || len(u.list) == 0 })
	upload.finishTag = max(u.virtualBytes, u.lastFinishTags[upload.ID.Sender])
	for _, byteRange := range upload.Ranges {
		upload.finishTag += uint64(byteRange.End - byteRange.Start)
	}
	if upload.ID.Sender != "" {
		u.lastFinishTags[upload.ID.Sender] = upload.finishTag
	}
}

func (u *Uploads) insertUpload(upload *Upload) {
	if upload.finishTag == 0 {
		u.assignFinishTag(upload)
	}
	// A pull whose ranges do not ascend starts with the bytes that a device waits for.
	if first, last := upload.Ranges[0], upload.Ranges[len(upload.Ranges)-1]; first.Start > last.Start {
		upload.finishTag = min(upload.finishTag, u.virtualBytes+uint64(first.End-first.Start))
	}
	index := sort.Search(len(u.list), func(index int) bool { return u.list[index].finishTag > upload.finishTag })
	u.list = slices.Insert(u.list, index, upload)
}

// handlePull serves the Pull of another relay. It calls reject if the pull would stall or exceed maxUploadCount, or when its payload is lost later.
func (u *Uploads) handlePull(request wire.Pull, reject func()) error {
	class := link.Class(request.Class)
	if class < link.Safety || class >= link.ClassCount {
		return fmt.Errorf("pull class %d is not a data class", request.Class)
	}
	blob := u.payloads.config.Store.Find(request.Digest)
	if len(request.Ranges) > 0 && (!u.canServe(blob) || len(u.list) == maxUploadCount) {
		request.Ranges = nil
		reject()
	}
	isPaced := len(request.Ranges) > 0 && u.isToOtherSite && class == link.Bulk && blob.Size() <= maxPacedBytes && u.payloads.isDelta(blob)
	return u.Start(&Upload{Transfer: request.Transfer, Blob: blob, Key: request.Key, Class: class, Ranges: request.Ranges, HandleLoss: reject, isPaced: isPaced})
}

// canServe is false for a payload that this relay does not know, cannot store, or is itself pulling from the peer.
func (u *Uploads) canServe(blob *payload.Blob) bool {
	if blob == nil || blob.IsComplete() {
		return blob != nil
	}
	own := u.payloads.pulls[blob]
	return u.payloads.config.Store.CanWrite(blob.Size()) && (own == nil || Sink(own.source) != u.sink)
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
	for {
		index := u.selectUpload(now, class)
		if index < 0 || u.sendBlock(now, index) {
			return index >= 0
		}
	}
}

// selectUpload returns the index of the next upload of class, or -1.
func (u *Uploads) selectUpload(now monotonic.Time, class link.Class) (selected int) {
	selected = -1
	overdueSince := now.Add(-maxPullWait)
	for index, upload := range u.list {
		if upload.Class != class || upload.isBlocked {
			continue
		}
		if upload.Blob.Size() <= blockBytes {
			return index
		}
		upload.waitingSince = cmp.Or(upload.waitingSince, now)
		if upload.ID.Sender == "" && upload.waitingSince < overdueSince {
			selected, overdueSince = index, upload.waitingSince
		} else if selected < 0 {
			selected = index
		}
	}
	return selected
}

// sendBlock sends the next block of the upload at index. If this relay lacks it, the upload waits for a pull.
func (u *Uploads) sendBlock(now monotonic.Time, index int) (isSent bool) {
	upload := u.list[index]
	next := &upload.Ranges[0]
	limitBytes := blockBytes
	if upload.isPaced {
		limitBytes = pacedBlockBytes
	}
	block := upload.Blob.ReadBlock(next.Start, min(int(next.End-next.Start), limitBytes))
	if block == nil && upload.HandleLoss != nil && !upload.Blob.IsRetained() {
		u.list = slices.Delete(u.list, index, index+1)
		upload.HandleLoss()
		return false
	}
	if block == nil {
		upload.isBlocked = true
		u.payloads.blocked[upload.Blob] = append(u.payloads.blocked[upload.Blob], upload)
		need := Need{Key: upload.Key, Class: upload.Class}
		// A skip to another site's offset would leave a hole, at which this site's devices and its other children would wait.
		if !u.isToOtherSite {
			need.Offset = next.Start
		}
		u.payloads.Fetch(now, upload.Blob, need)
		return false
	}
	if upload.isPaced && !u.payloads.pacer.admitBlock(now, upload) {
		return false
	}
	if sink, isLink := u.sink.(*link.Link); isLink && upload.Class == link.Bulk && upload.Blob.Size() > blockBytes {
		sink.SetNextPatch(upload.ArrivedAt, int64(upload.CountUnsentBytes()))
	}
	u.sink.SendChunk(upload.Class, upload.Transfer, uint64(next.Start), block)
	if u.isToOtherSite {
		u.payloads.counters.SentWANBytes += uint64(len(block))
	}
	next.Start += uint32(len(block))
	if next.Start == next.End {
		upload.Ranges = upload.Ranges[1:]
	}
	upload.waitingSince = 0
	u.virtualBytes += uint64(len(block)/len(u.list) + 1)
	if len(upload.Ranges) == 0 {
		u.list = slices.Delete(u.list, index, index+1)
	}
	return true
}
