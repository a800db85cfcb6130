package migration

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// WriteBackup writes the export of a running site, with everything that was committed before the call.
func (s *Session) WriteBackup(leader string, voters []string, output io.Writer) (*export.Summary, error) {
	if _, err := s.runJobs([]string{leader}, protocol.Transfer{Action: protocol.TransferCapture}); err != nil {
		return nil, err
	}
	writer, summary := export.NewWriter(output), &export.Summary{}
	writeRecord := func(record export.Record) error {
		summary.AddRecord(record)
		writer.WriteRecord(record)
		return writer.Err()
	}
	followers := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == leader })
	events := s.newAuditCompleter(followers, func(encoded []byte) error { return writeRecord(&export.AuditEvent{Encoded: encoded}) })
	for record, err := range export.ReadRecords(&exportReader{session: s, gateway: leader}) {
		if event, isEvent := record.(*export.AuditEvent); isEvent {
			err = events.AddEvent(event.Encoded)
		} else if err == nil {
			err = writeRecord(record)
		}
		if err != nil {
			return nil, err
		}
	}
	head := summary.Header.AuditHead
	if err := events.FillThrough(audit.Position{Epoch: message.Epoch(head.Epoch), Number: head.Number}); err != nil {
		return nil, err
	}
	// Only the leader keeps a payload whose message expires meanwhile.
	sources := append([]string{leader}, followers...)
	lost, err := s.fetchPayloads(sources, summary.ListLackedPayloads(), func(parts []export.PayloadPart) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			err = writeRecord(&parts[i])
		}
		return err
	})
	if len(lost) > 0 {
		return nil, fmt.Errorf("%s; find the messages with `kernwick messages list --json`, expire them, and repeat the backup", DescribeLostPayloads(lost))
	} else if err != nil {
		return nil, err
	}
	return summary, writer.Finish()
}

// newAuditCompleter takes from followers the events that the leader's files lack, as after damage.
func (s *Session) newAuditCompleter(followers []string, write func(encoded []byte) error) *audit.Completer {
	return &audit.Completer{
		Voters: followers, Write: write,
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			result, err := s.sendStep(voter, protocol.Transfer{Action: protocol.TransferReadAudit, AuditAfter: query.After})
			if err != nil {
				return nil, err
			} else if result.AuditPage == nil {
				return nil, fmt.Errorf("gateway %s has answered without audit events", voter)
			}
			return result.AuditPage, nil
		},
		HandleGap: func(gap audit.Gap) {
			switch {
			case len(gap.SilentVoters) > 0:
				s.Report("the backup has a gap in its audit log, which %s may be able to fill; repeat it once they answer, with this release", strings.Join(gap.SilentVoters, ", "))
			case gap.Since == 0 && gap.Until != 0:
				s.Report("the audit log of the backup begins at %s, as no voter has earlier events", gap.Until.ToUTC().Format(time.RFC3339))
			default:
				s.Report("the backup has a gap in its audit log, as every voter has; `kernwick audit export` shows its times")
			}
		},
	}
}
