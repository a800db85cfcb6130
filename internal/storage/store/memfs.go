package store

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

// Operation names a mutating call of a MemFS.
type Operation string

// The operations that a MemFS hook sees.
const (
	OperationCreate        Operation = "create"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
)

// MemFS is an FS in memory that models power loss and disk errors.
type MemFS struct {
	mutex          sync.Mutex
	entries        map[string]*memInode
	durableEntries map[string]*memInode
	// changes are the directory changes since the last SyncDirectory.
	changes           []directoryChange
	writeErr, syncErr error
	readErr           error
	isReadOnly        bool
	hook              func(Operation, string)
	space             memSpace
}

// directoryChange atomically removes one name, adds one, or both.
type directoryChange struct {
	removed, added string
	inode          *memInode
}

func (c directoryChange) apply(entries map[string]*memInode) {
	delete(entries, c.removed)
	if c.inode != nil {
		entries[c.added] = c.inode
	}
}

// NewMemFS returns an empty directory.
func NewMemFS() *MemFS {
	return &MemFS{entries: map[string]*memInode{}, durableEntries: map[string]*memInode{}}
}

// SetWriteError makes Create and WriteAt fail with err, such as syscall.ENOSPC,
// until it is called with nil. A failing write stores the first half of its data.
func (m *MemFS) SetWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeErr = err
}

// SetSyncError makes Sync and SyncDirectory fail with err until it is called with
// nil. As on ext4, the sectors of a failed Sync stay readable until a power loss, and
// never become durable, even if they are written and synced again.
func (m *MemFS) SetSyncError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncErr = err
}

// SetReadError makes every ReadAt fail with err until it is called with nil.
func (m *MemFS) SetReadError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readErr = err
}

// SetReadOnly makes every call that changes a file or the directory fail with syscall.EROFS.
func (m *MemFS) SetReadOnly(isReadOnly bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isReadOnly = isReadOnly
}

// SetUnreadable makes each read of the sector at offset of an existing file fail with syscall.EIO, also after Clone and Crash.
func (m *MemFS) SetUnreadable(name string, offset int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.entries[name].unreadable = append(m.entries[name].unreadable, span{offset, offset + 1})
}

// SetHook installs a function that runs before each mutating call. It may call Crash or Clone.
func (m *MemFS) SetHook(hook func(operation Operation, name string)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// Clone returns an independent copy without injected errors or hook. Unsynced
// data stays unsynced, so the copy is also the disk after a process was killed.
func (m *MemFS) Clone() *MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := map[*memInode]*memInode{nil: nil}
	copyInode := func(inode *memInode) *memInode {
		if _, isCopied := copies[inode]; !isCopied {
			copies[inode] = inode.clone()
		}
		return copies[inode]
	}
	clone := NewMemFS()
	clone.space = m.space.copyFor(clone)
	for name, inode := range m.entries {
		clone.entries[name] = copyInode(inode)
	}
	for name, inode := range m.durableEntries {
		clone.durableEntries[name] = copyInode(inode)
	}
	for _, change := range m.changes {
		change.inode = copyInode(change.inode)
		clone.changes = append(clone.changes, change)
	}
	return clone
}

// Crash returns the disk after a power loss, and leaves m unchanged. Each unsynced
// sector and directory change survives or not, as random decides; with nil none survives.
func (m *MemFS) Crash(random *rand.ChaCha8) *MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survives := func() bool { return false }
	if random != nil {
		eighths := []uint64{0, 4, 7, 8}[random.Uint64()%4]
		survives = func() bool { return random.Uint64()%8 < eighths }
	}
	entries := maps.Clone(m.durableEntries)
	for _, change := range m.changes {
		if survives() {
			change.apply(entries)
		}
	}
	crashed := NewMemFS()
	crashed.space = m.space.copyFor(crashed)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		crashed.entries[name] = entries[name].simulateCrash(survives)
	}
	crashed.durableEntries = maps.Clone(crashed.entries)
	return crashed
}

// Size returns the total length of the files, in bytes.
func (m *MemFS) Size() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileBytes()
}

func (m *MemFS) sumFileBytes() (total int64) {
	for _, inode := range m.entries {
		total += int64(inode.data.size)
	}
	return total
}

// lockFor runs the hook, then takes the lock.
func (m *MemFS) lockFor(operation Operation, name string) {
	m.mutex.Lock()
	if hook := m.hook; hook != nil {
		m.mutex.Unlock()
		hook(operation, name)
		m.mutex.Lock()
	}
}

func (m *MemFS) changeDirectory(change directoryChange) {
	change.apply(m.entries)
	m.changes = append(m.changes, change)
}

func newPathError(operation Operation, name string, err error) error {
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}

// Create implements FS.
func (m *MemFS) Create(name string) (File, error) {
	m.lockFor(OperationCreate, name)
	defer m.mutex.Unlock()
	if m.isReadOnly {
		return nil, newPathError(OperationCreate, name, syscall.EROFS)
	}
	if m.writeErr != nil {
		return nil, newPathError(OperationCreate, name, m.writeErr)
	}
	inode := &memInode{}
	m.changeDirectory(directoryChange{added: name, inode: inode})
	return &memFile{fs: m, name: name, inode: inode}, nil
}

