//go:build !linux

package store

import (
	"errors"
	"os"
	"syscall"
)

func getBlockBytes(status *syscall.Statfs_t) float64 { return float64(status.Bsize) }

// ShareDisk has an effect only on Linux.
func ShareDisk(files FS) FS { return files }

func allocateFile(*os.File, int64) error { return errors.ErrUnsupported }
