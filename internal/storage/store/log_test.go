package store_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	segmentBytes = 16 << 10
	firstSegment = "test-0000000000000001.log"
)

// fixture is an open log and the records that Open returned.
type fixture struct {
	*storetest.Driver
	t       testing.TB
	log     *store.Log
	records []*store.Record
}

func openLog(t testing.TB, fs store.FS) *fixture {
	t.Helper()
	f := &fixture{Driver: storetest.NewDriver(), t: t}
	var err error
	f.log, f.records, err = store.Open(store.Config{FS: fs, Name: "test", SegmentBytes: segmentBytes, Submit: f.Submit})
	storetest.Require(t, err)
	f.Advance = f.log.Advance
	return f
}

// syncLog returns the result of the next attempt to sync.
func (f *fixture) syncLog() error {
	result := errors.New("the callback of Sync did not run")
	f.log.Sync(func(_ monotonic.Time, err error) { result = err })
	f.RunFor(time.Second)
	return result
}

func (f *fixture) appendAndSync(bodies ...[]byte) (records []*store.Record) {
	f.t.Helper()
	for _, body := range bodies {
		records = append(records, f.log.Append(7, body))
	}
	storetest.Require(f.t, f.syncLog())
	return records
}

func (f *fixture) readBodies(records []*store.Record) (bodies [][]byte) {
	f.t.Helper()
	for _, record := range records {
		body, err := f.log.Read(record, nil)
		storetest.Require(f.t, err)
		bodies = append(bodies, body)
	}
	return bodies
}

func (f *fixture) expectRecovered(expected [][]byte, corruptionCount int) {
	f.t.Helper()
	if actual := f.readBodies(f.records); !slices.EqualFunc(actual, expected, bytes.Equal) {
		f.t.Fatalf("recovered %d records that differ from the %d expected", len(actual), len(expected))
	}
	if actual := f.log.CorruptionCount(); actual != corruptionCount {
		f.t.Fatalf("CorruptionCount = %d, expected %d", actual, corruptionCount)
	}
}

func generateBodies(count, size int) (bodies [][]byte) {
	for index := range count {
		bodies = append(bodies, storetest.GenerateBytes(uint64(index), size))
	}
	return bodies
}

func TestSegmentMatchesGoldenBytes(t *testing.T) {
	const golden = "4b574c47" + "01000000" + "8f0dcb6a" +
		"7d32223a" + "b73f4b36" + "03000000" + "00000000" + "0100000000000000" + "07" + "616263" +
		"d793c909" + "00000000" + "00000000" + "28000000" + "0200000000000000" + "07" +
		"654da152" + "00000000" + "00000000" + "41" // The seal, without its trailing zeros.
	fs := store.NewMemFS()
	f := openLog(t, fs)
	f.log.Append(7, []byte("ab"), []byte("c"))
	f.appendAndSync()
	f.appendAndSync(nil)
	storetest.Require(t, f.log.Close())
	if actual := hex.EncodeToString(bytes.TrimRight(storetest.ReadFile(t, fs, firstSegment), "\x00")); actual != golden {
		t.Fatalf("segment = %s, expected %s", actual, golden)
	}
	reopened := openLog(t, fs)
	reopened.expectRecovered([][]byte{[]byte("abc"), nil}, 0)
	if record := reopened.records[0]; record.Kind() != 7 || record.Size() != 3 {
		t.Fatalf("kind %d and size %d, expected 7 and 3", record.Kind(), record.Size())
	}
}

func TestOpenRejectsNewerFormat(t *testing.T) {
	fs := store.NewMemFS()
	storetest.WriteFile(t, fs, firstSegment, store.EncodeSegmentHeader(2))
	if _, _, err := store.Open(store.Config{FS: fs, Name: "test"}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("Open returned %v, expected an error that names the version", err)
	}
}

