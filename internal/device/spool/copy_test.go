package spool

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestOnlyEntriesBelowSafetyWaitForTheInterval(t *testing.T) {
	normal, safety := buildMessage("s00/a", 1, "", ""), buildMessage("s00/b", 1, "", "")
	safety.Message.Priority = kernwick.Safety
	for name, test := range map[string]struct {
		entries                 []kernwick.Entry
		idleTime, expectedDelay time.Duration
	}{
		"normal":            {[]kernwick.Entry{normal, normal}, 300 * time.Millisecond, 700 * time.Millisecond},
		"normal after idle": {[]kernwick.Entry{normal, normal}, time.Second, 0},
		"safety":            {[]kernwick.Entry{normal, safety, normal}, 0, 0},
		"gap":               {[]kernwick.Entry{normal, {Gap: &kernwick.Gap{}}}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			staged, startedAt := make(chan stagedEntry, maxBatchLength), time.Now()
			for _, entry := range test.entries {
				staged <- stagedEntry{Entry: entry}
			}
			batch := collectBatch(staged, startedAt.Add(-test.idleTime), &CopyOptions{Interval: time.Second})
			if delay := time.Since(startedAt); len(batch) != len(test.entries) || delay != test.expectedDelay {
				t.Errorf("%s: %d entries after %s, expected %d after %s", name, len(batch), delay, len(test.entries), test.expectedDelay)
			}
		})
	}
}

func TestCopyResumesAfterAnErrorWithEachFileOnce(t *testing.T) {
	const entryCount = 3 * maxBatchLength
	directory, errReport := t.TempDir(), errors.New("cannot report")
	countFiles := func() uint64 {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.bin"))
		return uint64(len(paths))
	}
	var committedCount uint64
	getSequence := func(cursor kernwick.Cursor) uint64 { return append(cursor.IDs(), kernwick.ID{})[0].Sequence }
	source := Source{
		Subscribe: func(ctx context.Context, cursor kernwick.Cursor) (func() (kernwick.Entry, error), error) {
			sequence := getSequence(cursor)
			return func() (kernwick.Entry, error) {
				sequence++
				return buildMessage("s00/a", sequence, "", "payload"), ctx.Err()
			}, nil
		},
		Commit: func(cursor kernwick.Cursor) (kernwick.Cursor, error) {
			committedCount = getSequence(cursor)
			if committedCount != countFiles() {
				t.Errorf("cursor %s is committed with %d files", cursor, countFiles())
			}
			return cursor, nil
		},
	}
	spool := openSpool(t, directory)
	err := spool.CopyEntries(t.Context(), source, CopyOptions{ReportFile: func(local.Description, string) error { return errReport }})
	if !errors.Is(err, errReport) {
		t.Fatalf("CopyEntries returned %v, expected %v", err, errReport)
	}
	fleettest.RequireSuccess(t, spool.Close())

	options := CopyOptions{MaxCount: uint(entryCount - countFiles()), Interval: time.Hour, ReportFile: func(local.Description, string) error { return nil }}
	fleettest.RequireSuccess(t, openSpool(t, directory).CopyEntries(t.Context(), source, options))
	if committedCount != entryCount {
		t.Errorf("%d entries are committed, expected %d", committedCount, entryCount)
	}
}

func TestDamagedStateIsIgnoredOnlyWhileItsBatchIsStaged(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory)
	writeEntry(t, spool, buildMessage("s00/a", 1, "", "first"))
	path := writeEntry(t, spool, buildMessage("s00/a", 2, "", "second"))
	fleettest.RequireSuccess(t, errors.Join(spool.Close(), os.Truncate(spool.getHiddenPath(stateFileNames[1]), 20)))
	if _, err := Open(directory, testOwner, kernwick.Cursor{}); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Fatalf("Open returned %v although the file of the damaged state is visible", err)
	}

	// This is the state after a power loss during the write of the state.
	fleettest.RequireSuccess(t, os.Rename(path, spool.getHiddenPath(stagedFilePrefix+filepath.Base(path))))
	for range 2 {
		spool = openSpool(t, directory)
		if cursor := spool.Cursor().String(); cursor != "s00~a~1~1" {
			t.Errorf("cursor is %s, expected that of the first file", cursor)
		}
		fleettest.RequireSuccess(t, spool.Close())
	}
	requireFiles(t, directory, map[string]string{"000000000001-s00~a~1~1.bin": "first"})
}
