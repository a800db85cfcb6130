package payload

import (
	"encoding/binary"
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
	return isValid && l.store.loadExtentRecord(l.openedAt, &prefix, loaded)
}

func parseSummary(record *store.Record, summary []byte) (prefix extentPrefix, described extent, isValid bool) {
	reader := codec.NewReader(summary)
	prefix = readExtentPrefix(&reader)
	described = extent{start: prefix.start, end: prefix.start + uint32(record.Size()-len(summary)), record: record}
	return prefix, described, record.Kind() == ExtentKind && reader.Finish() == nil
}

// finishLoading completes the blobs that have several extents.
func (l *storeLoader) finishLoading() {
	for _, loaded := range l.store.expiries {
		if blob := loaded.blob; blob.needsVerification() {
			body := string(blob.encodeProof())
			blob.proof, blob.isComplete = l.proofs[body], l.proofs[body] != nil
			delete(l.proofs, body)
		}
	}
	for _, unused := range l.proofs {
		l.store.log.Discard(unused)
	}
	l.proofs = nil
}

func (l *storeLoader) HandleDamage(record *store.Record, summary []byte, err error) {
	prefix, damaged, isValid := parseSummary(record, summary)
	if blob := l.store.Find(prefix.digest); isValid && blob != nil {
		blob.handleReadError(&damaged, err)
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
		b.proof = b.table.log.Append(proofKind, b.encodeProof())
	}
}
