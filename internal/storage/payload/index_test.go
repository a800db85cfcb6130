package payload

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const firstSegment, firstIndex = "payload-0000000000000001.log", "payload-0000000000000001.log.index"

// countingFS counts the bytes that are read from its files.
type countingFS struct {
	store.FS
	readBytes int
}

type countingFile struct {
	store.File
	owner *countingFS
}

func (c *countingFS) Open(name string) (store.File, error) {
	file, err := c.FS.Open(name)
	return countingFile{File: file, owner: c}, err
}

func (c countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	c.owner.readBytes += len(buffer)
	return c.File.ReadAt(buffer, offset)
}

// fillFirstSegment returns a disk after a power loss. Its first segment is full, and has a synced index.
func fillFirstSegment(t *testing.T) (disk *store.MemFS, payloads [][]byte) {
	disk = store.NewMemFS()
	f := openStore(t, disk, 0)
	for seed, size := range []int{1000, storeSegmentBytes, 1000} {
		payloads = append(payloads, storetest.GenerateBytes(uint64(seed), size))
		f.retainPayload(payloads[seed]).Write(0, payloads[seed])
		f.driver.RunFor(2 * time.Second)
	}
	storetest.WriteFile(t, disk, firstIndex, storetest.ReadFile(t, disk, firstIndex))
	return disk.Crash(nil), payloads
}

func TestStartDoesNotReadFullSegments(t *testing.T) {
	disk, payloads := fillFirstSegment(t)
	counted := &countingFS{FS: disk}
	f := openStore(t, counted, 0)
	if counted.readBytes > storeSegmentBytes/16 {
		t.Errorf("the start read %d bytes, expected far fewer than a segment", counted.readBytes)
	}
	for _, data := range payloads {
		expectPayload(t, f.retainPayload(data), data)
		f.Release(f.driver.Now, message.ComputeDigest(data))
	}
	f.driver.RunFor(2 * storeGracePeriod)
	if names, _ := disk.List(); slices.Contains(names, firstIndex) {
		t.Errorf("the files are %v after all payloads expired", names)
	}
}

func TestStartIgnoresAnIndexThatDoesNotDescribeItsSegment(t *testing.T) {
	original, payloads := fillFirstSegment(t)
	for name, damage := range map[string]func(*store.MemFS){
		"torn": func(disk *store.MemFS) {
			storetest.WriteFile(t, disk, firstIndex, storetest.ReadFile(t, disk, firstIndex)[:4096])
		},
		"unreadable": func(disk *store.MemFS) { disk.SetUnreadable(firstIndex, 0) },
		"older segment": func(disk *store.MemFS) {
			storetest.WriteFile(t, disk, firstSegment, storetest.ReadFile(t, disk, firstSegment)[:1<<20])
		},
	} {
		disk := original.Clone()
		damage(disk)
		f := openStore(t, disk, 0)
		expectPayload(t, f.retainPayload(payloads[0]), payloads[0])
		if isComplete := f.retainPayload(payloads[1]).IsComplete(); isComplete == (name == "older segment") {
			t.Errorf("%s: IsComplete of the large payload is %t", name, isComplete)
		}
	}
}

func TestDamageInAnIndexedSegmentIsFoundWithoutAReader(t *testing.T) {
	disk, payloads := fillFirstSegment(t)
	storetest.FlipBit(t, disk, payloads[0][:32])
	storetest.FlipBit(t, disk, payloads[1][storeBlockBytes:][:32])
	f := openStore(t, disk, 0)
	small, large := f.retainPayload(payloads[0]), f.retainPayload(payloads[1])
	f.driver.RunFor(time.Minute)
	if damaged := f.TakeDamaged(); !slices.Equal(damaged, []*Blob{small, large}) {
		t.Fatalf("%d blobs are damaged, expected 2", len(damaged))
	}
	expectMissing(t, small, wire.ByteRange{End: 1000})
	expectMissing(t, large, wire.ByteRange{Start: storeBlockBytes, End: 2 * storeBlockBytes})
	large.Write(0, payloads[1])
	f.driver.RunFor(2 * time.Second)
	expectPayload(t, openStore(t, disk.Crash(nil), 0).retainPayload(payloads[1]), payloads[1])
}

func TestProofDoesNotCompleteOtherBytes(t *testing.T) {
	disk := store.NewMemFS()
	f, data := openStore(t, disk, 0), storetest.GenerateBytes(1, 2*storeBlockBytes)
	f.retainPayload(data).Write(0, data)
	f.Delete(message.ComputeDigest(data))
	// The discarded records stay in the segment, and the next start finds them all.
	f.retainPayload(data).Write(0, make([]byte, storeBlockBytes))
	f.driver.RunFor(2 * time.Second)
	if openStore(t, disk.Crash(nil), 0).retainPayload(data).IsComplete() {
		t.Error("a blob with a wrong extent is complete")
	}
}

func TestIndexKeepsItsGoldenBytes(t *testing.T) {
	disk, _ := fillFirstSegment(t)
	storetest.RequireGolden(t, "testdata/segment.index", storetest.ReadFile(t, disk, firstIndex))
}
