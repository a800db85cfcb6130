package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// ReadOnlyDirectory is an FS that cannot change anything. It takes no lock, because the gateway holds that.
type ReadOnlyDirectory string

func (d ReadOnlyDirectory) Open(name string) (File, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	return convertedFile{file}, nil
}

func (d ReadOnlyDirectory) List() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (ReadOnlyDirectory) Create(string) (File, error)              { return nil, syscall.EROFS }
func (ReadOnlyDirectory) Rename(_, _ string) error                 { return syscall.EROFS }
func (ReadOnlyDirectory) Remove(string) error                      { return syscall.EROFS }
func (ReadOnlyDirectory) SyncDirectory() error                     { return nil }
func (ReadOnlyDirectory) Close() error                             { return nil }
func (ReadOnlyDirectory) ReadUncached(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }

type convertedFile struct{ *os.File }

func (convertedFile) Sync() error { return nil }

func (f convertedFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
