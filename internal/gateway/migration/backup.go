package migration

import (
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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
	for record, err := range export.ReadRecords(&exportReader{session: s, gateway: leader}) {
		if err == nil {
			err = writeRecord(record)
		}
		if err != nil {
			return nil, err
		}
	}
	// Only the leader keeps a payload whose message expires meanwhile.
	sources := slices.Insert(slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == leader }), 0, leader)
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
