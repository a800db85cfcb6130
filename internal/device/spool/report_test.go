package spool

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestNextRunReportsTheFilesThatWereNotReported(t *testing.T) {
	directory, errReport := t.TempDir(), errors.New("cannot report")
	var reported []string
	options := CopyOptions{ReportFile: func(entry local.Description, path string) error {
		payload, err := os.ReadFile(path)
		reported = append(reported, entry.ContentType+" "+string(payload))
		return err
	}}
	source := Source{
		Subscribe: func(context.Context, kernwick.Cursor) (func() (kernwick.Entry, error), error) {
			return func() (kernwick.Entry, error) { return kernwick.Entry{}, io.EOF }, nil
		},
		Commit: func(cursor kernwick.Cursor) (kernwick.Cursor, error) { return cursor, nil },
	}
	spool, batch := openSpool(t, directory), make(chan stagedEntry, 3)
	for index, payload := range []string{"a", "b", "c"} {
		staged, err := spool.stageEntry(buildMessage("s00/a", uint64(index+1), "text/plain", payload), uint64(index+1))
		fleettest.RequireSuccess(t, err)
		batch <- staged
	}
	close(batch)
	failing := CopyOptions{ReportFile: func(entry local.Description, path string) error {
		if entry.ID.Sequence == 2 {
			return errReport
		}
		return options.ReportFile(entry, path)
	}}
	if err := spool.commitBatches(batch, source, &failing); !errors.Is(err, errReport) {
		t.Fatalf("commitBatches returned %v, expected %v", err, errReport)
	}
	for run := range 2 {
		fleettest.RequireSuccess(t, spool.Close())
		spool = openSpool(t, directory)
		if err := spool.CopyEntries(t.Context(), source, options); !errors.Is(err, io.EOF) {
			t.Fatalf("CopyEntries returned %v, expected %v", err, io.EOF)
		}
		if expected := []string{"text/plain a", "text/plain b", "text/plain c"}; !slices.Equal(reported, expected) {
			t.Fatalf("after restart %d the reports are %q, expected %q", run+1, reported, expected)
		}
	}

	// This is the state after a crash between the reports and the cursor of a batch.
	uncommitted, err := spool.stageEntry(buildMessage("s00/a", 4, "text/plain", "d"), 4)
	fleettest.RequireSuccess(t, err)
	_, err = spool.storeReports([]stagedEntry{uncommitted})
	fleettest.RequireSuccess(t, errors.Join(err, uncommitted.file.Close(), spool.Close()))
	if err := openSpool(t, directory).CopyEntries(t.Context(), source, options); !errors.Is(err, io.EOF) || len(reported) != 3 {
		t.Errorf("CopyEntries returned %v with the reports %q, expected none for an uncommitted file", err, reported)
	}
}
