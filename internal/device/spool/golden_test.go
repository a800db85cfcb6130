package spool

import (
	"os"
	"path/filepath"
	"testing"
)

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
