package export

import (
	"io"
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
	// lackedPayloads has each payload that a retained message or an artifact needs and the export lacks.
	lackedPayloads map[Digest]lackedPayload
	referenceCount uint32
}

// lackedPayload has the index of a payload's last reference among those of the export.
type lackedPayload struct{ size, referenceIndex uint32 }

func (s *Summary) addLackedPayload(digest Digest, size uint32) {
	s.lackedPayloads[digest] = lackedPayload{size: size, referenceIndex: s.referenceCount}
	s.referenceCount++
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
		s.Header, s.lackedPayloads = *record, map[Digest]lackedPayload{}
	case *Site:
		if record.Roster.Site == s.Header.Site {
			s.Roster = record.Roster
		}
		for i := range record.Artifacts {
			for _, content := range record.Artifacts[i].Contents {
				if len(content.Data) < int(content.Size) {
					s.addLackedPayload(content.Digest, content.Size)
				}
			}
		}
	case *Message:
		s.MessageCount++
		if !record.IsExpired && record.Size > 0 {
			s.addLackedPayload(record.Digest, record.Size)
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

// ListLackedPayloads returns the payloads that a retained message or an artifact needs and the export lacks, in the order of the export.
// A payload store pages its index in order of arrival, so in a random order each lookup would load a page, in the core.
func (s *Summary) ListLackedPayloads() []PayloadReference {
	references := make([]PayloadReference, s.referenceCount)
	for digest, lacked := range s.lackedPayloads {
		references[lacked.referenceIndex] = PayloadReference{Digest: digest, Size: lacked.size}
	}
	return slices.DeleteFunc(references, func(reference PayloadReference) bool { return reference == PayloadReference{} })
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
