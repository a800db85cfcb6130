package store

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
)

const (
	// ReserveFileName is the file behind the Reserve of an OSFS. Only its length matters, and List omits it.
	ReserveFileName = "reserve"
	// maxKernelReservedBytes is what ext4 reports as free to root, and keeps for its metadata.
	maxKernelReservedBytes = 16 << 20
)

// GetReserve implements FS.
func (f *OSFS) GetReserve() *Reserve { return &f.reserve }

func (f *OSFS) measureFreeBytes() int64 {
	var status syscall.Statfs_t
	if syscall.Fstatfs(int(f.directory.Fd()), &status) != nil || status.Blocks == 0 {
		return unlimitedBytes
	}
	blockBytes := getBlockBytes(&status)
	freeBytes := float64(status.Bavail) * blockBytes
	if os.Geteuid() == 0 {
		freeBytes = max(freeBytes, float64(status.Bfree)*blockBytes-maxKernelReservedBytes)
	}
	return int64(min(freeBytes, unlimitedBytes))
}

// resizeReserve opens the file each time and keeps it out of the inventory, since its deletion loses nothing.
func (f *OSFS) resizeReserve(deltaBytes int64) (int64, error) {
	path, err := f.resolveName(ReserveFileName)
	if err != nil {
		return 0, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	switch {
	case err != nil:
	case deltaBytes < 0:
		// A file system may reuse the blocks only after the sync.
		err = cmp.Or(file.Truncate(max(sizeBytes+deltaBytes, 0)), file.Sync())
	case sizeBytes+deltaBytes > 0:
		// This also fills the holes of a sparse copy.
		if err = allocateFile(file, sizeBytes+deltaBytes); errors.Is(err, errors.ErrUnsupported) {
			err = appendZeros(file, deltaBytes)
		}
	}
	sizeBytes, seekErr := file.Seek(0, io.SeekEnd)
	return sizeBytes, cmp.Or(err, seekErr)
}

func appendZeros(file *os.File, byteCount int64) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= zeroWriteBytes {
		_, err = file.Write(zeroBytes[:min(byteCount, zeroWriteBytes)])
	}
	return err
}
