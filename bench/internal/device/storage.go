package device

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/storage/aio"
)

// storage is an append-only file.
type storage interface {
	appendBytes(data []byte) error
	syncData() error
}

// disk serves one sync at a time, in at least minSyncTime, as the lab's emulator does.
type disk struct {
	mutex       sync.Mutex
	minSyncTime time.Duration
}

// fileStorage makes the same system calls as a Kernwick leaf, so that durability and CPU accounting are the same.
type fileStorage struct {
	disk *disk
	file *os.File
	size int64
}

func (f *fileStorage) appendBytes(data []byte) error {
	count, err := aio.WriteAt(f.file, data, f.size)
	f.size += int64(count)
	return err
}

func (f *fileStorage) syncData() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	startedAt := time.Now()
	err := aio.SyncData(f.file)
	aio.Sleep(f.disk.minSyncTime - time.Since(startedAt))
	return err
}

// createDurableFile also creates directory: each device has its own, as in the lab.
// Syncs within the first zeroBytes then write no metadata.
func createDurableFile(directory, name string, zeroBytes int) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	parent, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(writeZeros(file, zeroBytes), file.Sync(), parent.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func writeZeros(file *os.File, byteCount int) error {
	zeros := make([]byte, 16<<10)
	for offset := 0; offset < byteCount; offset += len(zeros) {
		if _, err := file.Write(zeros); err != nil {
			return err
		}
	}
	return nil
}
