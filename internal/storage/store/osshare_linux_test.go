package store

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// sharedDisk is the space of several reserves.
type sharedDisk struct {
	freeBytes *int64
	sizeBytes int64
}

func (d *sharedDisk) measureFreeBytes() int64 { return *d.freeBytes }

func (d *sharedDisk) resizeReserve(deltaBytes int64) (int64, error) {
	*d.freeBytes, d.sizeBytes = *d.freeBytes-deltaBytes, d.sizeBytes+deltaBytes
	return d.sizeBytes, nil
}

func TestReservesOfNodesThatShareADiskLeaveSpaceForPayloads(t *testing.T) {
	const diskBytes, nodeCount = 128 << 20, 20
	freeBytes := int64(diskBytes)
	for range nodeCount {
		files, err := NewOSFS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		files.reserve.disk = &sharedDisk{freeBytes: &freeBytes}
		ShareDisk(files).GetReserve().Allocate(32 << 20)
		if files.reserve.sizeBytes.Load() == 0 {
			t.Error("a node has no reserve")
		}
		if err := files.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if freeBytes < diskBytes/3 {
		t.Errorf("%d reserves leave %d of %d bytes, expected at least a third", nodeCount, freeBytes, diskBytes)
	}
}

func TestLockOfAWholeDirectoryCountsAsNoNode(t *testing.T) {
	path := t.TempDir()
	openDirectory := func() int {
		directory, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = directory.Close() })
		return int(directory.Fd())
	}
	if err := unix.FcntlFlock(uintptr(openDirectory()), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		t.Fatal(err)
	}
	if count := lockFreeByte(openDirectory()); count != 0 {
		t.Errorf("lockFreeByte = %d, expected 0", count)
	}
}
