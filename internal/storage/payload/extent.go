package payload

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ExtentKind is the kind of the log records that a Table writes. Other users of the log take other values.
const ExtentKind byte = 1

// extent is the stored bytes in [start, end) of a blob. It lies within one block.
type extent struct {
	start, end uint32
	// record is nil while the extent is open, and can grow.
	record *store.Record
	// data has the bytes while the extent is open or cached. It is only appended to.
	data []byte
}

// extentPrefix precedes the payload bytes in a record.
type extentPrefix struct {
	digest      message.Digest
	size, start uint32
}

func (p *extentPrefix) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, p.digest[:]...), p.size), p.start)
}

func readExtentPrefix(reader *codec.Reader) extentPrefix {
	return extentPrefix{message.ReadDigest(reader), uint32(reader.Bounded(message.MaxPayloadSize)), reader.Uint32()}
}

// mayMatch is false if data is the whole payload and has another digest.
func (p *extentPrefix) mayMatch(data []byte) bool {
	return len(data) < int(p.size) || message.ComputeDigest(data) == p.digest
}

// parseExtent splits the body of a record.
func parseExtent(body []byte) (extentPrefix, []byte, error) {
	reader := codec.NewReader(body)
	prefix := readExtentPrefix(&reader)
	if reader.Len() == 0 || uint64(prefix.start)+uint64(reader.Len()) > uint64(prefix.size) {
		reader.Fail("extent is empty or ends after its payload")
	}
	return prefix, reader.Rest(), reader.Err()
}

// trimPrefix returns the payload bytes in the body of the extent's record.
func (e *extent) trimPrefix(body []byte) []byte { return body[len(body)-int(e.end-e.start):] }

// closeExtent moves an open extent to the log.
func (b *Blob) closeExtent(closed *extent) {
	prefix := extentPrefix{b.digest, b.size, closed.start}
	b.table.prefix = prefix.appendTo(b.table.prefix[:0])
	class := store.ClassBulk
	if len(b.unreadable) > 0 {
		class = store.ClassEssential // The release of the unreadable records waits only for that class.
	} else if b.isUrgent {
		class = store.ClassUrgent
	}
	closed.record = b.table.log.AppendClass(class, ExtentKind, b.table.prefix, closed.data)
	b.open = slices.DeleteFunc(b.open, func(other *extent) bool { return other == closed })
	if len(b.open) == 0 {
		b.open = nil
	}
	b.table.retainBuffer(b, closed)
}

// MarkUrgent gives the stored and the missing bytes store.ClassUrgent instead of store.ClassBulk.
func (b *Blob) MarkUrgent() {
	if b = b.resolveBlob(); b.record != nil {
		b.table.log.PromoteRecord(b.record)
		return
	}
	b.expandIfCompact()
	b.isUrgent = true
	for _, stored := range b.extents {
		if stored.record != nil {
			b.table.log.PromoteRecord(stored.record)
		}
	}
}

func (b *Blob) closeOpenExtents() {
	for !b.isCompact() && len(b.open) > 0 {
		b.closeExtent(b.open[0])
	}
}

// dropExtents makes every byte missing.
func (b *Blob) dropExtents(release func(*store.Record)) {
	b.expandIfCompact()
	for _, dropped := range b.extents {
		if dropped.record != nil {
			release(dropped.record)
		}
		dropped.data = nil
	}
	b.extents, b.open, b.storedBytes = nil, nil, 0
	b.resetVerification()
}

// removeExtent makes the bytes of one closed extent missing, and reports whether the blob had it. The caller then owns its record.
func (b *Blob) removeExtent(corrupt *extent) bool {
	b.expandIfCompact()
	index := slices.IndexFunc(b.extents, func(stored *extent) bool { return stored.record == corrupt.record })
	if index < 0 {
		return false
	}
	b.extents = slices.Delete(b.extents, index, index+1)
	b.storedBytes -= corrupt.end - corrupt.start
	b.lossCount++
	wasComplete := b.isComplete
	b.resetVerification()
	if wasComplete && b.table.handleLoss != nil {
		b.table.handleLoss(b)
	}
	return true
}

func (b *Blob) resetVerification() {
	if b.proof != nil {
		b.table.log.Discard(b.proof)
	}
	b.hash, b.hashedBytes, b.isComplete, b.proof = nil, 0, false, nil
}
