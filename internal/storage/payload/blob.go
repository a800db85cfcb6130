// Package payload stores payloads by digest, as extents in a store.Log. Bytes
// may arrive in any order, and a large payload is never held in memory as a whole.
package payload

import (
	"crypto/sha256"
	"hash"
	"math"
	"sort"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// maxOpenExtents bounds the extents of one blob that still grow in memory. Each
// lost datagram leaves one open until its retransmission arrives.
const maxOpenExtents = 4

// Blob is one payload, complete or not. It is valid while its Table holds it.
//
// A relay holds hundreds of thousands of blobs that nobody reads. One that is complete in a
// single record and not cached, or that has no bytes yet, is compact: it has no assembly, and takes 64 bytes.
// A Store also evicts old blobs from the memory. Their methods then forward to the Blob that Find returns.
type Blob struct {
	table          *Table
	digest         message.Digest
	size           uint32
	referenceCount uint32
	// record holds the payload of a compact blob, or is nil if that has no bytes.
	record *store.Record
	*assembly
}

// evictedReferenceCount marks a Blob that its table has evicted.
const evictedReferenceCount = math.MaxUint32

func (b *Blob) isEvicted() bool { return b.referenceCount == evictedReferenceCount }

// resolveBlob returns the blob that stands for b now.
func (b *Blob) resolveBlob() *Blob {
	if !b.isEvicted() {
		return b
	}
	b.table.findRetained(b.digest)
	if current := b.table.blobs.Find(b.digest); current != nil {
		return current
	}
	return &Blob{table: b.table, digest: b.digest, size: b.size, assembly: &assembly{isDeleted: true}}
}

// assembly is the state of a blob that is not compact.
type assembly struct {
	// extents are disjoint and ordered by start. open lists those without a record, oldest first.
	extents []*extent
	open    []*extent
	// unreadable has the extents that count as missing because a read failed. They may overlap others.
	unreadable []*extent
	// hash covers the bytes before hashedBytes. It is nil before the first byte and after the last.
	hash hash.Hash
	// proof is nil unless the blob is complete, and in a Store.
	proof *store.Record

	storedBytes, hashedBytes uint32
	lossCount                uint32
	// isUnflushed means that the blob is in Table.unflushed.
	isUnflushed           bool
	isComplete, isDeleted bool
	// isRereadScheduled means that the blob is in Table.rereads.
	isRereadScheduled bool
	// isUrgent is the effect of MarkUrgent.
	isUrgent bool
}

func (b *Blob) isCompact() bool { return b.assembly == nil }

// expandIfCompact must precede every use of the assembly.
func (b *Blob) expandIfCompact() {
	switch {
	case !b.isCompact():
	case b.record == nil:
		b.assembly = &assembly{}
	default:
		b.assembly = &assembly{extents: []*extent{{end: b.size, record: b.record}}, storedBytes: b.size, isComplete: true}
		b.record = nil
	}
}

// compactIfIdle drops an assembly that expandIfCompact can rebuild.
func (b *Blob) compactIfIdle() {
	if !b.isCompact() && b.isComplete && b.IsRetained() && b.lossCount == 0 && len(b.extents) == 1 && b.extents[0].data == nil {
		b.record, b.assembly = b.extents[0].record, nil
	}
}

// needsVerification reports whether a loaded blob has all bytes, but is not known to match its digest.
func (b *Blob) needsVerification() bool {
	return !b.isCompact() && !b.isComplete && b.storedBytes == b.size
}

// Digest returns the SHA-256 that the complete payload has.
func (b *Blob) Digest() message.Digest { return b.digest }

// Size returns the length of the complete payload.
func (b *Blob) Size() uint32 { return b.size }

// IsComplete reports whether all bytes are stored and match the digest. They are durable after the next Sync.
func (b *Blob) IsComplete() bool {
	b = b.resolveBlob()
	return b.record != nil || !b.isCompact() && b.isComplete
}

// IsRetained reports whether the blob has a reference.
func (b *Blob) IsRetained() bool { return b.resolveBlob().referenceCount > 0 }

// LossCount increases whenever stored bytes become missing again, through
// corruption or a digest mismatch. An earlier request then does not cover them.
func (b *Blob) LossCount() uint32 {
	if b = b.resolveBlob(); b.isCompact() {
		return 0
	}
	return b.lossCount
}

// GetMissingRanges returns the bytes that are not stored, in order.
func (b *Blob) GetMissingRanges() []wire.ByteRange {
	if b = b.resolveBlob(); b.IsComplete() {
		return nil
	}
	b.expandIfCompact()
	var missing []wire.ByteRange
	var start uint32
	for _, stored := range b.extents {
		if stored.start > start {
			missing = append(missing, wire.ByteRange{Start: start, End: stored.start})
		}
		start = stored.end
	}
	if start < b.size {
		missing = append(missing, wire.ByteRange{Start: start, End: b.size})
	}
	return missing
}

// CountMissingBytes returns the size of GetMissingRanges.
func (b *Blob) CountMissingBytes() (total int64) {
	for _, missing := range b.GetMissingRanges() {
		total += int64(missing.End - missing.Start)
	}
	return total
}

// Write copies the bytes of data that are missing and within Size, and returns
// their number. If they complete the blob and the digest differs, it discards all bytes.
func (b *Blob) Write(offset uint32, data []byte) (newBytes int) {
	if b = b.resolveBlob(); b.IsComplete() {
		return 0
	}
	b.expandIfCompact()
	newBytes = b.storeMissing(offset, data)
	if newBytes > 0 {
		b.verifyDigest(offset, data[:newBytes], newBytes == len(data))
	}
	return newBytes
}

// WriteVerified copies the whole payload, whose digest the caller has checked.
func (b *Blob) WriteVerified(data []byte) {
	if b = b.resolveBlob(); b.IsComplete() || len(data) != int(b.size) {
		return
	}
	b.dropExtents(b.table.log.Discard) // Nothing has verified these bytes.
	b.storeMissing(0, data)
	if b.storedBytes == b.size {
		b.markComplete()
	}
}

func (b *Blob) markComplete() {
	b.isComplete = true
	b.releaseUnreadable(b.table.log.Release)
	if b.table.handleCompletion != nil {
		b.table.handleCompletion(b)
	}
}

// findExtent returns the index of the first extent that ends after offset, and whether it contains offset.
func (b *Blob) findExtent(offset uint32) (index int, isStored bool) {
	index = sort.Search(len(b.extents), func(index int) bool { return b.extents[index].end > offset })
	return index, index < len(b.extents) && b.extents[index].start <= offset
}

func (b *Blob) storeMissing(offset uint32, data []byte) (newBytes int) {
	if offset >= b.size || b.isDeleted {
		return 0
	}
	end := offset + uint32(min(len(data), int(b.size-offset)))
	for position := offset; position < end; {
		index, isStored := b.findExtent(position)
		if isStored {
			position = b.extents[index].end
			continue
		}
		count := b.fillHole(index, position, data[position-offset:end-offset])
		position, newBytes = position+count, newBytes+int(count)
	}
	if len(b.open) > 0 && !b.isUnflushed {
		b.isUnflushed, b.table.unflushed = true, append(b.table.unflushed, b)
	}
	return newBytes
}

// fillHole stores a prefix of data at offset, which is missing and precedes the
// extent with that index, and returns its length.
func (b *Blob) fillHole(index int, offset uint32, data []byte) uint32 {
	limit := min(b.size, (offset/b.table.blockBytes+1)*b.table.blockBytes)
	if index < len(b.extents) {
		limit = min(limit, b.extents[index].start)
	}
	if index > 0 && b.extents[index-1].end == offset && b.extents[index-1].record == nil {
		index--
	} else {
		created := &extent{start: offset, end: offset, data: b.table.allocateBuffer(limit - offset)}
		b.extents, b.open = insertExtent(b.extents, index, created), append(b.open, created)
	}
	target := b.extents[index]
	count := min(uint32(len(data)), limit-offset)
	target.data = append(target.data, data[:count]...)
	target.end, b.storedBytes = target.end+count, b.storedBytes+count
	if target.end == limit {
		b.closeExtent(target)
	} else if len(b.open) > maxOpenExtents {
		b.closeExtent(b.open[0])
	}
	return count
}

// verifyDigest hashes the contiguous bytes that are not hashed yet, and checks the
// digest at the end. If isStored, data is what the blob holds at offset, which saves a read.
func (b *Blob) verifyDigest(offset uint32, data []byte, isStored bool) {
	if b.hash == nil {
		b.hash = sha256.New()
	}
	if isStored && offset == b.hashedBytes {
		b.hash.Write(data)
		b.hashedBytes += uint32(len(data))
	}
	for block := b.readExtent(b.hashedBytes); block != nil; block = b.readExtent(b.hashedBytes) {
		b.hash.Write(block)
		b.hashedBytes += uint32(len(block))
	}
	if b.hashedBytes < b.size {
		return
	}
	digest := message.Digest(b.hash.Sum(nil))
	b.hash = nil
	if digest == b.digest {
		b.markComplete()
	} else {
		b.table.logger.Warn("payload does not match its digest and is discarded", "digest", b.digest, "size", b.size)
		b.dropExtents(b.table.log.Discard)
		b.lossCount++
	}
}

// insertExtent is slices.Insert with less machine code.
func insertExtent(extents []*extent, index int, added *extent) []*extent {
	extents = append(extents, nil)
	copy(extents[index+1:], extents[index:])
	extents[index] = added
	return extents
}
