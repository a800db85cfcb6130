package aio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stat is os.Stat. It runs inline, so path should be in the kernel's cache, as that of an open file is.
func Stat(path string) (FileStatus, error) {
	var buffer [256]byte
	var status unix.Statx_t
	terminated, base := append(append(buffer[:0], path...), 0), unix.AT_FDCWD
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(base), uintptr(unsafe.Pointer(&terminated[0])), 0,
		unix.STATX_INO|unix.STATX_MTIME, uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 {
		return convertFileInfo(os.Stat(path))
	}
	return FileStatus{
		ID:         FileID{device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino},
		ModifiedAt: time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)),
	}, nil
}
