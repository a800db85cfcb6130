package store_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// crashModel drives a log at random, and knows what any recovery must return.
// Each body starts with its index in bodies.
type crashModel struct {
	*fixture
	source *rand.ChaCha8
	random *rand.Rand
	fs     *store.MemFS

	bodies [][]byte
	live   map[int]*store.Record
	// releasedAt maps a released record to len(bodies) at its release.
	releasedAt map[int]int
	// lost has the unsynced records that an earlier restart did not find.
	lost        map[int]bool
	syncedCount int
}

// checkRecovery opens fs and returns the log and the indexes of its records.
func (m *crashModel) checkRecovery(fs *store.MemFS) (*fixture, []int) {
	recovered := openLog(m.t, fs)
	var indexes []int
	end := m.syncedCount
	for _, body := range recovered.readBodies(recovered.records) {
		index := int(binary.BigEndian.Uint32(body))
		if !bytes.Equal(body, m.bodies[index]) || len(indexes) > 0 && index <= indexes[len(indexes)-1] || m.lost[index] {
			m.t.Fatalf("record %d is altered, out of order or was lost before", index)
		}
		indexes, end = append(indexes, index), max(end, index+1)
	}
	for index := range end {
		_, isFound := slices.BinarySearch(indexes, index)
		releasedAt, isReleased := m.releasedAt[index]
		if !isFound && !m.lost[index] && (!isReleased || m.hasLiveRecordIn(end, releasedAt)) {
			m.t.Fatalf("record %d is missing; %d are synced and the log reaches %d", index, m.syncedCount, end)
		}
	}
	if count := recovered.log.CorruptionCount(); count > 0 {
		m.t.Fatalf("a crash was reported as %d corrupt regions", count)
	}
	return recovered, indexes
}

func (m *crashModel) hasLiveRecordIn(start, end int) bool {
	for index := start; index < end; index++ {
		if m.live[index] != nil {
			return true
		}
	}
	return false
}

// restart continues on fs, and checks a power loss before each of its operations.
func (m *crashModel) restart(fs *store.MemFS) {
	fs.SetHook(func(_ store.Operation, _ string) { m.checkRecovery(fs.Crash(m.source)) })
	if m.random.IntN(4) == 0 {
		fs.SetSyncError(syscall.EIO)
	}
	recovered, indexes := m.checkRecovery(fs)
	m.fixture, m.fs = recovered, fs
	found := map[int]*store.Record{}
	for position, index := range indexes {
		found[index] = recovered.records[position]
		if recovered.log.Err() == nil {
			m.syncedCount = max(m.syncedCount, index+1)
		}
	}
	for index := range m.bodies {
		if _, isReleased := m.releasedAt[index]; isReleased {
			m.releasedAt[index] = 0
			if found[index] != nil {
				m.log.Release(found[index])
			}
		} else if m.live[index] = found[index]; found[index] == nil {
			m.lost[index] = true
			delete(m.live, index)
		}
	}
}

func (m *crashModel) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 30:
		body := append(binary.BigEndian.AppendUint32(nil, uint32(len(m.bodies))), storetest.GenerateBytes(m.random.Uint64(), m.random.IntN(2500))...)
		m.live[len(m.bodies)], m.bodies = m.log.Append(1, body), append(m.bodies, body)
	case choice < 55 && len(m.live) > 8:
		index := slices.Sorted(maps.Keys(m.live))[m.random.IntN(len(m.live))]
		m.log.Release(m.live[index])
		delete(m.live, index)
		m.releasedAt[index] = len(m.bodies)
	case choice < 65:
		count := len(m.bodies)
		m.log.Sync(func(_ monotonic.Time, err error) {
			if err == nil {
				m.syncedCount = max(m.syncedCount, count)
			}
		})
	case choice < 90:
		m.Now = m.Now.Add(100 * time.Millisecond)
		m.Advance(m.Now)
		if len(m.Jobs) > 0 {
			m.RunJob(m.random.IntN(len(m.Jobs)))
		}
	case choice < 96:
		m.fs.SetWriteError(nil)
		m.fs.SetSyncError(nil)
	case choice == 96:
		m.fs.SetWriteError(syscall.ENOSPC)
	case choice == 97:
		m.fs.SetSyncError(syscall.EIO)
	case choice == 98:
		m.restart(m.fs.Clone())
	default:
		m.restart(m.fs.Crash(m.source))
	}
}

func TestCrashAtEveryOperationKeepsSyncedPrefix(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			source := storetest.NewRandom(seed)
			m := &crashModel{
				fixture: &fixture{t: t}, source: source, random: rand.New(source),
				live: map[int]*store.Record{}, releasedAt: map[int]int{}, lost: map[int]bool{},
			}
			m.restart(store.NewMemFS())
			for range 600 {
				m.runStep()
			}
		})
	}
}

func TestCrashDropsUnsyncedDataAndDirectoryEntries(t *testing.T) {
	fs := store.NewMemFS()
	storetest.WriteFile(t, fs, "old", []byte("synced"))
	file, err := fs.Open("old")
	storetest.Require(t, err)
	_, err = file.WriteAt([]byte("unsynced"), 0)
	storetest.Require(t, err)
	storetest.Require(t, fs.Rename("old", "new"))
	if content := storetest.ReadFile(t, fs.Crash(nil), "old"); string(content) != "synced" {
		t.Fatalf("content after a power loss = %q", content)
	}
	if content := storetest.ReadFile(t, fs.Clone(), "new"); string(content) != "unsynced" {
		t.Fatalf("content after a kill = %q", content)
	}
}
