package store

import (
	"errors"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// ReadGuard is the FS of a recovery, which deletes the data that has a media error. It passes such an error on
// only if the read fails again while the rest of the disk works. Otherwise the recovery fails, and changes no further file.
// One goroutine may use it until Release.
type ReadGuard struct {
	FS
	// WaitForRetry follows each media error, and reports whether to repeat the read. It may be nil.
	WaitForRetry func() bool
	// isStrict makes every media error fail the recovery.
	isStrict   bool
	isReleased atomic.Bool
	err        error
}

// RunRead returns the final result of read, which must be repeatable.
func (g *ReadGuard) RunRead(read func() error) error {
	err := read()
	if g.isReleased.Load() {
		return err
	}
	for IsMediaError(err) && g.WaitForRetry != nil && g.WaitForRetry() {
		err = read()
	}
	switch {
	case !IsMediaError(err):
		return err
	case g.err != nil:
	case g.isStrict || IsDiskFailing(g.FS):
		g.err = errors.New("the disk is failing: " + err.Error()) // Wrapping err would make it a media error.
	default:
		return read()
	}
	return g.err
}

// Release passes all later errors on unchanged. If it returns an error, the caller must close what it has recovered.
func (g *ReadGuard) Release() error {
	g.isReleased.Store(true)
	return g.err
}

// Create implements FS.
func (g *ReadGuard) Create(name string) (File, error) {
	if g.err != nil {
		return nil, g.err
	}
	return g.wrapFile(g.FS.Create(name))
}

// Open implements FS.
func (g *ReadGuard) Open(name string) (File, error) {
	var file File
	err := g.RunRead(func() (err error) {
		file, err = g.FS.Open(name)
		return err
	})
	return g.wrapFile(file, err)
}

// List implements FS.
func (g *ReadGuard) List() (names []string, err error) {
	err = g.RunRead(func() (err error) {
		names, err = g.FS.List()
		return err
	})
	return names, err
}

// Remove implements FS.
func (g *ReadGuard) Remove(name string) error {
	if g.err != nil {
		return g.err
	}
	return g.FS.Remove(name)
}

// GetBirthTime implements birthTimer.
func (g *ReadGuard) GetBirthTime(name string) (birthTime int64, err error) {
	err = g.RunRead(func() (err error) {
		birthTime, err = GetBirthTime(g.FS, name)
		return err
	})
	return birthTime, err
}

func (g *ReadGuard) wrapFile(file File, err error) (File, error) {
	if err != nil || g.isReleased.Load() {
		return file, err
	}
	return &guardedFile{File: file, guard: g}, nil
}

type guardedFile struct {
	File
	guard *ReadGuard
}

func (f *guardedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.guard.RunRead(func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *guardedFile) Size() (size int64, err error) {
	err = f.guard.RunRead(func() (err error) {
		size, err = f.File.Size()
		return err
	})
	return size, err
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.guard.err != nil {
		return 0, f.guard.err
	}
	return f.File.WriteAt(data, offset)
}

// RecoveryAttempts guards a recovery that must not sleep, and that its caller repeats after an error.
type RecoveryAttempts struct {
	// strictUntil is 0 unless the last attempt had a media error.
	strictUntil monotonic.Time
}

// RunAttempt passes a ReadGuard of files to load, and returns the result of Release.
// For UnreadableTimeout from the first media error, each such error fails the attempt.
func (a *RecoveryAttempts) RunAttempt(now monotonic.Time, files FS, load func(FS)) error {
	guard := &ReadGuard{FS: files, isStrict: a.strictUntil == 0 || now < a.strictUntil}
	load(guard)
	err := guard.Release()
	if err == nil {
		a.strictUntil = 0
	} else if a.strictUntil == 0 {
		a.strictUntil = now.Add(UnreadableTimeout)
	}
	return err
}
