package store

import (
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// GetBirthTime implements birthTimer.
func (f *OSFS) GetBirthTime(name string) (int64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, filepath.Join(f.path, name), 0, unix.STATX_BTIME, &status); err != nil {
		return 0, err
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return 0, errors.ErrUnsupported
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano(), nil
}
