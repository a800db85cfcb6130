package storetest

import (
	"bytes"
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// ReadFile returns the content of a file.
func ReadFile(t testing.TB, fs store.FS, name string) []byte {
	t.Helper()
	file, err := fs.Open(name)
	Require(t, err)
	size, err := file.Size()
	Require(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	Require(t, err)
	Require(t, file.Close())
	return content
}

// WriteFile durably replaces a file.
func WriteFile(t testing.TB, fs store.FS, name string, content []byte) {
	t.Helper()
	file, err := fs.Create(name)
	Require(t, err)
	_, err = file.WriteAt(content, 0)
	Require(t, err)
	Require(t, file.Sync())
	Require(t, file.Close())
	Require(t, fs.SyncDirectory())
}

// FlipBit damages the first stored copy of pattern in place, so open files see it too.
func FlipBit(t testing.TB, fs store.FS, pattern []byte) {
	t.Helper()
	names, err := fs.List()
	Require(t, err)
	for _, name := range names {
		if offset := bytes.Index(ReadFile(t, fs, name), pattern); offset >= 0 {
			file, err := fs.Open(name)
			Require(t, err)
			_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
			Require(t, err)
			Require(t, file.Sync())
			Require(t, file.Close())
			return
		}
	}
	t.Fatalf("no file contains the pattern of %d bytes", len(pattern))
}
