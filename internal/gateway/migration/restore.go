package migration

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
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

// PrepareRestore imports a backup on each of voters, which are those that the charter will have. If the backup is the
// converted log of one voter, and one of voters has a better log of that release, it imports that instead.
func (s *Session) PrepareRestore(voters []string, input io.Reader) (*Prepared, error) {
	u := &upgrade{Session: s, voters: map[string]*protocol.TransferVoter{}}
	for _, name := range voters {
		voter, err := s.describeVoter(name)
		if err != nil {
			return nil, err
		}
		u.voters[name] = voter
	}
	var start bytes.Buffer
	offered, err := readConvertedLog("", io.TeeReader(input, &start))
	if err != nil {
		return nil, err
	}
	records := export.ReadRecords(io.MultiReader(&start, input))
	if offered.header.Site != s.Site || len(offered.header.Voters) == 0 {
		return s.importExport(u.voters, records)
	}
	if err := u.convertLogs(voters); err != nil {
		return nil, fmt.Errorf("compare the file with the logs of the earlier release: %w; if that log is damaged beyond repair, move its data directory aside to restore without it", err)
	}
	if len(u.logs) > 0 {
		if best := u.listBestLogs()[0]; compareLogs(best, offered) > 0 {
			s.Report("continuing the log of %s through index %d, since the file ends earlier, at index %d", best.voter, best.header.Log.Index, offered.header.Log.Index)
			records = appendPayloadParts(export.ReadRecords(&exportReader{session: s, gateway: best.voter}), records)
		}
	}
	return s.importExport(u.voters, records)
}

// appendPayloadParts yields records, and then the payloads of other, which may be the last copies.
func appendPayloadParts(records, other iter.Seq2[export.Record, error]) iter.Seq2[export.Record, error] {
	return func(yield func(export.Record, error) bool) {
		for record, err := range records {
			if !yield(record, err) {
				return
			}
		}
		for record, err := range other {
			if _, isPart := record.(*export.PayloadPart); (isPart || err != nil) && !yield(record, err) {
				return
			}
		}
	}
}

// importExport sends the state as a file, and the payloads straight to the voters' stores.
func (s *Session) importExport(described map[string]*protocol.TransferVoter, records iter.Seq2[export.Record, error]) (*Prepared, error) {
	settings := combineSettings(described)
	voters := slices.Sorted(maps.Keys(described))
	s.Report("importing on %d voters", len(voters))
	upload := bufio.NewWriterSize(&exportUploader{session: s, voters: voters}, protocol.MaxTransferBytes)
	writer, summary, batch := export.NewWriter(upload), &export.Summary{}, partBatch{session: s, voters: voters}
	finishUpload := sync.OnceValue(func() error { return cmp.Or(writer.Finish(), upload.Flush()) })
	for record, err := range records {
		if site, isSite := record.(*export.Site); isSite && site.Roster.Site == s.Site && len(site.Roster.Settings.RobotClasses) == 0 {
			s.Report("the file has no settings, so the site takes robot_classes %v and history %s from its voters", settings.RobotClasses, settings.History)
			site.Roster.Settings.RobotClasses, site.Roster.Settings.History = settings.RobotClasses, settings.History
		}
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
	if _, err := s.runJobs(voters, protocol.Transfer{Action: protocol.TransferImport, Settings: settings}); err != nil {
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
