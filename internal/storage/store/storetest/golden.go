package storetest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"
)

// RequireGolden fails the test unless the file at path has the content actual. It creates a missing file, and never changes one.
func RequireGolden(t testing.TB, path string, actual []byte) {
	t.Helper()
	expected, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, os.WriteFile(path, actual, 0o600))
	}
	Require(t, err)
	if !bytes.Equal(expected, actual) {
		t.Fatalf("%s has the bytes\n%x\nand this build writes\n%x", path, expected, actual)
	}
}
