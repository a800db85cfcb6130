package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick"
)

func buildMessage(sender string, sequence uint64, contentType, payload string) kernwick.Entry {
	id := kernwick.ID{Sender: sender, Epoch: 1, Sequence: sequence}
	return kernwick.Entry{ID: id, Message: &kernwick.Message{ID: id, ContentType: contentType, Size: int64(len(payload)), Payload: strings.NewReader(payload)}}
}

func openSpool(t *testing.T, directory string) *Spool {
	t.Helper()
	opened, err := Open(directory, testOwner, kernwick.Cursor{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// writeEntries returns the path of the last file.
func writeEntries(spool *Spool, entries ...kernwick.Entry) (path string, err error) {
	batch := make([]stagedEntry, len(entries))
	for index, entry := range entries {
		batch[index], err = spool.stageEntry(entry, spool.stored.Count+uint64(index)+1)
		if err != nil {
			return "", err
		}
	}
	return spool.getVisiblePath(batch[len(batch)-1].name), spool.commitBatch(batch)
}

func writeEntry(t *testing.T, spool *Spool, entry kernwick.Entry) string {
	t.Helper()
	path, err := writeEntries(spool, entry)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func requireFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	actual := make(map[string]string)
	for _, entry := range entries {
		if data, err := os.ReadFile(filepath.Join(directory, entry.Name())); err == nil {
			actual[entry.Name()] = string(data)
		}
	}
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Error(difference, err)
	}
}

func TestFileNamesKeepOrderAndContainNoPathText(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory)
	writeEntry(t, spool, buildMessage("s00/b", 9, "Application/JSON; charset=utf-8", "{}"))
	writeEntry(t, spool, kernwick.Entry{
		ID: kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 3}, Gap: &kernwick.Gap{FirstSequence: 2, LastSequence: 3, Reason: kernwick.GapExpired},
	})
	writeEntry(t, spool, buildMessage("s00/../../x\n", 1, "../../y", "z"))
	requireFiles(t, directory, map[string]string{
		"000000000001-s00~b~1~9.json":             "{}",
		"000000000002-s00~a~1~3.gap":              `{"id":"s00~a~1~3","sender":"s00/a","size":0,"gap":true,"first_sequence":2,"last_sequence":3,"reason":"expired"}` + "\n",
		"000000000003-s00~..%2F..%2Fx%0A~1~1.bin": "z",
	})
}

func TestRecoveryNeitherRepeatsNorLosesAFile(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory)
	if _, err := Open(directory, testOwner, kernwick.Cursor{}); err == nil {
		t.Error("two spools opened one directory")
	}
	consumed := writeEntry(t, spool, buildMessage("s00/a", 1, "", "consumed"))
	// This is the state after a crash between the cursor and the rename.
	hidden := writeEntry(t, spool, buildMessage("s00/a", 2, "", "second"))
	if err := errors.Join(os.Remove(consumed), os.Rename(hidden, spool.getHiddenPath(stagedFilePrefix+filepath.Base(hidden))), spool.Close()); err != nil {
		t.Fatal(err)
	}

	spool = openSpool(t, directory)
	truncated := buildMessage("s00/a", 3, "", "thi")
	truncated.Message.Size = 5
	if _, err := writeEntries(spool, truncated); err == nil || spool.Close() != nil {
		t.Fatal("a truncated payload was written")
	}

	spool = openSpool(t, directory)
	requireFiles(t, directory, map[string]string{"000000000002-s00~a~1~2.bin": "second"})
	if staged, _ := filepath.Glob(spool.getHiddenPath(stagedFilePrefix + "*")); len(staged) > 0 || spool.Cursor().String() != "s00~a~1~2:handled=1-2" {
		t.Errorf("staged files = %v and cursor = %s", staged, spool.Cursor())
	}
}

func TestIdleSendersStayOutOfEachStateAndSurviveRestarts(t *testing.T) {
	directory := t.TempDir()
	var expected kernwick.Cursor
	for index := range 3000 {
		expected.Advance(kernwick.ID{Sender: fmt.Sprint("s00/", index), Epoch: 1, Sequence: 1})
	}
	spool, err := Open(directory, testOwner, expected)
	if err != nil {
		t.Fatal(err)
	}
	for index := range 6 {
		entry := buildMessage(fmt.Sprint("s00/", index%3), uint64(2+index), "", "")
		writeEntry(t, spool, entry)
		expected.Advance(entry.ID)
		if count := len(spool.stored.changedTexts); index > 0 && count > 3 {
			t.Errorf("the state of batch %d has %d senders, expected at most 3", index, count)
		}
		if index%2 == 1 {
			if err := spool.Close(); err != nil {
				t.Fatal(err)
			}
			if spool = openSpool(t, directory); spool.Cursor().String() != expected.String() {
				t.Fatalf("the cursor after batch %d is %.200s, expected %.200s", index, spool.Cursor(), expected)
			}
		}
	}
	if err := errors.Join(spool.Close(), os.Truncate(spool.getHiddenPath(baseFileName), 100)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(directory, testOwner, kernwick.Cursor{}); err == nil || !strings.Contains(err.Error(), baseFileName) {
		t.Errorf("error = %v, expected one that names the damaged base", err)
	}
}
