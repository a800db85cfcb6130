package aio

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
	"unsafe"
)

func createFile(t *testing.T) *os.File {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestStructuresMatchTheKernel(t *testing.T) {
	var block controlBlock
	actual := [...]uintptr{unsafe.Offsetof(block.command), unsafe.Offsetof(block.descriptor), unsafe.Offsetof(block.flags), unsafe.Sizeof(block), unsafe.Sizeof(completion{})}
	if expected := [...]uintptr{16, 20, 56, 64, 32}; actual != expected {
		t.Errorf("layout = %v, expected %v", actual, expected)
	}
}

func TestConcurrentWritesSyncsAndReads(t *testing.T) {
	AllowInlineWrites()
	var group sync.WaitGroup
	for _, size := range []int{0, 1, 5000, maxInlineBytes + 1} {
		file := createFile(t)
		group.Go(func() {
			for _, offset := range []int64{0, 3, 1<<32 + 7} {
				expected, actual := bytes.Repeat([]byte{byte(offset) + 1}, size), make([]byte, size+1)
				if count, err := WriteAt(file, expected, offset); count != size || errors.Join(err, SyncData(file)) != nil {
					t.Errorf("write of %d bytes at %d = %d, %v", size, offset, count, err)
				}
				if count, err := ReadAt(file, actual, offset); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], expected) {
					t.Errorf("read of %d bytes at %d = %d, %v", size, offset, count, err)
				}
			}
		})
	}
	group.Wait()
}

func TestErrorsAreReported(t *testing.T) {
	AllowInlineWrites()
	file := createFile(t)
	_ = file.Close()
	_, writeErr := WriteAt(file, []byte{1}, 0)
	_, readErr := ReadAt(file, []byte{1}, 0)
	if syncErr := SyncData(file); writeErr == nil || readErr == nil || syncErr == nil {
		t.Errorf("on a closed file: write %v, read %v, sync %v", writeErr, readErr, syncErr)
	}
}

func TestSleepNeverReturnsEarly(t *testing.T) {
	for duration := time.Duration(0); duration < 200*time.Microsecond; duration += time.Microsecond {
		startedAt := time.Now()
		Sleep(duration)
		if time.Since(startedAt) < duration {
			t.Errorf("a sleep of %s took %s", duration, time.Since(startedAt))
		}
	}
}
