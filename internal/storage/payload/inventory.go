package payload

// ListUnreferenced returns the blobs that are in their grace period, except evicted ones.
func (t *Table) ListUnreferenced() []*Blob {
	var blobs []*Blob
	for _, scheduled := range t.expiries {
		if !scheduled.isStale() {
			blobs = append(blobs, scheduled.blob)
		}
	}
	return blobs
}

// MissingBytes returns the number of bytes that are not stored.
func (b *Blob) MissingBytes() uint32 {
	switch b = b.resolveBlob(); {
	case b.IsComplete():
		return 0
	case b.isCompact():
		return b.size
	}
	return b.size - b.storedBytes
}
