package spool

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocateBlocks writes the content of file to the disk without a journal commit. The first sync of a batch then commits the metadata of all its files.
func allocateBlocks(file *os.File) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err) // A later sync would not report a failed write again.
}
