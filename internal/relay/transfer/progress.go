package transfer

import (
	"iter"
	"slices"
)

// All yields the unfinished uploads, the next one first. The caller must not modify them.
func (u *Uploads) All() iter.Seq[*Upload] { return slices.Values(u.list) }

// CountUnsentBytes returns the requested bytes that the upload has not handed to its link.
func (u *Upload) CountUnsentBytes() (byteCount uint32) {
	for _, byteRange := range u.Ranges {
		// A peer may request overlapping ranges.
		byteCount = min(byteCount+byteRange.End-byteRange.Start, u.Blob.Size())
	}
	return byteCount
}

// IsDelta reports whether upload carries the difference between two payloads.
func (p *Payloads) IsDelta(upload *Upload) bool { return p.isDelta(upload.Blob) }
