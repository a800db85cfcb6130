package emulator

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func newTestPaths(t *testing.T) DiskPaths {
	directory := t.TempDir()
	return DiskPaths{Data: filepath.Join(directory, "data"), Undo: filepath.Join(directory, "undo")}
}

var requireSuccess = testcheck.RequireNoError

func openTestDisk(t *testing.T, paths DiskPaths, node *NodeState) *Disk {
	t.Helper()
	inner, err := store.NewOSFS(paths.Data)
	requireSuccess(t, err)
	return NewDisk(inner, node, paths, true)
}

func createTestFile(t *testing.T, disk *Disk, name string, content []byte) store.File {
	t.Helper()
	file, err := disk.Create(name)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = file.Close() })
	requireSuccess(t, writeAt(file, content, 0), file.Sync())
	return file
}

func writeAt(file store.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

func TestPowerLossDiscardsOrTearsOnlyUnsyncedWrites(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{'s'}, 3000), bytes.Repeat([]byte{'u'}, 4000)
	var discardCount, tearCount int
	for seed := range uint64(30) {
		paths := newTestPaths(t)
		disk := openTestDisk(t, paths, &NodeState{})
		file := createTestFile(t, disk, "log", synced)
		requireSuccess(t, disk.SyncDirectory(), writeAt(file, unsynced[:2000], 2000), disk.Close())

		// The write stays unsynced across a kill, although the next incarnation reads it.
		disk = openTestDisk(t, paths, &NodeState{})
		file, err := disk.Open("log")
		requireSuccess(t, err)
		requireSuccess(t, writeAt(file, unsynced[2000:], 4000), file.Close(), disk.Close())

		requireSuccess(t, ApplyPowerLoss(paths, rand.New(rand.NewPCG(seed, 0))))
		content, err := os.ReadFile(filepath.Join(paths.Data, "log"))
		requireSuccess(t, err)
		keptCount := bytes.Count(content, []byte{'u'})
		expected := append(append(bytes.Clone(synced[:2000]), unsynced[:keptCount]...), synced[min(3000, 2000+keptCount):]...)
		if !bytes.Equal(bytes.TrimRight(content, "\x00"), expected) {
			t.Fatalf("seed %d left %q", seed, content)
		}
		if keptCount == 0 {
			discardCount++
		} else if keptCount%2000 != 0 {
			tearCount++
		}
	}
	if discardCount == 0 || tearCount == 0 {
		t.Errorf("%d power losses discarded everything and %d tore a write, expected both", discardCount, tearCount)
	}
}

func TestWriteDuringASyncStaysUnsynced(t *testing.T) {
	paths := newTestPaths(t)
	disk := openTestDisk(t, paths, &NodeState{})
	file := createTestFile(t, disk, "log", nil)
	requireSuccess(t, disk.SyncDirectory(), writeAt(file, []byte("before"), 0))
	requireSuccess(t, file.(*diskFile).journal.commitAfter(func() error { return writeAt(file, []byte("during"), 6) }), disk.Close())
	requireSuccess(t, ApplyPowerLoss(paths, rand.New(rand.NewPCG(1, 0))))
	if content, err := os.ReadFile(filepath.Join(paths.Data, "log")); string(bytes.TrimRight(content, "\x00")) != "before" {
		t.Errorf("the file holds %q (error %v), expected %q", content, err, "before")
	}
}

func TestPowerLossRevertsUnsyncedDirectoryEntries(t *testing.T) {
	revertCount := 0
	for seed := range uint64(10) {
		paths := newTestPaths(t)
		disk := openTestDisk(t, paths, &NodeState{})
		createTestFile(t, disk, "state", []byte("old"))
		createTestFile(t, disk, "removed", []byte("old"))
		requireSuccess(t, disk.SyncDirectory())
		createTestFile(t, disk, "next", []byte("new"))
		createTestFile(t, disk, "created", []byte("new"))
		requireSuccess(t, disk.Rename("next", "state"), disk.Remove("removed"), disk.Close())

		requireSuccess(t, ApplyPowerLoss(paths, rand.New(rand.NewPCG(seed, 0))))
		state, err := os.ReadFile(filepath.Join(paths.Data, "state"))
		requireSuccess(t, err)
		inodes, err := listInodes(paths.Data)
		requireSuccess(t, err)
		otherName := map[string]string{"old": "removed", "new": "created"}[string(state)]
		if len(inodes) != 2 || inodes[otherName] == 0 {
			t.Fatalf("seed %d left the files %v, and %q in state", seed, inodes, state)
		}
		if string(state) == "old" {
			revertCount++
		}
	}
	if revertCount == 0 {
		t.Error("no power loss reverted the directory")
	}
}

func TestSyncsAreSlowAndSerial(t *testing.T) {
	const fsync = 20 * time.Millisecond
	disk := openTestDisk(t, newTestPaths(t), &NodeState{Profile: Profile{Fsync: fsync}})
	files := []store.File{createTestFile(t, disk, "a", nil), createTestFile(t, disk, "b", nil)}
	startedAt := time.Now()
	var group sync.WaitGroup
	for _, file := range files {
		group.Go(func() {
			if err := file.Sync(); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if elapsed := time.Since(startedAt); elapsed < 2*fsync {
		t.Errorf("two syncs took %s, expected at least %s", elapsed, 2*fsync)
	}
	requireSuccess(t, disk.Close())
}

func TestFullAndFrozenDisksRejectWrites(t *testing.T) {
	node := &NodeState{}
	disk := openTestDisk(t, newTestPaths(t), node)
	file := createTestFile(t, disk, "log", nil)
	createTestFile(t, disk, "old", nil)
	node.Faults.IsDiskFull.Store(true)
	_, createErr := disk.Create("new")
	if writeErr := writeAt(file, []byte{1}, 0); !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) {
		t.Errorf("a full disk gives the errors %v and %v, expected ENOSPC", writeErr, createErr)
	}
	requireSuccess(t, disk.Remove("old"))
	node.Faults.IsDiskFull.Store(false)
	requireSuccess(t, writeAt(file, []byte{1}, 0))
	disk.Freeze()
	if _, isPathError := errors.AsType[*fs.PathError](file.Sync()); !isPathError {
		t.Error("a frozen disk synced a file")
	}
	requireSuccess(t, disk.Close())
}

func FuzzParseUndoJournal(f *testing.F) {
	record := undoRecord{offset: 5, length: 3, previousSize: 7, previousData: []byte("ab")}
	f.Add(append([]byte{8, 0, 0, 0, 0, 0, 0, 0}, record.encode()...))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, end := parseUndoJournal(content)
		if len(records) == 0 {
			return
		}
		if torn, _ := parseUndoJournal(content[:end-1]); len(torn) != len(records)-1 {
			t.Errorf("cutting the last of %d records leaves %d", len(records), len(torn))
		}
	})
}
