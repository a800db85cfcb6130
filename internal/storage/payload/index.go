package payload

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// proofKind is the kind of a record that says that the extents of a blob matched its digest, so that a start need not hash them.
const proofKind byte = 8

// storeLoader implements store.Indexer. A summary is the prefix of an extent, or a whole proof.
type storeLoader struct {
	store    *Store
	openedAt monotonic.Time
	// proofs is by the body of the record.
	proofs map[string]*store.Record
	// isLate means that the store is open, so a blob may be in use before its record is loaded.
	isLate bool
}

// Summarize returns nothing for an invalid record, and for a whole payload that does not match its digest.
func (*storeLoader) Summarize(kind byte, body []byte) []byte {
	if kind == proofKind {
		return body
	}
	prefix, data, err := parseExtent(body)
	if kind != ExtentKind || err != nil || !prefix.mayMatch(data) {
		return nil
	}
	return body[:len(body)-len(data)]
}

func (l *storeLoader) LoadRecord(record *store.Record, summary []byte) bool {
	if record.Kind() == proofKind && l.proofs[string(summary)] == nil {
		l.proofs[string(summary)] = record
		return true
	}
	prefix, loaded, isValid := parseSummary(record, summary)
	if !isValid || !l.isLate {
		return isValid && l.store.loadExtentRecord(l.openedAt, &prefix, loaded)
	}
	blob := l.store.blobs.Find(prefix.digest)
	switch {
	case blob == nil && loaded.end-loaded.start == prefix.size && prefix.size <= MaxEvictedBytes:
		l.store.paged.addLoadedRecord(&prefix, record)
	case blob != nil && blob.IsComplete():
		l.store.log.Release(record)
	default:
		if blob != nil {
			blob.expandIfCompact()
		}
		if !l.store.loadExtentRecord(l.openedAt, &prefix, loaded) {
			blob.mergeExtent(&loaded)
		} else if blob = l.store.blobs.Find(prefix.digest); !l.applyProof(blob) && blob.needsVerification() {
			blob.verifyDigest(0, nil, false)
		}
	}
	return true
}

// mergeExtent takes the missing bytes from another copy, and releases that. An unreadable copy stays for the next start.
func (b *Blob) mergeExtent(copied *extent) {
	if !b.IsComplete() {
		body, err := b.table.log.Read(copied.record, nil)
		if errors.Is(err, store.ErrUnreadable) {
			return
		}
		if err == nil {
			b.Write(copied.start, copied.trimPrefix(body))
		}
	}
	b.closeOpenExtents()
	b.table.log.Release(copied.record)
}

func parseSummary(record *store.Record, summary []byte) (prefix extentPrefix, described extent, isValid bool) {
	reader := codec.NewReader(summary)
	prefix = readExtentPrefix(&reader)
	described = extent{start: prefix.start, end: prefix.start + uint32(record.Size()-len(summary)), record: record}
	return prefix, described, record.Kind() == ExtentKind && reader.Finish() == nil
}

// applyProof completes a blob that has all of its several extents, and reports whether it did. A proof follows them, so it is loaded first.
func (l *storeLoader) applyProof(blob *Blob) bool {
	if !blob.needsVerification() || len(blob.open) > 0 {
		return false
	}
	body := string(blob.encodeProof())
	blob.proof, blob.isComplete = l.proofs[body], l.proofs[body] != nil
	delete(l.proofs, body)
	return blob.isComplete
}

func (l *storeLoader) discardUnusedProofs() {
	if l.proofs == nil || l.store.IsLoading() {
		return
	}
	for _, unused := range l.proofs {
		l.store.log.Discard(unused)
	}
	l.proofs = nil
}

func (l *storeLoader) HandleDamage(record *store.Record, summary []byte, err error) {
	reader := codec.NewReader(summary)
	blob := l.store.Find(readExtentPrefix(&reader).digest)
	if blob == nil {
		return
	}
	lossCount := blob.LossCount()
	if record == nil && blob.record != nil {
		blob.ReadAll() // Find has attached the record, unless the blob has another copy.
	} else if record != nil {
		if _, damaged, isValid := parseSummary(record, summary); isValid {
			blob.handleReadError(&damaged, err)
		}
	}
	if blob.LossCount() > lossCount {
		l.store.damaged = append(l.store.damaged, blob)
	}
}

// TakeDamaged returns the blobs that have lost bytes, since the last call, in the verification that follows a start.
func (s *Store) TakeDamaged() (damaged []*Blob) {
	damaged, s.damaged = s.damaged, nil
	return damaged
}

// encodeProof returns the digest and a hash of the checksums of the extents, which are all closed.
func (b *Blob) encodeProof() []byte {
	checksums := make([]byte, 0, 4*len(b.extents))
	for _, stored := range b.extents {
		checksums = binary.LittleEndian.AppendUint32(checksums, stored.record.Checksum())
	}
	hash := message.ComputeDigest(checksums)
	return slices.Concat(b.digest[:], hash[:8])
}

// appendProof follows the completion of a blob in a Store.
func (b *Blob) appendProof() {
	if len(b.extents) > 1 {
		b.closeOpenExtents()
		b.proof = b.table.log.AppendClass(store.ClassBulk, proofKind, b.encodeProof())
	}
}
