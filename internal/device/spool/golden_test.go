package spool

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/device/local"
)

// recordedDirectory has, for each release from 0.4.0 on, the hidden files that TestCreateGoldenDirectory has left.
const recordedDirectory = "testdata/releases"

var createdVersion = flag.String("golden.create", "", "write "+recordedDirectory+"/VERSION with the current formats")

// The first release left these files when it crashed after it had stored the cursor of its second entry.
func TestGoldenDirectoryIsRecovered(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, ".kernwick"), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		".kernwick/state.json":                        `{"cursor":"s00~a~1~7,s01~b~10~1","count":2,"last_name":"000000000002-s00~a~1~7.txt"}`,
		".kernwick/staged-000000000002-s00~a~1~7.txt": "second",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	opened := openSpool(t, directory)
	if ids := opened.Cursor().IDs(); len(ids) != 2 || ids[0].Sequence != 7 || ids[1].Sender != "s01/b" || ids[1].Epoch != 36 {
		t.Errorf("the cursor has the IDs %+v", ids)
	}
	writeEntry(t, opened, buildMessage("s00/a", 8, "text/plain", "third"))
	requireFiles(t, directory, map[string]string{"000000000002-s00~a~1~7.txt": "second", "000000000003-s00~a~1~8.txt": "third"})
}

// The second release stored these states after its third and fourth entry.
func TestGoldenStateFilesAreRecovered(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(filepath.Join(directory, ".kernwick"), os.DirFS("testdata/checksummed-state")); err != nil {
		t.Fatal(err)
	}
	opened := openSpool(t, directory)
	if cursor := opened.Cursor().String(); cursor != "s00~a~1~03:2,s00~a~1~4,s01~b~1~05:5" {
		t.Errorf("cursor = %s", cursor)
	}
	writeEntry(t, opened, buildMessage("s00/a", 5, "text/plain", "fifth"))
	requireFiles(t, directory, map[string]string{"000000000005-s00~a~1~5.txt": "fifth"})
}

// buildRecordedCursor has enough senders for a base, and one with handled, skipped and unstated entries.
func buildRecordedCursor() (cursor kernwick.Cursor) {
	for index := range 400 {
		cursor.Advance(kernwick.ID{Sender: fmt.Sprint("s00/idle-", index), Epoch: 1, Sequence: 1})
	}
	for _, sequence := range []uint64{1, 2, 5} {
		cursor.Advance(kernwick.ID{Sender: "s01/b", Epoch: 1, Sequence: sequence})
	}
	cursor.Skip(kernwick.ID{Sender: "s01/b", Epoch: 1, Sequence: 6})
	return cursor
}

// The process ends after it has made its second file visible, and before it has reported that.
func TestCreateGoldenDirectory(t *testing.T) {
	if *createdVersion == "" {
		t.Skip("-golden.create is not set")
	}
	opened, err := Open(t.TempDir(), testOwner, buildRecordedCursor())
	testcheck.RequireNoError(t, err)
	writeEntry(t, opened, buildMessage("s00/a", 1, "text/plain", "first"))
	staged, err := opened.stageEntry(buildMessage("s00/a", 2, "text/plain", "second"), 2)
	testcheck.RequireNoError(t, err)
	_, err = opened.storeReports([]stagedEntry{staged})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, opened.commitBatch([]stagedEntry{staged}))
	testcheck.RequireNoError(t, opened.Close())
	testcheck.RequireNoError(t, os.CopyFS(filepath.Join(recordedDirectory, *createdVersion), os.DirFS(opened.getHiddenPath(""))))
}

func TestRecordedDirectoriesKeepTheirOwnerCursorAndReports(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(recordedDirectory, "*", baseFileName))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no directory with a %s: %v", recordedDirectory, baseFileName, err)
	}
	for _, path := range paths {
		directory := t.TempDir()
		testcheck.RequireNoError(t, os.CopyFS(filepath.Join(directory, stateDirectoryName), os.DirFS(filepath.Dir(path))))
		if _, err := Open(directory, "other", kernwick.Cursor{}); err == nil {
			t.Fatalf("another node has opened %s", filepath.Dir(path))
		}
		opened, expected := openSpool(t, directory), buildRecordedCursor()
		expected.Advance(kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 1})
		expected.Advance(kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 2})
		if actual := opened.Cursor(); actual.String() != expected.String() {
			t.Errorf("%s has the cursor %s, expected %s", filepath.Dir(path), actual, expected)
		}
		var reports []string
		testcheck.RequireNoError(t, opened.resumeReports(&CopyOptions{ReportFile: func(entry local.Description, path string) error {
			reports = append(reports, fmt.Sprint(filepath.Base(path), " ", entry.ID.Sender, " ", entry.ID.Sequence, " ", entry.Size))
			return nil
		}}))
		if !slices.Equal(reports, []string{"000000000002-s00~a~1~2.txt s00/a 2 6"}) {
			t.Errorf("%s has the reports %q", filepath.Dir(path), reports)
		}
		writeEntry(t, opened, buildMessage("s00/a", 3, "text/plain", "third"))
		requireFiles(t, directory, map[string]string{"000000000003-s00~a~1~3.txt": "third"})
	}
}
