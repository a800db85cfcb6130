package payload

// ListUnreferenced returns the blobs that are in their grace period.
func (t *Table) ListUnreferenced() []*Blob {
	var blobs []*Blob
	for _, scheduled := range t.expiries {
		if !scheduled.isStale() {
			blobs = append(blobs, scheduled.blob)
		}
	}
	return blobs
}
