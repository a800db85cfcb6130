package store

import (
	"syscall"
	"testing"
)

// Between fork and exec, a child process has a duplicate of every descriptor.
func TestCloseReleasesTheLockAlthoughItsDescriptorIsDuplicated(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		files, err := NewOSFS(directory)
		if err != nil {
			t.Fatal(err)
		}
		duplicate, err := syscall.Dup(int(files.directory.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = syscall.Close(duplicate) })
		if err := files.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
