package emulator

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// undoDirectory records what a power loss would restore. It is on disk, so that
// writes stay unsynced across a kill and a restart, as they do in a page cache.
//
//	UNDO/entries/NAME  a hard link for each entry of the data directory at its last SyncDirectory
//	UNDO/INODE         the undoJournal of that file
type undoDirectory struct {
	paths         DiskPaths
	isInitialized bool
	journals      map[uint64]*undoJournal
}

func newUndoDirectory(paths DiskPaths) *undoDirectory {
	return &undoDirectory{paths: paths, journals: map[uint64]*undoJournal{}}
}

func (p DiskPaths) getEntriesPath() string { return filepath.Join(p.Undo, "entries") }

func (p DiskPaths) getJournalPath(inode uint64) string {
	return filepath.Join(p.Undo, strconv.FormatUint(inode, 10))
}

// initialize takes the data directory as durable, unless an earlier incarnation left its records.
func (u *undoDirectory) initialize() error {
	if u.isInitialized {
		return nil
	}
	if _, err := os.Stat(u.paths.getEntriesPath()); err != nil {
		// The rename makes this step atomic under SIGKILL.
		temporaryPath := u.paths.getEntriesPath() + ".new"
		if err := os.MkdirAll(temporaryPath, 0o700); err != nil {
			return err
		}
		if _, err := mirrorEntries(u.paths.Data, temporaryPath); err != nil {
			return err
		}
		if err := os.Rename(temporaryPath, u.paths.getEntriesPath()); err != nil {
			return err
		}
	}
	u.isInitialized = true
	return nil
}

// findJournal returns the journal that all handles of the named file share.
func (u *undoDirectory) findJournal(name string, isNew bool) (*undoJournal, error) {
	info, err := os.Stat(filepath.Join(u.paths.Data, name))
	if err != nil {
		return nil, err
	}
	inode := getInode(info)
	if isNew {
		// The file system may have reused the inode of a removed file.
		if err := u.removeJournal(inode); err != nil {
			return nil, err
		}
	}
	if u.journals[inode] == nil {
		journal, err := openUndoJournal(u.paths.getJournalPath(inode))
		if err != nil {
			return nil, err
		}
		u.journals[inode] = journal
	}
	return u.journals[inode], nil
}

func (u *undoDirectory) removeJournal(inode uint64) error {
	if journal := u.journals[inode]; journal != nil {
		delete(u.journals, inode)
		if err := journal.close(); err != nil {
			return err
		}
	}
	return os.RemoveAll(u.paths.getJournalPath(inode))
}

// commitEntries makes the present entries of the data directory survive a power loss.
func (u *undoDirectory) commitEntries() error {
	inodes, err := mirrorEntries(u.paths.Data, u.paths.getEntriesPath())
	if err != nil {
		return err
	}
	isLinked := make(map[uint64]bool, len(inodes))
	for _, inode := range inodes {
		isLinked[inode] = true
	}
	for inode := range u.journals {
		if !isLinked[inode] {
			err = errors.Join(err, u.removeJournal(inode))
		}
	}
	return err
}

func (u *undoDirectory) close() (err error) {
	for _, journal := range u.journals {
		err = errors.Join(err, journal.close())
	}
	return err
}

// ApplyPowerLoss discards the unsynced changes of a node that is not running. Unsynced
// directory entries are usually lost. Each file loses all of its unsynced writes,
// or keeps a prefix of them that ends in a torn write.
func ApplyPowerLoss(paths DiskPaths, random *rand.Rand) error {
	if _, err := os.Stat(paths.getEntriesPath()); errors.Is(err, fs.ErrNotExist) {
		return nil // The node has changed nothing.
	}
	if random.IntN(4) != 0 {
		if _, err := mirrorEntries(paths.getEntriesPath(), paths.Data); err != nil {
			return err
		}
	}
	inodes, err := listInodes(paths.Data)
	if err != nil {
		return err
	}
	for name, inode := range inodes {
		if err := revertWrites(filepath.Join(paths.Data, name), paths.getJournalPath(inode), random); err != nil {
			return err
		}
	}
	return os.RemoveAll(paths.Undo)
}

// mirrorEntries makes the regular files of target hard links to those of source, and returns their inodes by name.
func mirrorEntries(source, target string) (map[string]uint64, error) {
	expected, err := listInodes(source)
	if err != nil {
		return nil, err
	}
	actual, err := listInodes(target)
	if err != nil {
		return nil, err
	}
	// A name that refers to another file is replaced by a rename, so that it is never absent.
	temporaryPath := target + ".link"
	for name, inode := range expected {
		if actual[name] == inode {
			continue
		}
		err := errors.Join(os.RemoveAll(temporaryPath), os.Link(filepath.Join(source, name), temporaryPath))
		if err = errors.Join(err, os.Rename(temporaryPath, filepath.Join(target, name))); err != nil {
			return nil, err
		}
	}
	for name := range actual {
		if _, isExpected := expected[name]; !isExpected {
			err = errors.Join(err, os.Remove(filepath.Join(target, name)))
		}
	}
	return expected, err
}

func listInodes(directory string) (map[string]uint64, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	inodes := make(map[string]uint64, len(entries))
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		inodes[entry.Name()] = getInode(info)
	}
	return inodes, nil
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
