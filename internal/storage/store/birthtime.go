package store

import "errors"

// birthTimer is an FS that knows when its files were created.
type birthTimer interface {
	GetBirthTime(name string) (int64, error)
}

// GetBirthTime returns the Unix time in nanoseconds at which a file was created, or an error that wraps errors.ErrUnsupported.
func GetBirthTime(files FS, name string) (int64, error) {
	if timer, isTimer := files.(birthTimer); isTimer {
		return timer.GetBirthTime(name)
	}
	return 0, errors.ErrUnsupported
}

// GetBirthTime implements birthTimer.
func (p prefixFS) GetBirthTime(name string) (int64, error) {
	return GetBirthTime(p.files, p.prefix+name)
}
