package store

import (
	"os"
	"syscall"
)

func getBlockBytes(status *syscall.Statfs_t) float64 { return float64(status.Frsize) }

// allocateFile gives file blocks for its first sizeBytes, without writing them.
func allocateFile(file *os.File, sizeBytes int64) error {
	for {
		if err := syscall.Fallocate(int(file.Fd()), 0, 0, sizeBytes); err != syscall.EINTR {
			return err
		}
	}
}
