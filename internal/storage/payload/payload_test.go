package payload

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

type fixture struct {
	*Store
	driver *storetest.Driver
}

func openStore(t *testing.T, fs store.FS, cacheBytes int) fixture {
	t.Helper()
	driver := storetest.NewDriver()
	opened, err := OpenStore(driver.Now, StoreConfig{FS: fs, Submit: driver.Submit, CacheBytes: cacheBytes})
	storetest.Require(t, err)
	driver.Advance = opened.Advance
	return fixture{opened, driver}
}

func (f fixture) retainPayload(data []byte) *Blob {
	return f.Retain(message.ComputeDigest(data), uint32(len(data)))
}

func expectMissing(t *testing.T, blob *Blob, expected ...wire.ByteRange) {
	t.Helper()
	if actual := blob.GetMissingRanges(); !slices.Equal(actual, expected) || blob.IsComplete() != (len(expected) == 0) {
		t.Fatalf("missing ranges = %v and IsComplete = %t, expected %v", actual, blob.IsComplete(), expected)
	}
}

func expectPayload(t *testing.T, blob *Blob, expected []byte) {
	t.Helper()
	expectMissing(t, blob)
	if !bytes.Equal(blob.ReadAll(), expected) {
		t.Fatalf("payload of %d bytes differs", len(expected))
	}
}

func TestBlobOutsideTheCacheIsCompactAndBehavesAlike(t *testing.T) {
	fs := store.NewMemFS()
	f := openStore(t, fs, minCostBytes)
	data := storetest.GenerateBytes(1, 1000)
	blob := f.retainPayload(data)
	blob.WriteVerified(data)
	for seed := range uint64(3) {
		other := storetest.GenerateBytes(2+seed, 1000)
		f.retainPayload(other).WriteVerified(other)
		if !blob.isCompact() || blob.Write(0, data) != 0 {
			t.Fatalf("after eviction %d, the blob is not compact or takes bytes", seed)
		}
		expectPayload(t, blob, data)
	}
	f.driver.RunFor(2 * time.Second)
	f = openStore(t, fs.Crash(nil), minCostBytes)
	retained, unreferenced := f.retainPayload(data), f.Find(message.ComputeDigest(storetest.GenerateBytes(2, 1000)))
	if !retained.isCompact() || !unreferenced.isCompact() {
		t.Fatal("loaded blobs are not compact")
	}
	f.driver.RunFor(storeGracePeriod + 2*expiryResolution)
	expectPayload(t, retained, data)
	if f.Find(unreferenced.Digest()) != nil {
		t.Error("an unreferenced blob outlived the grace period")
	}
}

func TestOverlappingWritesInAnyOrder(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(storetest.NewRandom(seed))
		fs := store.NewMemFS()
		f := openStore(t, fs, []int{0, 1000, 1 << 20}[seed%3])
		data := storetest.GenerateBytes(seed, 1+random.IntN(3*storeBlockBytes))
		blob := f.retainPayload(data)
		blocks := map[int][]byte{}
		totalBytes := 0
		for !blob.IsComplete() {
			missing := blob.GetMissingRanges()
			hole := missing[random.IntN(len(missing))]
			start := max(0, int(hole.Start+random.Uint32N(hole.End-hole.Start))-random.IntN(3000))
			totalBytes += blob.Write(uint32(start), data[start:min(len(data), start+1+random.IntN(6000))])
			blocks[start] = blob.ReadBlock(uint32(start), 2000)
			f.driver.RunFor(100 * time.Millisecond)
		}
		for start, block := range blocks {
			if len(block) == 0 || len(block) > 2000 || !bytes.HasPrefix(data[start:], block) {
				t.Fatalf("seed %d: retained block of %d bytes at %d differs", seed, len(block), start)
			}
		}
		if totalBytes != len(data) || blob.Write(0, data) != 0 || blob.Write(blob.Size(), data) != 0 {
			t.Fatalf("seed %d: %d new bytes for a payload of %d", seed, totalBytes, len(data))
		}
		expectPayload(t, blob, data)
		f.driver.RunFor(time.Second)
		expectPayload(t, openStore(t, fs.Crash(nil), 0).Find(blob.Digest()), data)
	}
}

