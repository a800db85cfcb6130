// Package durable writes the files of commands so that they survive a power cut.
package durable

import (
	"cmp"
	"os"
	"path/filepath"
)

// CreateKeyFile writes a private key, which cannot be generated again. It fails if path exists.
func CreateKeyFile(path string, key []byte) error {
	if err := WriteFile(path, key, os.O_EXCL, 0o600); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// WriteFile syncs the content of the file, but not its directory. It adds flags to those that create a file.
func WriteFile(path string, data []byte, flags int, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return cmp.Or(err, file.Sync(), file.Close())
}

// SyncPath makes the content of a file, or the entries of a directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

// WriteOutput writes a file that a user has named, through any symbolic link. Only a regular file, and no pipe or device, is synced.
func WriteOutput(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, data, 0o644)
	}
	if err := WriteFile(path, data, os.O_TRUNC, 0o644); err != nil {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return SyncPath(filepath.Dir(target))
}