// Open implements FS.
func (m *MemFS) Open(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[name] == nil {
		return nil, newPathError("open", name, fs.ErrNotExist)
	}
	return &memFile{fs: m, name: name, inode: m.entries[name]}, nil
}

// Rename implements FS.
func (m *MemFS) Rename(oldName, newName string) error {
	m.lockFor(OperationRename, oldName)
	defer m.mutex.Unlock()
	if m.isReadOnly {
		return newPathError(OperationRename, oldName, syscall.EROFS)
	}
	if m.entries[oldName] == nil {
		return newPathError(OperationRename, oldName, fs.ErrNotExist)
	}
	m.changeDirectory(directoryChange{removed: oldName, added: newName, inode: m.entries[oldName]})
	return nil
}

// Remove implements FS.
func (m *MemFS) Remove(name string) error {
	m.lockFor(OperationRemove, name)
	defer m.mutex.Unlock()
	if m.isReadOnly {
		return newPathError(OperationRemove, name, syscall.EROFS)
	}
	if m.entries[name] == nil {
		return newPathError(OperationRemove, name, fs.ErrNotExist)
	}
	m.changeDirectory(directoryChange{removed: name})
	return nil
}

// List implements FS.
func (m *MemFS) List() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.entries)), nil
}

// ReadUncached implements FS. It returns the synced content.
func (m *MemFS) ReadUncached(name string, size int) ([]byte, error) {
	file, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	opened, buffer := file.(*memFile), make([]byte, size)
	_, err = opened.readContent(&opened.inode.durable, buffer, 0)
	return buffer, err
}

// SyncDirectory implements FS.
func (m *MemFS) SyncDirectory() error {
	m.lockFor(OperationSyncDirectory, ".")
	defer m.mutex.Unlock()
	if m.syncErr != nil {
		return newPathError(OperationSyncDirectory, ".", m.syncErr)
	}
	m.durableEntries, m.changes = maps.Clone(m.entries), nil
	return nil
}

// Close implements FS. The directory stays usable.
func (m *MemFS) Close() error { return nil }

type memFile struct {
	fs       *MemFS
	name     string
	inode    *memInode
	isClosed bool
}

func (f *memFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.readContent(&f.inode.data, buffer, offset)
}

func (f *memFile) readContent(content *memContent, buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return 0, newPathError("read", f.name, fs.ErrClosed)
	}
	if f.fs.readErr != nil {
		return 0, newPathError("read", f.name, f.fs.readErr)
	}
	if slices.ContainsFunc(f.inode.unreadable, span{int(offset), int(offset) + len(buffer)}.sharesSector) {
		return 0, newPathError("read", f.name, syscall.EIO)
	}
	count := content.read(buffer, int(min(offset, int64(content.size))))
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memFile) WriteAt(data []byte, offset int64) (int, error) {
	for {
		if count, err := f.writeContent(data, offset); !f.fs.GetReserve().shouldRetry(err, len(data)) {
			return count, err
		}
	}
}

func (f *memFile) writeContent(data []byte, offset int64) (count int, err error) {
	f.fs.lockFor(OperationWrite, f.name)
	defer f.fs.mutex.Unlock()
	if f.fs.isReadOnly {
		return 0, newPathError(OperationWrite, f.name, syscall.EROFS)
	}
	if f.isClosed {
		return 0, newPathError(OperationWrite, f.name, fs.ErrClosed)
	}
	if f.fs.writeErr != nil {
		data, err = data[:len(data)/2], newPathError(OperationWrite, f.name, f.fs.writeErr)
	} else if fittingBytes := int64(f.inode.data.size) + f.fs.computeFreeBytes() - offset; fittingBytes <= 0 && len(data) > 0 {
		return 0, newPathError(OperationWrite, f.name, syscall.ENOSPC)
	} else if fittingBytes < int64(len(data)) && len(data) > 0 {
		data, err = data[:fittingBytes], newPathError(OperationWrite, f.name, syscall.ENOSPC)
	}
	f.inode.data.write(data, int(offset))
	f.inode.dirty = append(f.inode.dirty, span{int(offset), int(offset) + len(data)})
	return len(data), err
}

func (f *memFile) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(f.inode.data.size), nil
}

func (f *memFile) Sync() error {
	f.fs.lockFor(OperationSync, f.name)
	defer f.fs.mutex.Unlock()
	defer func() { f.inode.dirty = nil }()
	if f.fs.syncErr != nil {
		f.inode.lost = append(f.inode.lost, f.inode.dirty...)
		return newPathError(OperationSync, f.name, f.fs.syncErr)
	}
	f.inode.writeBack(&f.inode.durable, func() bool { return true })
	return nil
}

func (f *memFile) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.isClosed = true
	return nil
}