func TestLogsShareDirectoryOnRealFiles(t *testing.T) {
	directory := t.TempDir() + "/new/data"
	fs, err := store.NewOSFS(directory)
	storetest.Require(t, err)
	if _, err := store.NewOSFS(directory); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Fatalf("second NewOSFS returned %v, expected a lock error", err)
	}
	other, _, err := store.Open(store.Config{FS: fs, Name: "test-other"})
	storetest.Require(t, err)
	other.Append(1, []byte("other log"))
	storetest.Require(t, other.Close())
	bodies := generateBodies(20, 3000)
	f := openLog(t, fs)
	for _, body := range bodies {
		f.appendAndSync(body)
	}
	storetest.Require(t, errors.Join(f.log.Close(), fs.Close()))

	fs, err = store.NewOSFS(directory)
	storetest.Require(t, err)
	f = openLog(t, fs)
	f.expectRecovered(bodies, 0)
	storetest.Require(t, errors.Join(f.log.Close(), fs.Close()))
}

func TestConcurrentSyncsShareOneCommit(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	syncCount, doneCount := 0, 0
	fs.SetHook(func(operation store.Operation, _ string) {
		if operation == store.OperationSync {
			syncCount++
		}
	})
	for _, body := range generateBodies(10, 100) {
		f.log.Append(1, body)
		f.log.Sync(func(monotonic.Time, error) { doneCount++ })
	}
	f.RunFor(0)
	storetest.Require(t, f.syncLog())
	if syncCount != 1 || doneCount != 10 {
		t.Fatalf("%d syncs served %d callers, expected 1 and 10", syncCount, doneCount)
	}
	if deadline := f.log.Advance(f.Now); deadline != monotonic.Never {
		t.Fatalf("idle log has deadline %d", deadline)
	}
}

func TestUnsyncedRecordIsReadableAndWrittenInBackground(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	record := f.log.Append(1, []byte("body"))
	f.RunFor(0)
	if body := f.readBodies([]*store.Record{record})[0]; string(body) != "body" || f.log.IsDurable(record) || f.log.BufferedBytes() == 0 {
		t.Fatalf("body %q, durable %t, %d buffered bytes before the write", body, f.log.IsDurable(record), f.log.BufferedBytes())
	}
	f.RunFor(time.Second)
	openLog(t, fs.Crash(nil)).expectRecovered([][]byte{[]byte("body")}, 0)
}

func TestTornTailIsDiscardedAtEveryOffset(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	bodies := generateBodies(4, 700)
	f.appendAndSync(bodies[:3]...)
	f.appendAndSync(bodies[3])
	content := storetest.ReadFile(t, fs, firstSegment)
	end := bytes.Index(content, bodies[3]) + 700
	for length := end - 700 - 25; length < end; length++ {
		for _, zeroCount := range []int{0, 4096} {
			torn := store.NewMemFS()
			storetest.WriteFile(t, torn, firstSegment, slices.Concat(content[:length], make([]byte, zeroCount)))
			recovered := openLog(t, torn)
			recovered.expectRecovered(bodies[:3], 0)
			recovered.appendAndSync(bodies[3])
			openLog(t, torn).expectRecovered(bodies, 0)
		}
	}
}

func TestFlippedBitLosesOnlyItsRecord(t *testing.T) {
	fs := store.NewMemFS()
	bodies := generateBodies(100, 20)
	openLog(t, fs).appendAndSync(bodies...) // One batch, with nothing after it that proves the sync.
	content := storetest.ReadFile(t, fs, firstSegment)
	start := bytes.Index(content, bodies[49])
	for offset := start - 25; offset < start+20; offset++ {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x10
		storetest.WriteFile(t, fs, firstSegment, damaged)
		openLog(t, fs).expectRecovered(slices.Concat(bodies[:49], bodies[50:]), 1)
	}
	content[2] ^= 1
	storetest.WriteFile(t, fs, firstSegment, content)
	openLog(t, fs).expectRecovered(bodies, 1)
}

