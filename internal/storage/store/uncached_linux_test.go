package store_test

import (
	"bytes"
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestReadUncachedReturnsAPrefixOfAnySize(t *testing.T) {
	directory := t.TempDir()
	files, err := store.NewOSFS(directory)
	storetest.Require(t, err)
	defer files.Close()
	content := storetest.GenerateBytes(1, 10_001)
	storetest.Require(t, store.ReplaceFile(files, "data", content))
	var status unix.Statx_t
	storetest.Require(t, unix.Statx(unix.AT_FDCWD, directory+"/data", 0, unix.STATX_DIOALIGN, &status))
	for _, size := range []int{1, 4096, 4097, len(content)} {
		stored, err := files.ReadUncached("data", size)
		if errors.Is(err, errors.ErrUnsupported) && status.Dio_offset_align == 0 {
			t.Skip("the file system of the temporary directory has no direct I/O")
		}
		if err != nil || !bytes.Equal(stored, content[:size]) {
			t.Errorf("ReadUncached(%d) returned other bytes, with error %v", size, err)
		}
	}
	if _, err := files.ReadUncached("data", len(content)+1); err == nil {
		t.Error("ReadUncached succeeded past the end of the file")
	}
}
