package aio

import (
	"io/fs"
	"os"
	"syscall"
	"time"
)

// FileID identifies a file for as long as it is open.
type FileID struct{ device, inode uint64 }

// FileStatus is the result of Stat.
type FileStatus struct {
	ID         FileID
	ModifiedAt time.Time
}

// GetFileID returns the ID of an open file.
func GetFileID(file *os.File) (FileID, error) {
	status, err := convertFileInfo(file.Stat())
	return status.ID, err
}

func convertFileInfo(info fs.FileInfo, err error) (FileStatus, error) {
	if err != nil {
		return FileStatus{}, err
	}
	status := FileStatus{ModifiedAt: info.ModTime()}
	if raw, isUnix := info.Sys().(*syscall.Stat_t); isUnix {
		status.ID = FileID{device: uint64(raw.Dev), inode: raw.Ino} //nolint:unconvert // The type of Dev depends on the platform.
	}
	return status, nil
}
