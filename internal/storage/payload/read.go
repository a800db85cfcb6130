package payload

import (
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// readExtent returns the bytes from offset to the end of their extent, or nil if
// they are missing. In a table without a cache they are valid until its next call.
func (b *Blob) readExtent(offset uint32) []byte {
	b.expandIfCompact()
	index, isStored := b.findExtent(offset)
	if !isStored {
		return nil
	}
	found := b.extents[index]
	data := found.data
	if data == nil {
		var err error
		if data, err = b.table.loadExtent(b, found); err != nil {
			b.handleReadError(found, err)
			return nil
		}
	}
	return data[offset-found.start:]
}

// ReadBlock returns 1 to limit stored bytes at offset, or nil if that byte is
// missing. The slice is immutable and may be retained. A corrupt extent becomes missing.
func (b *Blob) ReadBlock(offset uint32, limit int) []byte {
	block := b.resolveBlob().readExtent(offset)
	block = slices.Clip(block[:min(limit, len(block))])
	if b.table.cache.limitBytes == 0 {
		return slices.Clone(block)
	}
	return block
}

// ReadAll returns the immutable payload, or nil unless the blob is complete and intact.
func (b *Blob) ReadAll() []byte {
	if b = b.resolveBlob(); !b.IsComplete() {
		return nil
	}
	b.expandIfCompact()
	if len(b.extents) == 1 {
		return b.ReadBlock(0, int(b.size))
	}
	data := make([]byte, b.size)
	if b.CopyTo(data, 0) < len(data) {
		return nil
	}
	return data
}

// CopyTo fills buffer with the bytes at offset, up to the first missing one, and returns their number.
func (b *Blob) CopyTo(buffer []byte, offset uint32) (count int) {
	for b = b.resolveBlob(); count < len(buffer); {
		block := b.readExtent(offset + uint32(count))
		if block == nil {
			break
		}
		count += copy(buffer[count:], block)
	}
	return count
}

// Reader streams a complete blob to a job, one extent at a time.
type Reader struct {
	blob     *Blob
	extents  []*extent
	snapshot *store.Snapshot
	// nextIndex is the extent that follows unread.
	nextIndex      int
	buffer, unread []byte
	err            error
}

// NewReader returns a reader of a complete blob. It stays valid even if the blob is deleted.
func (b *Blob) NewReader() *Reader {
	b = b.resolveBlob()
	b.expandIfCompact()
	records := make([]*store.Record, len(b.extents))
	for index, stored := range b.extents {
		records[index] = stored.record
	}
	return &Reader{blob: b, extents: slices.Clone(b.extents), snapshot: b.table.log.NewSnapshot(records)}
}

// Read implements io.Reader. It may run outside the core, on one goroutine at a time.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.err != nil { // A later success must not hide the failure from Close.
			return 0, r.err
		}
		if r.nextIndex == len(r.extents) {
			return 0, io.EOF
		}
		if r.buffer, r.err = r.snapshot.Read(r.nextIndex, r.buffer); r.err != nil {
			return 0, r.err
		}
		r.unread = r.extents[r.nextIndex].trimPrefix(r.buffer)
		r.nextIndex++
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// Close must run in the core. If Read met a corrupt extent, Close makes it missing and returns the error.
func (r *Reader) Close() error {
	r.snapshot.Close()
	defer r.blob.compactIfIdle()
	if r.err != nil {
		r.blob.table.logger.Error("stored payload is corrupt", "digest", r.blob.digest, "error", r.err)
		r.blob.resolveBlob().handleReadError(r.extents[r.nextIndex], r.err)
	}
	return r.err
}
