//go:build !linux

package aio

import (
	"net"
	"os"
	"time"
)

// SyncData makes the content and the length of file durable.
func SyncData(file *os.File) error { return file.Sync() }

// ReadAt is file.ReadAt.
func ReadAt(file *os.File, buffer []byte, offset int64) (int, error) {
	return file.ReadAt(buffer, offset)
}

// WriteAt is file.WriteAt.
func WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	return file.WriteAt(data, offset)
}

// Sleep is time.Sleep.
func Sleep(duration time.Duration) { time.Sleep(duration) }

// Stat is os.Stat.
func Stat(path string) (FileStatus, error) { return convertFileInfo(os.Stat(path)) }

// WrapListener returns inner.
func WrapListener(inner net.Listener) net.Listener { return inner }
