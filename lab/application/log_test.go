package application

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
)

var (
	testID      = kernwick.ID{Sender: "s00/closures", Epoch: 77, Sequence: 3}
	testMessage = Record{ID: testID.String(), Sender: testID.Sender, Sequence: 3, SHA256: "00ff"}
	testGap     = Record{Gap: true, Sender: "s01/maps", Epoch: 78, FirstSequence: 4, LastSequence: 9, Reason: "expired"}
)

func TestLinesHaveTheDocumentedFields(t *testing.T) {
	for record, expectedKeys := range map[Record]string{
		testMessage: "id sender sequence sha256 size",
		testGap:     "epoch first_sequence gap last_sequence reason sender",
	} {
		line := record.appendLine(nil)
		var fields map[string]json.RawMessage
		var parsed Record
		if json.Unmarshal(line, &fields) != nil || json.Unmarshal(line, &parsed) != nil || parsed != record {
			t.Errorf("line %s parses as %+v, expected %+v", line, parsed, record)
		}
		if keys := strings.Join(slices.Sorted(maps.Keys(fields)), " "); keys != expectedKeys {
			t.Errorf("line %s has the keys %q, expected %q", line, keys, expectedKeys)
		}
	}
}

func TestRecoveryCutsATornTail(t *testing.T) {
	complete := testGap.appendLine(testMessage.appendLine(nil))
	next := Record{ID: "s00~closures~25~4", Sender: testID.Sender, Sequence: 4}
	line := next.appendLine(nil)
	tails := [][]byte{append(make([]byte, 2*maxLineBytes), line...), append(make([]byte, 9), line[9:]...)}
	for length := range line {
		tails = append(tails, line[:length])
	}
	var expected kernwick.Cursor
	expected.Advance(testID)
	expected.Advance(kernwick.ID{Sender: "s01/maps", Epoch: 78, Sequence: 9, GapStart: 4})
	path := filepath.Join(t.TempDir(), "application.log")
	for _, tail := range tails {
		if err := os.WriteFile(path, slices.Concat(complete, tail), 0o600); err != nil {
			t.Fatal(err)
		}
		writer, err := recoverLog(path)
		if err != nil {
			t.Fatal(err)
		} else if writer.cursor.String() != expected.String() {
			t.Fatalf("a tail of %d B gives the cursor %s, expected %s", len(tail), writer.cursor, expected)
		}
		if err := errors.Join(writer.appendLines(line, []kernwick.ID{testID}), writer.file.Close()); err != nil {
			t.Fatal(err)
		}
		if content, _ := os.ReadFile(path); !bytes.Equal(content, slices.Concat(complete, line)) {
			t.Fatalf("after a tail of %d B the log is %q", len(tail), content)
		}
	}
}

func TestReadLogNamesAnInvalidLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "application.log")
	if err := os.WriteFile(path, append(testMessage.appendLine(nil), "{\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := ReadLog(path, func(*Record) error { return nil }); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("the error is %v, expected one that names line 2", err)
	}
}

func FuzzParseLog(f *testing.F) {
	f.Add(testGap.appendLine(testMessage.appendLine(nil)))
	f.Fuzz(func(t *testing.T, content []byte) {
		lineCount := 0
		validBytes, _ := parseLog(bytes.NewReader(content), func(*Record) error {
			lineCount++
			return nil
		})
		if actual := bytes.Count(content[:validBytes], []byte{'\n'}); actual != lineCount {
			t.Errorf("the valid prefix has %d lines, but %d were visited", actual, lineCount)
		}
	})
}
