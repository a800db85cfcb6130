package store

import "syscall"

// WithoutWrites returns a view of files in which Create fails. Open of a Log then leaves the directory unchanged.
func WithoutWrites(files FS) FS { return readOnlyFS{files} }

type readOnlyFS struct{ FS }

func (readOnlyFS) GetReserve() *Reserve { return nil }

func (readOnlyFS) Create(name string) (File, error) {
	return nil, newPathError(OperationCreate, name, syscall.EROFS)
}
