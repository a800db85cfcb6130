package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/storage/aio"
)

// ErrFilesLost is wrapped by every error of an OSFS once another process has deleted or replaced one of its files.
var ErrFilesLost = errors.New("was deleted or replaced while it was in use")

// inventory detects that a directory no longer has the files that this process
// relies on. The kernel does not: it writes and syncs an unlinked file without an error.
type inventory struct {
	directory inventoryEntry

	mutex sync.Mutex
	// entries is keyed by path.
	entries map[string]*inventoryEntry
	// modifiedAt is the last modification time of the directory, which was first seen at observedAt.
	modifiedAt, observedAt time.Time
	// isVerified means that no entry has changed unless modifiedAt has.
	isVerified bool
	// err is permanent, because the records in other files may depend on those that are lost.
	err    error
	onLoss func(error)
}

type inventoryEntry struct {
	path string
	// id is zero for a file that is not open. FAT gives such a file a new inode number at any time.
	id aio.FileID
}

// isLost reports whether the result of aio.Stat proves that the path names another file, or none.
func (e *inventoryEntry) isLost(status aio.FileStatus, err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && e.id != aio.FileID{} && status.ID != e.id
}

// addEntry must follow the creation of the file.
func (v *inventory) addEntry(entry *inventoryEntry) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.entries[entry.path] = entry
}

// removeEntry must precede the removal of the file. It reports whether path had an entry.
func (v *inventory) removeEntry(path string) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, isKnown := v.entries[path]
	delete(v.entries, path)
	return isKnown
}

// markClosed makes later checks require only that the file exists.
func (v *inventory) markClosed(entry *inventoryEntry) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.entries[entry.path] == entry {
		v.entries[entry.path] = &inventoryEntry{path: entry.path}
	}
}

// verifyDirectory returns an error if the directory is lost, or an earlier check has found a loss.
func (v *inventory) verifyDirectory() (modifiedAt time.Time, err error) {
	status, err := aio.Stat(v.directory.path)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.directory.isLost(status, err) {
		v.reportLoss(v.directory.path)
	}
	return status.ModifiedAt, cmp.Or(v.err, err)
}

// verifyFiles returns an error if the directory or one of the entries is lost. It makes
// one system call, unless the directory has just changed.
func (v *inventory) verifyFiles() error {
	startedAt := time.Now()
	modifiedAt, err := v.verifyDirectory()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case err != nil:
		return err
	case !modifiedAt.Equal(v.modifiedAt):
		v.modifiedAt, v.observedAt, v.isVerified = modifiedAt, time.Now(), false
	case v.isVerified:
		return v.err
	}
	v.verifyEntries()
	resolution := fineTimestampResolution
	if v.modifiedAt.Nanosecond() == 0 {
		resolution = coarseTimestampResolution
	}
	v.isVerified = v.isVerified || startedAt.Sub(v.observedAt) > resolution
	return v.err
}

// verifyEntries releases the mutex during its system calls.
func (v *inventory) verifyEntries() {
	entries := slices.Collect(maps.Values(v.entries))
	v.mutex.Unlock()
	lost := slices.DeleteFunc(entries, func(entry *inventoryEntry) bool { return !entry.isLost(aio.Stat(entry.path)) })
	v.mutex.Lock()
	for _, entry := range lost {
		if v.entries[entry.path] == entry { // Otherwise this process has removed or replaced it.
			v.reportLoss(entry.path)
		}
	}
}

func (v *inventory) reportLoss(path string) {
	if v.err == nil {
		v.err = fmt.Errorf("%s %w", path, ErrFilesLost)
		if v.onLoss != nil {
			go v.onLoss(v.err)
		}
	}
}
