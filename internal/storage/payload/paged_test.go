package payload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const testResidentCount, testSegmentBytes = 16, 8 << 10

func openSmallStore(t *testing.T, fs store.FS) fixture {
	t.Helper()
	driver := storetest.NewDriver()
	opened, err := OpenStore(driver.Now, StoreConfig{
		FS: fs, Submit: driver.Submit, CacheBytes: 4 * minCostBytes, ResidentCount: testResidentCount, SegmentBytes: testSegmentBytes,
	})
	storetest.Require(t, err)
	driver.Advance = opened.Advance
	return fixture{opened, driver}
}

// fillSmallStore returns count retained payloads, which are durable.
func (f fixture) fillSmallStore(count int) (payloads [][]byte) {
	for seed := range uint64(count) {
		payloads = append(payloads, storetest.GenerateBytes(seed, 200))
		f.retainPayload(payloads[seed]).WriteVerified(payloads[seed])
		if seed%8 == 0 {
			f.driver.RunFor(1100 * time.Millisecond)
		}
	}
	f.driver.RunFor(5 * time.Second)
	return payloads
}

func (f fixture) countResidents(payloads [][]byte) (count int) {
	for _, data := range payloads {
		if f.blobs.Find(message.ComputeDigest(data)) != nil {
			count++
		}
	}
	return count
}

func countStoredBytes(t *testing.T, disk *store.MemFS) (totalBytes int) {
	t.Helper()
	names, err := disk.List()
	storetest.Require(t, err)
	for _, name := range names {
		totalBytes += len(storetest.ReadFile(t, disk, name))
	}
	return totalBytes
}

func TestOldPayloadsLeaveTheMemoryAndThenTheDisk(t *testing.T) {
	disk := store.NewMemFS()
	f := openSmallStore(t, disk)
	payloads := f.fillSmallStore(3000)
	for pass := range 2 {
		if count := f.countResidents(payloads); count > 250 {
			t.Fatalf("pass %d: %d of %d payloads are in memory", pass, count, len(payloads))
		}
		for _, data := range payloads {
			expectPayload(t, f.Find(message.ComputeDigest(data)), data)
		}
	}
	// The survivors are in every segment, so only compaction frees the disk.
	fullBytes := countStoredBytes(t, disk)
	for index, data := range payloads {
		if index%20 != 0 {
			f.Release(f.driver.Now, message.ComputeDigest(data))
		}
	}
	f.driver.RunFor(5 * storeGracePeriod)
	for index, data := range payloads {
		if blob := f.Find(message.ComputeDigest(data)); index%20 == 0 {
			expectPayload(t, blob, data)
		} else if blob != nil {
			t.Fatalf("payload %d has outlived its grace period", index)
		}
	}
	if remainingBytes := countStoredBytes(t, disk); remainingBytes > fullBytes/4 {
		t.Errorf("a twentieth of the payloads takes %d of %d bytes", remainingBytes, fullBytes)
	}
}

func TestStartLoadsOldSegmentsLaterAndDeletesNothingWhileHeld(t *testing.T) {
	disk := store.NewMemFS()
	first := openSmallStore(t, disk)
	payloads := first.fillSmallStore(3000)
	storetest.Require(t, first.Close())
	counted, isHeld := &countingFS{FS: disk}, true
	f := openSmallStore(t, counted)
	if counted.readBytes > 4*testSegmentBytes || !f.IsLoading() {
		t.Errorf("the start read %d bytes, and IsLoading is %t", counted.readBytes, f.IsLoading())
	}
	f.AddDeletionHold(func() bool { return isHeld })
	early := f.retainPayload(payloads[0])
	f.driver.RunFor(3 * storeGracePeriod)
	expectPayload(t, early, payloads[0])
	// A reference that ends does not show that the payload has no other.
	f.retainPayload(payloads[1])
	f.Delete(message.ComputeDigest(payloads[1]))
	f.DeleteUnreferenced()
	f.driver.RunFor(time.Second)
	for _, data := range payloads[1:2000] {
		expectPayload(t, f.retainPayload(data), data)
	}
	isHeld = false
	f.driver.RunFor(2 * storeGracePeriod)
	for index, data := range payloads {
		if isStored := f.Find(message.ComputeDigest(data)) != nil; isStored != (index < 2000) {
			t.Fatalf("payload %d: stored is %t", index, isStored)
		}
	}
}

func TestDamageOfAnEvictedPayloadIsFoundWithoutAReader(t *testing.T) {
	disk := store.NewMemFS()
	first := openSmallStore(t, disk)
	payloads := first.fillSmallStore(1000)
	storetest.Require(t, first.Close())
	storetest.FlipBit(t, disk, payloads[1][:32])
	f := openSmallStore(t, disk)
	f.driver.RunFor(time.Second)
	for _, data := range payloads {
		f.retainPayload(data)
	}
	f.driver.RunFor(2 * time.Minute)
	if damaged := f.TakeDamaged(); len(damaged) != 1 || damaged[0].Digest() != message.ComputeDigest(payloads[1]) || damaged[0].IsComplete() {
		t.Errorf("%d blobs are damaged, expected payload 1", len(damaged))
	}
}

func TestEvictionKeepsEveryRetainedPayload(t *testing.T) {
	type reference struct {
		data []byte
		blob *Blob
	}
	for seed := range uint64(12) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), store.NewMemFS()
		f := openSmallStore(t, disk)
		var references []reference
		var all [][]byte
		for step := range uint64(4000) {
			switch draw, index := random.IntN(1000), random.IntN(len(references)+1); {
			case draw < 450 || index == len(references):
				data := storetest.GenerateBytes(step, 1+random.IntN(400)+random.IntN(100)/99*100_000)
				if draw < 60 && len(all) > 0 {
					data = all[random.IntN(len(all))]
				}
				references, all = append(references, reference{data, f.retainPayload(data)}), append(all, data)
				references[len(references)-1].blob.Write(0, data)
			case draw < 750:
				index = random.IntN(index + 1)
				if digest := references[index].blob.Digest(); draw < 500 {
					f.Delete(digest)
				} else {
					f.Release(f.driver.Now, digest)
				}
				references = slices.Delete(references, index, index+1)
			case draw < 900:
				held := references[index]
				if !f.IsLoading() && (!bytes.Equal(held.blob.ReadAll(), held.data) || !held.blob.IsRetained()) || !f.MayBeRetained(held.blob.Digest()) {
					t.Fatalf("seed %d, step %d: a retained payload of %d bytes is lost", seed, step, len(held.data))
				}
			case draw < 997:
				f.driver.RunFor(time.Duration(random.IntN(8000)) * time.Millisecond)
			default:
				f.driver.RunFor(3 * time.Second)
				if disk = disk.Clone(); draw == 997 {
					disk = disk.Crash(rand.NewChaCha8([32]byte{byte(step)}))
				}
				f = openSmallStore(t, disk)
				for index := range references {
					references[index].blob = f.retainPayload(references[index].data)
					if random.IntN(200) == 0 {
						f.driver.RunFor(time.Millisecond)
					}
				}
			}
		}
		f.driver.RunFor(time.Second)
		for _, held := range references {
			expectPayload(t, held.blob, held.data)
			f.Release(f.driver.Now, held.blob.Digest())
		}
		f.driver.RunFor(5 * storeGracePeriod)
		if stored := f.ListStored(); len(stored) > 0 || slices.ContainsFunc(all, func(data []byte) bool { return f.Find(message.ComputeDigest(data)) != nil }) {
			t.Fatalf("seed %d: %d payloads remain without a reference", seed, len(stored))
		}
	}
}
