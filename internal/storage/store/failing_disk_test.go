package store_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestRangeOfFailedSyncStaysLostAfterRewrite(t *testing.T) {
	fs := store.NewMemFS()
	storetest.WriteFile(t, fs, "file", []byte("old"))
	file, err := fs.Open("file")
	storetest.Require(t, err)
	for _, expected := range []error{syscall.EIO, nil} {
		fs.SetSyncError(expected)
		_, err = file.WriteAt([]byte("new"), 0)
		storetest.Require(t, err)
		if err := file.Sync(); !errors.Is(err, expected) {
			t.Fatalf("Sync returned %v, expected %v", err, expected)
		}
	}
	cached, durable := storetest.ReadFile(t, fs.Clone(), "file"), storetest.ReadFile(t, fs.Crash(nil), "file")
	if string(cached) != "new" || string(durable) != "old" {
		t.Fatalf("content is %q after a kill and %q after a power loss, expected new and old", cached, durable)
	}
}

func TestOpenNeverWritesToExistingSegment(t *testing.T) {
	bodies := generateBodies(3, 900)
	fs := leaveRecordInPageCache(t, bodies)
	fs.SetHook(func(operation store.Operation, name string) {
		if name == firstSegment {
			t.Errorf("%s of %s, which an earlier process wrote", operation, name)
		}
	})
	f := openLog(t, fs)
	f.appendAndSync(bodies[2])
	storetest.Require(t, f.log.Close())
	openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
}

func TestReleasedRecordThatReappearsFromPageCacheIsMadeDurable(t *testing.T) {
	bodies := generateBodies(2, segmentBytes/2)
	fs := leaveRecordInPageCache(t, bodies)
	f := openLog(t, fs)
	f.log.Release(f.records[1])
	f.log.Release(f.appendAndSync(make([]byte, segmentBytes))[0])
	f.appendAndSync([]byte("later"))
	storetest.Require(t, f.log.Close())
	expected := [][]byte{bodies[0], bodies[1], []byte("later")}
	openLog(t, fs).expectRecovered(expected, 0)
	openLog(t, fs.Crash(nil)).expectRecovered(expected, 0)
}

func TestUnreadableSectorLosesOnlyItsRecord(t *testing.T) {
	fs := store.NewMemFS()
	bodies := generateBodies(3, 10_000)
	openLog(t, fs).appendAndSync(bodies...)
	fs.SetUnreadable(firstSegment, 15_000)
	openLog(t, fs).expectRecovered(slices.Delete(bodies, 1, 2), 1)
}

func TestRecordThatBecomesReadableAgainDoesNotReplaceNewerOne(t *testing.T) {
	for _, dropsSegments := range []bool{false, true} {
		fs := store.NewMemFS()
		bodies := generateBodies(3, 10_000)
		f := openLog(t, fs)
		f.appendAndSync(bodies[:2]...)
		storetest.Require(t, f.log.Close())
		intact := storetest.ReadFile(t, fs, firstSegment)
		fs.SetUnreadable(firstSegment, 15_000)
		log, _, err := store.Open(store.Config{FS: fs, Name: "test", DropsUnreadableSegments: dropsSegments})
		storetest.Require(t, err)
		log.Append(7, bodies[2])
		storetest.Require(t, log.Close())
		storetest.WriteFile(t, fs, firstSegment, intact)
		if dropsSegments {
			bodies = slices.Delete(bodies, 1, 2) // The last record has got its sequence.
		}
		openLog(t, fs).expectRecovered(bodies, 0)
	}
}

func TestOpenWorksOnReadOnlyDisk(t *testing.T) {
	fs := store.NewMemFS()
	bodies := generateBodies(2, 900)
	openLog(t, fs).appendAndSync(bodies...)
	fs.SetReadOnly(true)
	f := openLog(t, fs)
	f.expectRecovered(bodies, 0)
	if err := f.syncLog(); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("Sync returned %v, expected EROFS", err)
	}
	fs.SetReadOnly(false)
	storetest.Require(t, f.syncLog())
}
