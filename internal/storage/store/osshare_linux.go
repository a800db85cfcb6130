package store

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ShareDisk precedes Reserve.Allocate. It makes the reserve of an OSFS smaller for each running process that has
// called it for the same disk, since their quarters of the free space would together leave none. It returns files.
//
// Process k holds a lock on byte k of the disk's top directory until it ends, and its reserve takes a share of 1/(k+1) of its quarter.
func ShareDisk(files FS) FS {
	if osFiles, isOSFS := files.(*OSFS); isOSFS {
		osFiles.reserve.sharerCount = lockFreeByte(openTopDirectory(osFiles.path))
	}
	return files
}

// lockFreeByte returns the number of bytes that other nodes have locked. A longer lock is another program's, and ends the count.
func lockFreeByte(descriptor int) (index int64) {
	for ; index < maxSharerCount; index++ {
		// A directory takes no write lock, so a read lock is exclusive only by the test that follows it.
		lock := unix.Flock_t{Type: unix.F_RDLCK, Start: index, Len: 1}
		other := unix.Flock_t{Type: unix.F_WRLCK, Start: index, Len: 1}
		if unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock) != nil ||
			unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &other) != nil || other.Type == unix.F_UNLCK || other.Len != 1 {
			break
		}
		lock.Type = unix.F_UNLCK
		_ = unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock) // A lock that stays only shrinks later reserves.
	}
	return index
}

// maxSharerCount bounds the search for an unlocked byte.
const maxSharerCount = 4096

// openTopDirectory returns a descriptor of the highest readable directory of path on its device, or -1.
func openTopDirectory(path string) (descriptor int) {
	var own, status unix.Stat_t
	path, err := filepath.EvalSymlinks(path)
	if err != nil || unix.Stat(path, &own) != nil {
		return -1
	}
	descriptor = -1
	for child := ""; path != child && unix.Stat(path, &status) == nil && status.Dev == own.Dev; child, path = path, filepath.Dir(path) {
		if opened, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
			_ = unix.Close(descriptor) // It is -1 at first.
			descriptor = opened
		}
	}
	return descriptor
}
