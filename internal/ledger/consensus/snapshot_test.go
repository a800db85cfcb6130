package consensus

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// countSyncs returns counters, one for each node, of the file syncs from now on.
func countSyncs(c *cluster) []int {
	counts := make([]int, len(c.nodes))
	for i, n := range c.nodes {
		n.disk.SetHook(func(operation store.Operation, _ string) {
			if operation == store.OperationSync {
				counts[i]++
			}
		})
	}
	return counts
}

func TestDiskAndMemoryStayFlat(t *testing.T) {
	const thresholdBytes = 256 << 10
	c, _ := startConverged(t, clusterOptions{voterCount: 3, snapshotThresholdBytes: thresholdBytes})
	c.startLoad(5*time.Millisecond, 16<<10)
	for range 10 {
		c.runFor(time.Second)
		for _, n := range c.nodes {
			firstIndex, _ := n.group.storage.FirstIndex()
			if entryCount := n.group.storage.getLast().index + 1 - firstIndex; entryCount > 40 || n.disk.Size() > 20<<20 {
				c.failf("%s holds %d entries in memory and %d bytes on disk", n.name, entryCount, n.disk.Size())
			}
		}
	}
}

func TestLogIsKeptUntilCompactionIsPrepared(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 1, snapshotThresholdBytes: 4 << 10})
	leader.machine.compactionError = syscall.ENOSPC
	c.commitEntries(50)
	c.runFor(3 * time.Second)
	if names, _ := leader.disk.List(); slices.Contains(names, snapshotFileName) {
		t.Fatal("a snapshot was written although PrepareCompaction failed")
	}
	leader.machine.compactionError = nil
	c.waitUntil("the log is compacted", 2*time.Second, func() bool { return leader.group.storage.entryBytes == 0 })
}

func TestLargeSnapshotCrossesALossyLink(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{
		voterCount: 3, oneWayDelay: wanOneWayDelay, snapshotThresholdBytes: 4 << 10, stateBytes: 3*batchBytes + 1,
	})
	c.commitEntries(50)
	c.runFor(time.Second)
	c.lossRate, c.duplicationRate, c.delayRate = 0.03, 0.1, 0.01
	wiped := c.listOthers(leader)[0]
	wiped.restartWithDisk(store.NewMemFS())
	c.waitUntilConverged(20 * time.Second)
	if wiped.machine.restoreCount != 1 {
		t.Errorf("restore count is %d, expected 1", wiped.machine.restoreCount)
	}
}

func TestCorruptSnapshotIsReplaced(t *testing.T) {
	c, leader := startConverged(t, clusterOptions{voterCount: 3, snapshotThresholdBytes: 4 << 10})
	c.commitEntries(50)
	c.runFor(time.Second)
	follower := c.listOthers(leader)[0]
	follower.cutPower()
	c.corruptFile(follower.disk, snapshotFileName)
	c.corruptFile(leader.disk, snapshotFileName)
	follower.startGroup()
	c.waitUntilConverged(5 * time.Second)
	c.requireResumptionCount(1)
}

func FuzzDecodeSnapshot(f *testing.F) {
	files := store.NewMemFS()
	info := snapshotInfo{position: position{term: 2, index: 3}, members: newMembership([]Voter{{Name: "a"}})}
	size, err := writeSnapshotFile(files, info, func(io.Writer) error { return nil })
	mustSucceed(err)
	content := make([]byte, size-crc32.Size)
	mustSucceed(readFileRange(files, content, 0))
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		data := binary.LittleEndian.AppendUint32(slices.Clone(content), crc32.Checksum(content, castagnoliTable))
		if info, _, err := decodeSnapshot(bytes.NewReader(data), int64(len(data))); err == nil && len(info.members) == 0 {
			t.Error("a snapshot without members was accepted")
		}
		data[0] ^= 1
		if _, _, err := decodeSnapshot(bytes.NewReader(data), int64(len(data))); err == nil {
			t.Error("a snapshot with a wrong checksum was accepted")
		}
	})
}
