package fleet

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/base/durable"
)

// syncFiles makes the files in directory and their entries durable.
func syncFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			err = cmp.Or(err, durable.SyncPath(filepath.Join(directory, entry.Name())))
		}
	}
	return cmp.Or(err, durable.SyncPath(directory))
}
