package store

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadUncached implements FS.
func (f *OSFS) ReadUncached(name string, size int) ([]byte, error) {
	path, err := f.resolveName(name)
	if err != nil {
		return nil, err
	}
	flags := os.O_RDONLY | unix.O_DIRECT
	var fileSystem unix.Statfs_t
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &status) // Linux before 6.1 reports no alignment.
	switch {
	case unix.Statfs(path, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC:
		flags = os.O_RDONLY // The page cache is its only storage.
	case status.Dio_offset_align == 0 && (status.Mask&unix.STATX_DIOALIGN != 0 || status.Attributes&unix.STATX_ATTR_ENCRYPTED != 0):
		return nil, errors.ErrUnsupported // ext4 would accept O_DIRECT and use the page cache.
	}
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, convertDirectError(err)
	}
	defer file.Close()
	// O_DIRECT needs an aligned address and length.
	alignedSize := (size + pageBytes - 1) / pageBytes * pageBytes
	buffer := make([]byte, alignedSize+pageBytes)
	buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:alignedSize]
	if count, err := file.ReadAt(buffer, 0); count < size {
		return nil, convertDirectError(err)
	}
	return buffer[:size], nil
}

func convertDirectError(err error) error {
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}