func TestEmptyPayloadIsComplete(t *testing.T) {
	blob := openStore(t, store.NewMemFS(), 0).retainPayload(nil)
	expectPayload(t, blob, nil)
	if blob.ReadAll() == nil {
		t.Fatal("ReadAll of a complete blob returned nil")
	}
}

func TestTransferResumesAfterPowerLoss(t *testing.T) {
	fs := store.NewMemFS()
	f := openStore(t, fs, 1<<20)
	data := storetest.GenerateBytes(1, 3*storeBlockBytes)
	f.retainPayload(data).Write(0, data[:2*storeBlockBytes+100])
	f.driver.RunFor(flushInterval + time.Second)
	blob := openStore(t, fs.Crash(nil), 1<<20).retainPayload(data)
	expectMissing(t, blob, wire.ByteRange{Start: 2*storeBlockBytes + 100, End: 3 * storeBlockBytes})
	blob.Write(2*storeBlockBytes, data[2*storeBlockBytes:])
	expectPayload(t, blob, data)
}

func TestDigestMismatchDiscardsEverything(t *testing.T) {
	fs := store.NewMemFS()
	f := openStore(t, fs, 1<<20)
	data := storetest.GenerateBytes(1, 100_000)
	blob := f.retainPayload(data)
	blob.Write(0, storetest.GenerateBytes(2, len(data)))
	expectMissing(t, blob, wire.ByteRange{End: 100_000})
	if blob.LossCount() != 1 || blob.ReadBlock(0, 10) != nil || blob.ReadAll() != nil {
		t.Fatal("the bytes that failed verification are still readable")
	}
	blob.Write(500, data[500:])
	blob.Write(0, data)
	f.driver.RunFor(time.Second)
	// The discarded records are still in the segment.
	expectPayload(t, openStore(t, fs, 0).Find(blob.Digest()), data)
}

func TestCorruptExtentBecomesMissing(t *testing.T) {
	data := storetest.GenerateBytes(1, 3*storeBlockBytes)
	for name, detect := range map[string]func(*store.MemFS, *Blob) *Blob{
		"at open": func(fs *store.MemFS, blob *Blob) *Blob { return openStore(t, fs, 0).Find(blob.Digest()) },
		"in ReadAll": func(_ *store.MemFS, blob *Blob) *Blob {
			if blob.ReadAll() != nil {
				t.Error("ReadAll returned corrupt bytes")
			}
			return blob
		},
		"in a Reader": func(_ *store.MemFS, blob *Blob) *Blob {
			reader := blob.NewReader()
			intact, err := io.ReadAll(reader)
			if !bytes.Equal(intact, data[:storeBlockBytes]) || !errors.Is(err, store.ErrCorrupt) || reader.Close() == nil {
				t.Errorf("read %d bytes with error %v, expected one block and ErrCorrupt", len(intact), err)
			}
			return blob
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := store.NewMemFS()
			f := openStore(t, fs, 0)
			blob := f.retainPayload(data)
			blob.WriteVerified(data)
			f.driver.RunFor(time.Second)
			storetest.FlipBit(t, fs, data[storeBlockBytes+5:][:32])
			blob = detect(fs, blob)
			expectMissing(t, blob, wire.ByteRange{Start: storeBlockBytes, End: 2 * storeBlockBytes})
			blob.Write(0, data)
			expectPayload(t, blob, data)
		})
	}
}

