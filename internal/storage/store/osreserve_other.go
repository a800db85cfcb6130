//go:build !linux

package store

import (
	"errors"
	"os"
	"syscall"
)

func getBlockBytes(status *syscall.Statfs_t) float64 { return float64(status.Bsize) }

func allocateFile(*os.File, int64) error { return errors.ErrUnsupported }
