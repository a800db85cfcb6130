package export

import (
	"bytes"
	"io"
	"maps"
	"slices"
)

// Summary describes an export. Its size depends on the number of retained messages, and not on their payloads.
type Summary struct {
	Header Header
	// Roster is that of the ledger's own site.
	Roster                                      Roster
	MessageCount, ClosureCount, AuditEventCount int
	// PayloadBytes sums the payloads that the export has.
	PayloadBytes uint64
	// lackedPayloads has the size of each payload that a retained message or an artifact needs and the export lacks.
	lackedPayloads map[Digest]uint32
}

// PayloadReference names a payload.
type PayloadReference struct {
	Digest Digest
	Size   uint32
}

// AddRecord accounts for the next record of the export.
func (s *Summary) AddRecord(record Record) {
	switch record := record.(type) {
	case *Header:
		s.Header, s.lackedPayloads = *record, map[Digest]uint32{}
	case *Site:
		if record.Roster.Site == s.Header.Site {
			s.Roster = record.Roster
		}
		for i := range record.Artifacts {
			for _, content := range record.Artifacts[i].Contents {
				if len(content.Data) < int(content.Size) {
					s.lackedPayloads[content.Digest] = content.Size
				}
			}
		}
	case *Message:
		s.MessageCount++
		if !record.IsExpired && record.Size > 0 {
			s.lackedPayloads[record.Digest] = record.Size
		}
	case *Zone:
		s.ClosureCount += len(record.Closures)
	case *AuditEvent:
		s.AuditEventCount++
	case *PayloadPart:
		s.PayloadBytes += uint64(len(record.Data))
		delete(s.lackedPayloads, record.Digest)
	}
}

// ListLackedPayloads returns, by digest, the payloads that a retained message or an artifact needs and the export lacks.
func (s *Summary) ListLackedPayloads() (lacked []PayloadReference) {
	compareDigests := func(a, b Digest) int { return bytes.Compare(a[:], b[:]) }
	for _, digest := range slices.SortedFunc(maps.Keys(s.lackedPayloads), compareDigests) {
		lacked = append(lacked, PayloadReference{Digest: digest, Size: s.lackedPayloads[digest]})
	}
	return lacked
}

// Summarize verifies a whole export.
func Summarize(input io.Reader) (*Summary, error) {
	summary := &Summary{}
	for record, err := range ReadRecords(input) {
		if err != nil {
			return nil, err
		}
		summary.AddRecord(record)
	}
	return summary, nil
}