func TestBlobSurvivesReferencesAndGracePeriod(t *testing.T) {
	fs := store.NewMemFS()
	f := openStore(t, fs, 1<<20)
	data := []byte("shared by two messages")
	blob := f.retainPayload(data)
	blob.WriteVerified(data)
	f.retainPayload(data)
	expectPresence := func(f fixture, duration time.Duration, expected bool) {
		t.Helper()
		f.driver.RunFor(duration)
		if (f.Find(blob.Digest()) != nil) != expected {
			t.Fatalf("presence after %v is not %t", duration, expected)
		}
	}
	f.Release(f.driver.Now, blob.Digest())
	expectPresence(f, time.Hour, true)

	restarted := openStore(t, fs.Clone(), 0)
	expectPresence(restarted, 59*time.Second, true)
	expectPresence(restarted, 2*time.Second, false)

	f.Release(f.driver.Now, blob.Digest())
	expectPresence(f, 59*time.Second, true)
	f.retainPayload(data)
	expectPresence(f, time.Hour, true)
	f.Release(f.driver.Now, blob.Digest())
	expectPresence(f, 61*time.Second, false)
	if blob.IsRetained() || blob.ReadBlock(0, 1) != nil || blob.Write(0, data) != 0 {
		t.Fatal("a deleted blob is still usable")
	}
}

func TestCacheIsBoundedAndServesWithoutAllocation(t *testing.T) {
	const cacheBytes = 256 << 10
	f := openStore(t, store.NewMemFS(), cacheBytes)
	data := storetest.GenerateBytes(1, 2<<20)
	blob := f.retainPayload(data)
	blob.WriteVerified(data)
	f.driver.RunFor(time.Second)
	expectPayload(t, blob, data)
	cachedBytes := 0
	for _, stored := range blob.extents {
		cachedBytes += len(stored.data)
	}
	if cachedBytes == 0 || cachedBytes > cacheBytes {
		t.Fatalf("%d bytes are cached, expected 1 to %d", cachedBytes, cacheBytes)
	}
	if count := testing.AllocsPerRun(10, func() { blob.ReadBlock(2<<20-5000, 1200) }); count > 0 {
		t.Fatalf("a cache hit makes %v allocations", count)
	}
}

func TestFullDiskIsReportedAndPayloadStaysReadable(t *testing.T) {
	fs := store.NewMemFS()
	f := openStore(t, fs, 0)
	data := make([]byte, congestionBytes)
	blob := f.retainPayload(data)
	fs.SetWriteError(syscall.ENOSPC)
	blob.WriteVerified(data)
	f.driver.RunFor(0)
	if !errors.Is(f.Err(), syscall.ENOSPC) || !f.IsCongested() {
		t.Fatalf("Err = %v and IsCongested = %t", f.Err(), f.IsCongested())
	}
	expectPayload(t, blob, data)
	fs.SetWriteError(nil)
	f.driver.RunFor(time.Second)
	if f.Err() != nil || f.IsCongested() {
		t.Fatalf("after recovery, Err = %v and IsCongested = %t", f.Err(), f.IsCongested())
	}
}

func TestExtentMatchesGoldenBytes(t *testing.T) {
	const golden = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad" + "03" + "01" + "6263"
	f := openStore(t, store.NewMemFS(), 0)
	blob := f.retainPayload([]byte("abc"))
	blob.Write(1, []byte("bc"))
	body, err := f.log.Read(blob.extents[0].record, nil)
	if actual := hex.EncodeToString(body); actual != golden || blob.extents[0].record.Kind() != 1 {
		t.Fatalf("record = %s with error %v, expected %s", actual, err, golden)
	}
}

func FuzzParseExtent(f *testing.F) {
	f.Add(append((&extentPrefix{size: 9, start: 2}).appendTo(nil), "data"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		prefix, data, err := parseExtent(body)
		if err == nil && (len(data) == 0 || int64(prefix.start)+int64(len(data)) > int64(prefix.size)) {
			t.Fatalf("accepted %d bytes at %d of %d", len(data), prefix.start, prefix.size)
		}
	})
}
