package migration

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Prepared describes an import that a charter may name, by the session's ID.
type Prepared struct {
	Summary *export.Summary
	// LostPayloads are those that neither the export nor a voter has. Their messages stay pending until they expire.
	LostPayloads []export.PayloadReference
	// IsComplete means that the state has every committed entry of the history that it comes from.
	IsComplete bool
}

// GetMinHistory returns the lowest history whose epochs and roster versions follow those of an export, and of what has halted its ledger.
func GetMinHistory(summary *export.Summary) history.Number {
	highest := max(history.OfEpoch(message.Epoch(summary.Header.Epoch)), history.OfRosterVersion(summary.Roster.Version))
	if halt := summary.Header.Halt; halt != nil {
		highest = max(highest, history.Number(halt.History))
	}
	return highest + 1
}

// PrepareRestore imports a backup on each of voters, which are those that the charter will have.
func (s *Session) PrepareRestore(voters []string, input io.Reader) (*Prepared, error) {
	described := map[string]*protocol.TransferVoter{}
	for _, name := range voters {
		voter, err := s.describeVoter(name)
		if err != nil {
			return nil, err
		}
		described[name] = voter
	}
	return s.importExport(described, input)
}

// importExport sends the state as a file, and the payloads straight to the voters' stores.
func (s *Session) importExport(described map[string]*protocol.TransferVoter, input io.Reader) (*Prepared, error) {
	voters := slices.Sorted(maps.Keys(described))
	s.Report("importing on %d voters", len(voters))
	upload := bufio.NewWriterSize(&exportUploader{session: s, voters: voters}, protocol.MaxTransferBytes)
	writer, summary, batch := export.NewWriter(upload), &export.Summary{}, partBatch{session: s, voters: voters}
	finishUpload := sync.OnceValue(func() error { return cmp.Or(writer.Finish(), upload.Flush()) })
	for record, err := range export.ReadRecords(input) {
		if part, isPart := record.(*export.PayloadPart); isPart {
			if err = finishUpload(); err == nil {
				err = batch.addPart(part)
			}
		} else if err == nil {
			writer.WriteRecord(record)
			err = writer.Err()
		}
		if err != nil {
			return nil, err
		}
		if summary.AddRecord(record); summary.Header.Site != s.Site {
			return nil, fmt.Errorf("the export is of site %s, not of %s", summary.Header.Site, s.Site)
		}
	}
	if err := cmp.Or(finishUpload(), batch.sendParts()); err != nil {
		return nil, err
	}
	if _, err := s.runJobs(voters, protocol.Transfer{Action: protocol.TransferImport, Settings: combineSettings(described)}); err != nil {
		return nil, err
	}
	lost, err := s.completePayloads(voters)
	return &Prepared{Summary: summary, LostPayloads: lost}, err
}

// partBatch collects the parts for one step.
type partBatch struct {
	session    *Session
	voters     []string
	parts      []export.PayloadPart
	totalBytes int
}

func (b *partBatch) addPart(part *export.PayloadPart) (err error) {
	if b.totalBytes+len(part.Data) > protocol.MaxTransferBytes || len(b.parts) == maxBatchLength {
		err = b.sendParts()
	}
	b.parts, b.totalBytes = append(b.parts, *part), b.totalBytes+len(part.Data)
	return err
}

func (b *partBatch) sendParts() error {
	parts := b.parts
	if b.parts, b.totalBytes = nil, 0; len(parts) == 0 {
		return nil
	}
	return b.session.sendToAll(b.voters, protocol.Transfer{Action: protocol.TransferWritePayloads, Parts: parts})
}
