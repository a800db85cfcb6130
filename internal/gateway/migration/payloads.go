package migration

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// maxBatchLength bounds the payloads or parts of one step.
const maxBatchLength = 1024

// fetchPayloads passes the parts of payloads to handle, in order. Each part comes from any of sources that has it,
// since a publish stores its payload only on a majority. It returns the payloads that none could supply whole.
func (s *Session) fetchPayloads(
	sources []string, payloads []export.PayloadReference, handle func([]export.PayloadPart) error,
) (lost []export.PayloadReference, err error) {
	sources = slices.Clone(sources)
	for offset := uint32(0); len(payloads) > 0; {
		parts, err := s.readParts(sources, selectBatch(payloads), offset)
		if err != nil {
			return nil, err
		} else if len(parts) == 0 {
			lost, payloads, offset = append(lost, payloads[0]), payloads[1:], 0
			continue
		}
		if err := handle(parts); err != nil {
			return nil, err
		}
		last := parts[len(parts)-1]
		if payloads, offset = payloads[len(parts)-1:], last.Offset+uint32(len(last.Data)); offset == last.Size {
			payloads, offset = payloads[1:], 0
		}
	}
	return lost, nil
}

// selectBatch returns the first payloads, of which one step can read at least a part.
func selectBatch(payloads []export.PayloadReference) []export.PayloadReference {
	count := 1
	for totalBytes := 0; count < min(len(payloads), maxBatchLength) && totalBytes < protocol.MaxTransferBytes; count++ {
		totalBytes += int(payloads[count].Size)
	}
	return payloads[:count]
}

// readParts moves the source that has answered to the front. It fails only if a silent source may have the payload.
func (s *Session) readParts(sources []string, batch []export.PayloadReference, offset uint32) (_ []export.PayloadPart, err error) {
	for i, source := range sources {
		result, readErr := s.sendStep(source, protocol.Transfer{Action: protocol.TransferReadPayloads, Payloads: batch, Offset: uint64(offset)})
		if readErr != nil {
			err = fmt.Errorf("no voter that answers has the payload with sha256 %x: %w", batch[0].Digest, readErr)
		} else if len(result.Parts) > 0 {
			sources[0], sources[i] = source, sources[0]
			return result.Parts, nil
		}
	}
	return nil, err
}

// completePayloads gives each of voters the payloads that its import needs, and makes it ready for the charter.
// It returns the payloads that no voter has.
func (s *Session) completePayloads(voters []string) (lost []export.PayloadReference, err error) {
	for _, voter := range voters {
		others := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == voter })
		writeParts := func(parts []export.PayloadPart) error {
			return s.sendToAll([]string{voter}, protocol.Transfer{Action: protocol.TransferWritePayloads, Parts: parts})
		}
		// What the last voter still lacks, every voter lacks.
		lost = nil
		for step := (protocol.Transfer{Action: protocol.TransferListLacked}); ; {
			result, err := s.sendStep(voter, step)
			if err == nil && len(result.Lacked) > 0 {
				if _, err = s.fetchPayloads(others, result.Lacked, writeParts); err == nil {
					// The repetition also makes the copies durable.
					result, err = s.sendStep(voter, step)
				}
			}
			if err != nil {
				return nil, err
			}
			if lost, step.Offset = append(lost, result.Lacked...), result.NextOffset; step.Offset == 0 {
				break
			}
		}
	}
	return lost, nil
}

// DescribeLostPayloads returns a clause about lost, which is not empty.
func DescribeLostPayloads(lost []export.PayloadReference) string {
	return fmt.Sprintf("no voter has %d of the payloads of retained messages, such as the one with sha256 %x", len(lost), lost[0].Digest)
}
