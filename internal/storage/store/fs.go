// Package store keeps records durable: a checksummed, segmented log on a small
// file system interface. docs/internals/storage.md specifies the format.
package store

import "io"

// FS is one flat directory. Its methods, and those of its files, block and are
// safe for concurrent use. A missing file gives an error that wraps fs.ErrNotExist.
//
// Create, Rename and Remove survive a power loss only after SyncDirectory.
type FS interface {
	// Create opens a new empty file for reading and writing. It truncates an existing one.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Rename atomically replaces newName. Open files stay valid.
	Rename(oldName, newName string) error
	// Remove deletes a file. Open files stay valid.
	Remove(name string) error
	// List returns the names of the regular files, sorted.
	List() ([]string, error)
	// ReadUncached returns the first size bytes of a file from the device instead of the page cache.
	// The error is errors.ErrUnsupported if the file system cannot do that.
	ReadUncached(name string, size int) ([]byte, error)
	// SyncDirectory makes earlier Create, Rename and Remove calls durable.
	SyncDirectory() error
	// GetReserve returns the space that writes use once the disk is full, or nil. It does not block.
	GetReserve() *Reserve
	// Close releases the directory for another process. It does not close files.
	Close() error
}

// File is an open file. A write past its end extends it, with zeros in between.
type File interface {
	io.ReaderAt
	io.WriterAt
	// Size returns the length in bytes.
	Size() (int64, error)
	// Sync makes the content and the length durable. After an error, the writes
	// since the last successful Sync may be lost even if a later Sync succeeds.
	Sync() error
	Close() error
}
