package store_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestCompactionKeepsRecordsWhoseReadFails(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	fs.SetReadError(syscall.EIO)
	var kept []*store.Record
	var expected [][]byte
	for index, body := range generateBodies(500, 500) {
		if record := f.appendAndSync(body)[0]; index%20 == 0 {
			kept, expected = append(kept, record), append(expected, body)
		} else {
			f.log.Release(record)
		}
	}
	fs.SetReadError(nil)
	for _, body := range generateBodies(20, 500) {
		f.log.Release(f.appendAndSync(body)[0])
	}
	if !slices.EqualFunc(f.readBodies(kept), expected, bytes.Equal) {
		t.Error("a record has changed")
	}
	if limit := int64(6 * segmentBytes); fs.Size() > limit {
		t.Errorf("files take %d bytes, expected compaction to resume and leave at most %d", fs.Size(), limit)
	}
}

func TestRecoveryAcceptsAMediaErrorOnlyAfterTheTimeoutOnAWorkingDisk(t *testing.T) {
	fs, bodies := store.NewMemFS(), generateBodies(3, 10_000)
	openLog(t, fs).appendAndSync(bodies...)
	fs.SetUnreadable(firstSegment, 15_000)
	var attempts store.RecoveryAttempts
	expectFailure := func(now monotonic.Time, condition string) {
		t.Helper()
		var openErr error
		if attempts.RunAttempt(now, fs, func(files store.FS) { _, _, openErr = store.Open(store.Config{FS: files, Name: "test"}) }) == nil || openErr == nil {
			t.Fatalf("the recovery succeeded %s", condition)
		}
	}
	deadline := monotonic.Time(1).Add(store.UnreadableTimeout)
	expectFailure(1, "at the first error")
	expectFailure(deadline-1, "before the timeout")
	for condition, setError := range map[string]func(error){"while all reads fail": fs.SetReadError, "while all syncs fail": fs.SetSyncError} {
		setError(syscall.EIO)
		expectFailure(deadline, condition)
		setError(nil)
	}
	storetest.Require(t, attempts.RunAttempt(deadline, fs, func(files store.FS) { openLog(t, files).expectRecovered(slices.Delete(bodies, 1, 2), 1) }))
}

// cachedOnlyFS fails every read that the page cache does not answer.
type cachedOnlyFS struct{ store.FS }

func (cachedOnlyFS) ReadUncached(string, int) ([]byte, error) { return nil, syscall.EIO }

func TestProbeIsNotAnsweredByThePageCache(t *testing.T) {
	if !store.IsDiskFailing(cachedOnlyFS{store.NewMemFS()}) {
		t.Error("a disk whose uncached reads fail counts as working")
	}
}

func TestProbeReadsExistingFilesOnAFullOrReadOnlyDisk(t *testing.T) {
	for name, refuseWrites := range map[string]func(*store.MemFS){
		"full":      func(fs *store.MemFS) { fs.SetWriteError(syscall.ENOSPC) },
		"read-only": func(fs *store.MemFS) { fs.SetReadOnly(true) },
	} {
		fs := store.NewMemFS()
		for fileName, content := range map[string]string{"a": "", "b": "unreadable", "c": "intact"} {
			storetest.Require(t, store.ReplaceFile(fs, fileName, []byte(content)))
		}
		fs.SetUnreadable("b", 0)
		refuseWrites(fs)
		if store.IsDiskFailing(fs) {
			t.Errorf("a %s disk with one unreadable sector counts as failing", name)
		}
		fs.SetReadError(syscall.EIO)
		if !store.IsDiskFailing(fs) {
			t.Errorf("a %s disk whose reads all fail counts as working", name)
		}
	}
}
