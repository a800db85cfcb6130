package emulator

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/storage/aio"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// Disk decorates a node's data directory with the least sync time of its class,
// the disk_full fault, and optionally the records that ApplyPowerLoss needs.
type Disk struct {
	store.FS
	node *NodeState
	// undo is nil unless a power loss is possible.
	undo *undoDirectory

	// syncMutex makes the device serve one sync at a time.
	syncMutex sync.Mutex
	// directoryMutex keeps the directory unchanged during SyncDirectory.
	directoryMutex sync.Mutex
	// freezeMutex is held for reading by every operation that changes the disk.
	freezeMutex sync.RWMutex
	isFrozen    bool
}

// DiskPaths locates a node's disk.
type DiskPaths struct {
	// Data is the data directory.
	Data string
	// Undo is a directory on the same file system, for what a power loss would restore.
	Undo string
}

// NewDisk wraps inner, which is the directory paths.Data.
func NewDisk(inner store.FS, node *NodeState, paths DiskPaths, hasPowerLoss bool) *Disk {
	disk := &Disk{FS: inner, node: node}
	if hasPowerLoss {
		disk.undo = newUndoDirectory(paths)
	}
	return disk
}

// GetReserve implements store.FS. The disk_full fault ignores a reserve, and a large fleet would preallocate gigabytes.
func (d *Disk) GetReserve() *store.Reserve { return nil }

// Freeze makes every later change fail, as if the node's process had been killed.
func (d *Disk) Freeze() {
	d.freezeMutex.Lock()
	defer d.freezeMutex.Unlock()
	d.isFrozen = true
}

// applyChange runs apply unless the disk is frozen, or is full while needsSpace is true.
func (d *Disk) applyChange(operation, name string, needsSpace bool, apply func() error) error {
	d.freezeMutex.RLock()
	defer d.freezeMutex.RUnlock()
	switch {
	case d.isFrozen:
		return &fs.PathError{Op: operation, Path: name, Err: syscall.EIO}
	case needsSpace && d.node.Faults.IsDiskFull.Load():
		return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
	}
	return apply()
}

func (d *Disk) changeDirectory(operation, name string, needsSpace bool, apply func() error) error {
	return d.applyChange(operation, name, needsSpace, func() error {
		d.directoryMutex.Lock()
		defer d.directoryMutex.Unlock()
		if d.undo != nil {
			if err := d.undo.initialize(); err != nil {
				return err
			}
		}
		return apply()
	})
}

// syncSlowly runs the real sync, and returns no earlier than the least sync time.
func (d *Disk) syncSlowly(syncDevice func() error) error {
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	startedAt := time.Now()
	err := syncDevice()
	aio.Sleep(d.node.Fsync - time.Since(startedAt))
	return err
}

// Create implements store.FS.
func (d *Disk) Create(name string) (file store.File, err error) {
	err = d.changeDirectory("create", name, true, func() error {
		// A new inode leaves the content that a power loss would bring back intact.
		if d.undo != nil {
			if err := d.FS.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		file, err = d.openFile(name, d.FS.Create, true)
		return err
	})
	return file, err
}

// Open implements store.FS.
func (d *Disk) Open(name string) (file store.File, err error) {
	err = d.changeDirectory("open", name, false, func() error {
		file, err = d.openFile(name, d.FS.Open, false)
		return err
	})
	return file, err
}

func (d *Disk) openFile(name string, open func(string) (store.File, error), isNew bool) (store.File, error) {
	inner, err := open(name)
	if err != nil {
		return nil, err
	}
	file := &diskFile{File: inner, disk: d, name: name}
	if d.undo != nil {
		if file.journal, err = d.undo.findJournal(name, isNew); err != nil {
			return nil, errors.Join(err, inner.Close())
		}
	}
	return file, nil
}

// Rename implements store.FS.
func (d *Disk) Rename(oldName, newName string) error {
	return d.changeDirectory("rename", oldName, false, func() error { return d.FS.Rename(oldName, newName) })
}

// Remove implements store.FS.
func (d *Disk) Remove(name string) error {
	return d.changeDirectory("remove", name, false, func() error { return d.FS.Remove(name) })
}

// SyncDirectory implements store.FS.
func (d *Disk) SyncDirectory() error {
	return d.changeDirectory("sync", ".", false, func() error {
		if err := d.syncSlowly(d.FS.SyncDirectory); err != nil || d.undo == nil {
			return err
		}
		return d.undo.commitEntries()
	})
}

// Close implements store.FS.
func (d *Disk) Close() error {
	d.directoryMutex.Lock()
	defer d.directoryMutex.Unlock()
	if d.undo != nil {
		return errors.Join(d.undo.close(), d.FS.Close())
	}
	return d.FS.Close()
}

type diskFile struct {
	store.File
	disk *Disk
	name string
	// journal is nil unless a power loss is possible.
	journal *undoJournal
}

func (f *diskFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.disk.applyChange("write", f.name, true, func() error {
		if f.journal != nil {
			byteCount, err = f.journal.writeAt(f.File, data, offset)
		} else {
			byteCount, err = f.File.WriteAt(data, offset)
		}
		return err
	})
	return byteCount, err
}

func (f *diskFile) Sync() error {
	return f.disk.applyChange("sync", f.name, false, func() error {
		if f.journal == nil {
			return f.disk.syncSlowly(f.File.Sync)
		}
		return f.journal.commitAfter(func() error { return f.disk.syncSlowly(f.File.Sync) })
	})
}
