package store_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	capacityBytes = 4 << 20
	reserveBytes  = 1 << 20
)

func newSmallDisk() *store.MemFS {
	files := store.NewMemFS()
	files.SetCapacity(capacityBytes)
	return files
}

func openReservedLog(t testing.TB, files store.FS) *fixture {
	t.Helper()
	files.GetReserve().Allocate(reserveBytes)
	f := &fixture{Driver: storetest.NewDriver(), t: t}
	var err error
	f.log, f.records, err = store.Open(store.Config{FS: files, Name: "test", SegmentBytes: 512 << 10, Submit: f.Submit})
	storetest.Require(t, err)
	f.Advance = f.log.Advance
	return f
}

// fillWithClass appends records of 32 KiB until one is postponed, and returns all.
func (f *fixture) fillWithClass(class store.Class) (records []*store.Record) {
	for f.log.GetSpaceError() == nil || !f.log.IsPostponed(records[max(len(records), 1)-1]) {
		records = append(records, f.log.AppendClass(class, 7, storetest.GenerateBytes(uint64(len(records)), 32<<10)))
		_ = f.syncLog() // The last one fails.
	}
	return records
}

func TestFullDiskStoresEssentialRecordsAndReclaimsInterleavedGarbage(t *testing.T) {
	files := newSmallDisk()
	f := openReservedLog(t, files)
	bulk := f.fillWithClass(store.ClassBulk)
	last := bulk[len(bulk)-1]
	if err := f.syncLog(); !store.IsNoSpace(err) || f.log.IsDurable(last) || f.log.Err() != nil {
		t.Fatalf("Sync returned %v and Err %v, expected only a full disk", err, f.log.Err())
	}
	for _, class := range []store.Class{store.ClassUrgent, store.ClassEssential} {
		record := f.log.AppendClass(class, 7, make([]byte, 200<<10))
		f.log.SyncClass(class, func(_ monotonic.Time, err error) { storetest.Require(t, err) })
		if f.RunFor(0); !f.log.IsDurable(record) {
			t.Fatalf("a record of class %d is not durable at once", class)
		}
	}
	// Every segment keeps a live record.
	for index, record := range bulk[:len(bulk)-1] {
		if index%8 != 0 {
			f.log.Discard(record)
		}
	}
	if f.RunFor(time.Second); f.log.IsFull() || f.log.GetSpaceError() != nil || !f.log.IsDurable(last) {
		t.Fatalf("the log has not resumed, and takes %d bytes", files.Size())
	}
}

func TestUrgentRecordsLeaveHalfOfTheReserveAndARunLeavesTheFloor(t *testing.T) {
	files := newSmallDisk()
	f := openReservedLog(t, files)
	f.fillWithClass(store.ClassUrgent)
	if usedBytes := files.Size(); usedBytes > capacityBytes-reserveBytes/3 {
		t.Fatalf("urgent records take %d of %d bytes", usedBytes, capacityBytes)
	}
	storetest.Require(t, store.ReplaceFile(files, "vote", make([]byte, 64<<10)))
	if err := store.ReplaceFile(store.WithoutReserve(files), "backup", make([]byte, 4<<10)); !store.IsNoSpace(err) {
		t.Fatalf("a write without the reserve returned %v", err)
	}
	if err := store.ReplaceFile(files, "snapshot", make([]byte, reserveBytes)); !store.IsNoSpace(err) {
		t.Fatalf("a write beyond the reserve returned %v", err)
	}
	files.Fill()
	restarted := openReservedLog(t, files.Crash(nil))
	restarted.appendAndSync([]byte("term"))
}

func TestReserveFileIsBoundedUnlistedAndDispensable(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, store.ReserveFileName)
	files, err := store.NewOSFS(directory)
	storetest.Require(t, err)
	defer files.Close()
	f := openReservedLog(t, files)
	if info, err := os.Stat(path); err != nil || info.Size() != reserveBytes {
		t.Fatalf("the reserve is %v with error %v, expected %d bytes", info, err, reserveBytes)
	}
	if names, err := files.List(); err != nil || len(names) > 0 {
		t.Fatalf("List returned %v and %v for a directory without data", names, err)
	}
	storetest.Require(t, os.Remove(path))
	f.log.AppendClass(store.ClassBulk, 7, []byte("patch"))
	f.appendAndSync([]byte("closure"))
	storetest.Require(t, f.log.Close())
}