func TestZeroedSectorInSyncedDataIsCorruption(t *testing.T) {
	bodies := generateBodies(3, 2000)
	for name, proveSync := range map[string]func(*fixture) [][]byte{
		"later batch": func(f *fixture) [][]byte { return f.readBodies(f.appendAndSync([]byte("later"))) },
		"seal":        func(f *fixture) [][]byte { storetest.Require(t, f.log.Close()); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			fs := store.NewMemFS()
			f := openLog(t, fs)
			f.appendAndSync(bodies...)
			expected := append([][]byte{bodies[0], bodies[2]}, proveSync(f)...)
			content := storetest.ReadFile(t, fs, firstSegment)
			clear(content[2560:3072])
			storetest.WriteFile(t, fs, firstSegment, content)
			openLog(t, fs).expectRecovered(expected, 1)
		})
	}
}

func TestReadDetectsLaterCorruption(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	record := f.appendAndSync([]byte("closure"))[0]
	storetest.FlipBit(t, fs, []byte("closure"))
	if body, err := f.log.Read(record, nil); body != nil || !errors.Is(err, store.ErrCorrupt) || f.log.CorruptionCount() != 1 {
		t.Fatalf("Read returned %q and %v, expected ErrCorrupt", body, err)
	}
}

var diskFaults = map[string]func(*store.MemFS, error){"write": (*store.MemFS).SetWriteError, "sync": (*store.MemFS).SetSyncError}

func TestFailedWriteIsRepeatedInFreshSegment(t *testing.T) {
	for name, setError := range diskFaults {
		t.Run(name, func(t *testing.T) {
			fs := store.NewMemFS()
			f := openLog(t, fs)
			bodies := generateBodies(3, 900)
			f.appendAndSync(bodies[0])
			setError(fs, syscall.ENOSPC)
			f.log.Append(1, bodies[1])
			if err := f.syncLog(); !errors.Is(err, syscall.ENOSPC) || f.log.Err() == nil {
				t.Fatalf("Sync returned %v and Err %v, expected ENOSPC", err, f.log.Err())
			}
			f.log.Append(1, bodies[2])
			f.RunFor(time.Minute)
			if names, _ := fs.List(); len(names) > 2 {
				t.Fatalf("retries left the files %v", names)
			}
			fs.SetHook(func(_ store.Operation, name string) {
				if name == firstSegment {
					t.Error("the failed segment was used again")
				}
			})
			setError(fs, nil)
			f.RunFor(3 * time.Second)
			storetest.Require(t, f.log.Err())
			openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
		})
	}
}

// leaveRecordInPageCache returns a disk whose second record is readable, but which no sync will write.
func leaveRecordInPageCache(t *testing.T, bodies [][]byte) *store.MemFS {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	f.appendAndSync(bodies[0])
	fs.SetSyncError(syscall.EIO)
	f.log.Append(1, bodies[1])
	f.log.Sync(func(monotonic.Time, error) {})
	f.RunFor(0)
	return fs.Clone()
}

func TestOpenMakesPageCacheDataDurable(t *testing.T) {
	bodies := generateBodies(2, 900)
	fs := leaveRecordInPageCache(t, bodies)
	openLog(t, fs.Crash(nil)).expectRecovered(bodies[:1], 0)
	openLog(t, fs).expectRecovered(bodies, 0)
	openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
}

func TestOpenWorksOnFailingDisk(t *testing.T) {
	for name, setError := range diskFaults {
		t.Run(name, func(t *testing.T) {
			bodies := generateBodies(2, 900)
			fs := leaveRecordInPageCache(t, bodies)
			setError(fs, syscall.ENOSPC)
			f := openLog(t, fs)
			f.expectRecovered(bodies, 0)
			if !f.log.IsDurable(f.records[0]) || f.log.IsDurable(f.records[1]) || f.syncLog() == nil {
				t.Fatal("expected that only the first record is durable, and that Sync fails")
			}
			setError(fs, nil)
			storetest.Require(t, f.syncLog())
			openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
		})
	}
}

func TestDiscardFreesSpaceOnFullDisk(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	records := f.appendAndSync(generateBodies(4, segmentBytes)...)
	fs.SetWriteError(syscall.ENOSPC)
	f.log.Append(1, []byte("blocked"))
	for _, record := range records {
		f.log.Discard(record)
	}
	f.RunFor(2 * time.Second)
	if size := fs.Size(); size != 0 {
		t.Fatalf("files take %d bytes, expected 0", size)
	}
}

