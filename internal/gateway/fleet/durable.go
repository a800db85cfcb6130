package fleet

import (
	"cmp"
	"os"
	"path/filepath"
)

// CreateKeyFile durably writes a private key, which cannot be generated again. It fails if path exists.
func CreateKeyFile(path string, key []byte) error {
	if err := writeDurably(path, key, os.O_EXCL, 0o600); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func writeDurably(path string, data []byte, flags int, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return cmp.Or(err, file.Sync(), file.Close())
}

// syncPath makes the content of a file, or the entries of a directory, durable.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

// syncFiles makes the files in directory and their entries durable.
func syncFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			err = cmp.Or(err, syncPath(filepath.Join(directory, entry.Name())))
		}
	}
	return cmp.Or(err, syncPath(directory))
}