// fullDiskModel drives a log of all classes on a small disk. Each body starts with its index in bodies.
type fullDiskModel struct {
	*fixture
	files   *store.MemFS
	source  *rand.ChaCha8
	random  *rand.Rand
	bodies  [][]byte
	classes []store.Class
	live    map[int]*store.Record
	// confirmed has the live records that a Sync has covered.
	confirmed map[int]bool
}

// checkRecovery requires the confirmed records, and that no record has overtaken one of its own or a lower class.
func (m *fullDiskModel) checkRecovery(files *store.MemFS) (*fixture, map[int]*store.Record) {
	recovered, found := openReservedLog(m.t, files), map[int]*store.Record{}
	for position, body := range recovered.readBodies(recovered.records) {
		index := int(binary.BigEndian.Uint32(body))
		if found[index] = recovered.records[position]; !bytes.Equal(body, m.bodies[index]) {
			m.t.Fatalf("record %d is altered", index)
		}
	}
	lowestMissing := store.ClassBulk + 1
	for _, index := range slices.Sorted(maps.Keys(m.live)) {
		switch {
		case found[index] == nil && (m.confirmed[index] || m.log.IsDurable(m.live[index])):
			m.t.Fatalf("confirmed record %d is missing", index)
		case found[index] == nil:
			lowestMissing = min(lowestMissing, m.classes[index])
		case m.classes[index] >= lowestMissing:
			m.t.Fatalf("record %d of class %d has overtaken one of class %d", index, m.classes[index], lowestMissing)
		}
	}
	if count := recovered.log.CorruptionCount(); count > 0 {
		m.t.Fatalf("a crash was reported as %d corrupt regions", count)
	}
	return recovered, found
}

func (m *fullDiskModel) restart(files *store.MemFS) {
	files.SetHook(func(store.Operation, string) { m.checkRecovery(files.Crash(m.source)) })
	recovered, found := m.checkRecovery(files)
	m.fixture, m.files = recovered, files
	maps.DeleteFunc(m.live, func(index int, _ *store.Record) bool { return found[index] == nil })
	for index, record := range found {
		if m.live[index] == nil {
			m.log.Discard(record)
		} else {
			m.live[index] = record
		}
	}
}

func (m *fullDiskModel) runStep() {
	class := store.Class(m.random.IntN(3))
	switch choice := m.random.IntN(100); {
	case choice < 45:
		index, size := len(m.bodies), m.random.IntN([]int{2 << 10, 64 << 10, 256 << 10}[class])
		body := append(binary.BigEndian.AppendUint32(nil, uint32(index)), storetest.GenerateBytes(uint64(index), size)...)
		m.bodies, m.classes, m.live[index] = append(m.bodies, body), append(m.classes, class), m.log.AppendClass(class, 7, body)
	case choice < 60:
		covered := maps.Clone(m.live)
		m.log.SyncClass(class, func(_ monotonic.Time, err error) {
			for index := range covered {
				m.confirmed[index] = m.confirmed[index] || err == nil && m.classes[index] <= class
			}
		})
	case choice < 75 && len(m.live) > 0:
		index := slices.Sorted(maps.Keys(m.live))[m.random.IntN(len(m.live))]
		m.log.Discard(m.live[index])
		delete(m.live, index)
	case choice == 75:
		m.restart(m.files.Crash(m.source))
	case choice == 76:
		m.restart(m.files.Clone())
	case choice == 77:
		m.files.Fill()
	case choice == 78:
		m.files.SetCapacity(capacityBytes / 2)
	default:
		m.RunFor(time.Duration(m.random.IntN(400)) * time.Millisecond)
	}
}

func TestFullDiskLosesNothingInAPowerLossAtEveryOperation(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			source, files := storetest.NewRandom(seed), store.NewMemFS()
			files.SetCapacity(capacityBytes / 2)
			m := &fullDiskModel{fixture: &fixture{t: t}, source: source, random: rand.New(source), live: map[int]*store.Record{}, confirmed: map[int]bool{}}
			m.restart(files)
			wasFull := false
			for range 300 {
				m.runStep()
				wasFull = wasFull || m.log.PostponedBytes() > 0
			}
			m.files.SetCapacity(4 * capacityBytes)
			m.RunFor(3 * time.Second)
			if err := m.syncLog(); err != nil || !wasFull || m.log.IsFull() {
				t.Fatalf("with space, Sync returned %v and IsFull is %t; the disk was full: %t", err, m.log.IsFull(), wasFull)
			}
			m.checkRecovery(m.files.Crash(nil))
		})
	}
}
