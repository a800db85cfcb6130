package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/internal/storage/aio"
)

// OSFS is a directory of the operating system. The lock is held on the
// directory itself, so that taking it needs no free disk space.
//
// A sync succeeds only if the directory, and every file that was created or opened through it, is still at its path.
type OSFS struct {
	path      string
	directory *os.File
	inventory *inventory
	reserve   Reserve
}

// ErrDirectoryInUse means that another OSFS, of any process, holds the directory's lock.
var ErrDirectoryInUse = errors.New("another node is using it")

// NewOSFS creates the directory if needed and locks it until Close or the end of the process.
func NewOSFS(directory string) (*OSFS, error) {
	path, err := filepath.Abs(directory)
	if err = cmp.Or(err, CreateDirectory(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", directory, err)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	id, err := aio.GetFileID(file)
	if err = cmp.Or(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("%w: %w", ErrDirectoryInUse, err)
		}
		return nil, errors.Join(fmt.Errorf("lock data directory %q: %w", directory, err), file.Close())
	}
	// An earlier process may have ended between a rename and its sync. A disk that fails here also fails the next write.
	_ = file.Sync()
	files := &OSFS{
		path: path, directory: file,
		inventory: &inventory{directory: inventoryEntry{path: path, id: id}, entries: map[string]*inventoryEntry{}},
	}
	files.reserve.disk = files
	return files, nil
}

// CreateDirectory creates path and its missing parents, and makes each new entry durable.
func CreateDirectory(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	parentPath := filepath.Dir(path)
	if _, err := os.Stat(path); err == nil {
		// An earlier process may have ended before this sync. It cannot have created an entry in a parent that is unreadable or read-only.
		_ = syncDirectory(parentPath)
		return nil
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(parentPath, mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return syncDirectory(parentPath)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReplaceOSFile durably writes a file outside any FS. No reader sees a part of it, even after a power loss.
// If path is a symbolic link, it replaces the target, which may be on an encrypted volume. It fails if that is absent.
func ReplaceOSFile(path string, content []byte, mode os.FileMode) error {
	if info, err := os.Lstat(path); err == nil && info.Mode()&os.ModeSymlink != 0 {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	temporaryPath := path + ".new"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// SetLossHandler makes onLoss run once, in its own goroutine, with the first error that wraps ErrFilesLost.
// Call it before any other method.
func (f *OSFS) SetLossHandler(onLoss func(error)) { f.inventory.onLoss = onLoss }

// Create implements FS.
func (f *OSFS) Create(name string) (File, error) {
	return f.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements FS. On a read-only file system, the file can only be read.
func (f *OSFS) Open(name string) (File, error) {
	file, err := f.openFile(name, os.O_RDWR)
	if errors.Is(err, syscall.EROFS) {
		return f.openFile(name, os.O_RDONLY)
	}
	return file, err
}

// resolveName returns the path of name. It fails if that may be in another directory than the locked one.
func (f *OSFS) resolveName(name string) (string, error) {
	_, err := f.inventory.verifyDirectory()
	return filepath.Join(f.path, name), err
}

func (f *OSFS) openFile(name string, flags int) (File, error) {
	path, err := f.resolveName(name)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, flags, 0o600)
	for f.reserve.shouldRetry(err, 0) {
		file, err = os.OpenFile(path, flags, 0o600)
	}
	if err != nil {
		return nil, err
	}
	entry := &inventoryEntry{path: path}
	if entry.id, err = aio.GetFileID(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.inventory.addEntry(entry)
	return osFile{File: file, inventory: f.inventory, entry: entry, reserve: &f.reserve}, nil
}

// Rename implements FS.
func (f *OSFS) Rename(oldName, newName string) error {
	oldPath, err := f.resolveName(oldName)
	if err != nil {
		return err
	}
	newPath := filepath.Join(f.path, newName)
	isKnown := f.inventory.removeEntry(oldPath)
	f.inventory.removeEntry(newPath)
	err = os.Rename(oldPath, newPath)
	for f.reserve.shouldRetry(err, 0) {
		err = os.Rename(oldPath, newPath)
	}
	if err == nil && isKnown {
		f.inventory.addEntry(&inventoryEntry{path: newPath})
	}
	return err
}

// Remove implements FS.
func (f *OSFS) Remove(name string) error {
	path, err := f.resolveName(name)
	if err != nil {
		return err
	}
	f.inventory.removeEntry(path)
	return os.Remove(path)
}

// List implements FS.
func (f *OSFS) List() ([]string, error) {
	directory, err := os.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	entries, err := directory.ReadDir(-1) // The sort in os.ReadDir would add 10 KB to a robot's program.
	var names []string
	for _, entry := range entries {
		if entry.Type().IsRegular() && entry.Name() != ReserveFileName {
			names = append(names, entry.Name())
		}
	}
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements FS.
func (f *OSFS) SyncDirectory() error { return cmp.Or(f.directory.Sync(), f.inventory.verifyFiles()) }

// Close implements FS.
func (f *OSFS) Close() error { return ReleaseLock(f.directory) }

// ReleaseLock unlocks and closes file. Closing alone leaves the lock to a child process that is between fork and exec.
func ReleaseLock(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}

type osFile struct {
	*os.File
	inventory *inventory
	entry     *inventoryEntry
	reserve   *Reserve
}

func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return aio.ReadAt(f.File, buffer, offset)
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	for {
		if count, err := aio.WriteAt(f.File, data, offset); !f.reserve.shouldRetry(err, len(data)) {
			return count, err
		}
	}
}

func (f osFile) Sync() error { return cmp.Or(aio.SyncData(f.File), f.inventory.verifyFiles()) }

func (f osFile) Close() error {
	f.inventory.markClosed(f.entry)
	return f.File.Close()
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
