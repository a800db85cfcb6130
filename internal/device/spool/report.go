package spool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/kernwick/kernwick/internal/device/local"
)

// reportsFileName is the hidden file with the reports of the last batch: one byte that counts those already made,
// and a JSON array. It is overwritten in place and never synced, since only a crash of the process leaves a reader waiting.
const reportsFileName = "reports"

// report has the arguments of a call of CopyOptions.ReportFile.
type report struct {
	Name  string            `json:"name"`
	Entry local.Description `json:"entry"`
}

func (s *Spool) writeReportsFile(content []byte) error {
	file, err := os.OpenFile(s.getHiddenPath(reportsFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return cmp.Or(err, file.Close())
}

// storeReports must precede commitBatch, after which no source offers the batch again.
func (s *Spool) storeReports(batch []stagedEntry) ([]report, error) {
	reports := make([]report, len(batch))
	for index, staged := range batch {
		reports[index] = report{staged.name, local.Describe(staged.Entry)}
	}
	content, err := json.Marshal(reports)
	if err != nil {
		return reports, err
	}
	return reports, s.writeReportsFile(append([]byte{0}, content...))
}

// reportFiles reports the files from firstIndex on, and counts each in the hidden file.
func (s *Spool) reportFiles(reports []report, firstIndex int, options *CopyOptions) (writeErr error) {
	for index := firstIndex; index < len(reports); index++ {
		if err := options.ReportFile(reports[index].Entry, s.getVisiblePath(reports[index].Name)); err != nil {
			return err
		}
		writeErr = cmp.Or(writeErr, s.writeReportsFile([]byte{byte(index + 1)}))
	}
	return writeErr
}

// resumeReports reports the files that an earlier run made visible and did not report.
// It ignores a hidden file that is damaged, or describes another batch than the last committed one.
func (s *Spool) resumeReports(options *CopyOptions) error {
	content, err := os.ReadFile(s.getHiddenPath(reportsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var reports []report
	// The end of a longer array may follow this one.
	isIntact := len(content) > 0 && json.NewDecoder(bytes.NewReader(content[1:])).Decode(&reports) == nil && len(reports) > 0
	if !isIntact || !strings.HasPrefix(reports[len(reports)-1].Name, formatNumber(s.stored.Count)) {
		return nil
	}
	return s.reportFiles(reports, int(content[0]), options)
}
