package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kernwick/kernwick/internal/aio"
)

// osFS is a directory of the operating system. The lock is held on the
// directory itself, so that taking it needs no free disk space.
type osFS struct {
	path      string
	directory *os.File
}

// NewOSFS creates the directory if needed and locks it until Close or the end of the process.
func NewOSFS(directory string) (FS, error) {
	if err := CreateDirectory(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", directory, err)
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("another node is using it: %w", err)
		}
		return nil, errors.Join(fmt.Errorf("lock data directory %q: %w", directory, err), file.Close())
	}
	return &osFS{path: directory, directory: file}, nil
}

// CreateDirectory creates path and its missing parents, and makes each new entry durable.
func CreateDirectory(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parentPath := filepath.Dir(path)
	if err := CreateDirectory(parentPath, mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	parent, err := os.Open(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (f *osFS) Create(name string) (File, error) { return f.openFile(name, os.O_CREATE|os.O_TRUNC) }

func (f *osFS) Open(name string) (File, error) { return f.openFile(name, 0) }

func (f *osFS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Join(f.path, name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f *osFS) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(f.path, oldName), filepath.Join(f.path, newName))
}

func (f *osFS) Remove(name string) error { return os.Remove(filepath.Join(f.path, name)) }

func (f *osFS) List() ([]string, error) {
	entries, err := os.ReadDir(f.path)
	var names []string
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (f *osFS) SyncDirectory() error { return f.directory.Sync() }

func (f *osFS) Close() error { return f.directory.Close() }

type osFile struct{ *os.File }

func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return aio.ReadAt(f.File, buffer, offset)
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	return aio.WriteAt(f.File, data, offset)
}

func (f osFile) Sync() error { return aio.SyncData(f.File) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