func TestCompactionKeepsDiskUseFlatAndHandlesValid(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	var kept []*store.Record
	var expected [][]byte
	for index, body := range generateBodies(3000, 500) {
		if record := f.appendAndSync(body)[0]; index%50 == 0 {
			kept, expected = append(kept, record), append(expected, body)
		} else {
			f.log.Release(record)
		}
		if limit := int64(2*len(kept)*525 + 6*segmentBytes); fs.Size() > limit {
			t.Fatalf("files take %d bytes after %d records, expected at most %d", fs.Size(), index, limit)
		}
	}
	if !slices.EqualFunc(f.readBodies(kept), expected, bytes.Equal) {
		t.Fatal("a moved record has changed")
	}
}

func TestSnapshotOutlivesItsRecords(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	bodies := generateBodies(2, segmentBytes)
	records := append(f.appendAndSync(bodies[0]), f.log.Append(1, bodies[1]))
	snapshot := f.log.NewSnapshot(records)
	for _, record := range records {
		f.log.Release(record)
		f.appendAndSync([]byte("next"))
	}
	for index, expected := range bodies {
		if actual, err := snapshot.Read(index, nil); !bytes.Equal(actual, expected) {
			t.Fatalf("record %d differs, with error %v", index, err)
		}
	}
	snapshot.Close()
	f.RunFor(0)
	if names, _ := fs.List(); slices.Contains(names, firstSegment) {
		t.Fatal("the dead segment remains after the snapshot was closed")
	}
}

func TestCloseLeavesFilesToRunningWrite(t *testing.T) {
	fs := store.NewMemFS()
	f := openLog(t, fs)
	bodies := generateBodies(2, segmentBytes/4)
	record := f.appendAndSync(bodies[0])[0]
	f.log.Append(1, bodies[1])
	f.Advance(f.Now)
	storetest.Require(t, f.log.Close())
	f.RunJob(0)
	if _, err := f.log.Read(record, nil); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("Read after the last job returned %v, expected a closed file", err)
	}
	openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
}

func FuzzOpen(f *testing.F) {
	fs := store.NewMemFS()
	seed := openLog(f, fs)
	seed.appendAndSync(generateBodies(3, 40)...)
	seed.appendAndSync(nil)
	f.Add(storetest.ReadFile(f, fs, firstSegment)[:300])
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := store.NewMemFS()
		storetest.WriteFile(t, fs, firstSegment, content)
		if _, _, err := store.Open(store.Config{FS: fs, Name: "test"}); err != nil {
			return
		}
		first := openLog(t, fs)
		expected := append(first.readBodies(first.records), []byte("next"))
		first.appendAndSync([]byte("next"))
		second := openLog(t, fs)
		// The count falls if the damaged segment had no records and was deleted.
		second.expectRecovered(expected, min(first.log.CorruptionCount(), second.log.CorruptionCount()))
	})
}

func TestZeroFillStopsWhileMostWritesAreLarge(t *testing.T) {
	for _, test := range []struct {
		burstBytes  int
		expectsFill bool
	}{{1 << 10, true}, {20 << 10, false}} {
		fs := store.NewMemFS()
		f := &fixture{Driver: storetest.NewDriver(), t: t}
		var err error
		f.log, _, err = store.Open(store.Config{FS: fs, Name: "test", Submit: f.Submit})
		storetest.Require(t, err)
		f.Advance = f.log.Advance
		// The last write is small, like an application's commit between two bursts.
		for _, size := range append(slices.Repeat([]int{test.burstBytes}, 8), 100) {
			f.appendAndSync(make([]byte, size))
		}
		file, err := fs.Open(firstSegment)
		storetest.Require(t, err)
		fileBytes, err := file.Size()
		storetest.Require(t, err)
		if hasFill := fileBytes > int64(8*test.burstBytes+4096); hasFill != test.expectsFill {
			t.Errorf("the file has %d bytes after 8 writes of %d, expected zero fill: %t", fileBytes, test.burstBytes, test.expectsFill)
		}
	}
}
