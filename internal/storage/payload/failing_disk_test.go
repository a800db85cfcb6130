package payload

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func openEmptyStore(t *testing.T) (*Store, *storetest.Driver, *store.MemFS) {
	driver, disk := storetest.NewDriver(), store.NewMemFS()
	opened, err := OpenStore(driver.Now, StoreConfig{FS: disk, Submit: driver.Submit})
	storetest.Require(t, err)
	driver.Advance = opened.Advance
	return opened, driver, disk
}

func writeRandomPayload(payloads *Store, seed uint64, size int) message.Digest {
	data := storetest.GenerateBytes(seed, size)
	blob := payloads.Retain(message.ComputeDigest(data), uint32(size))
	blob.WriteVerified(data)
	return blob.Digest()
}

func TestStoreFailsOnceAHungDiskRefusesLargePayloads(t *testing.T) {
	const size = 4 << 20
	payloads, driver, _ := openEmptyStore(t)
	for seed := uint64(0); payloads.CanWrite(size); seed++ {
		writeRandomPayload(payloads, seed, size)
		payloads.Advance(driver.Now)
	}
	if payloads.IsFailing() {
		t.Error("IsFailing is true directly after a burst")
	}
	driver.Now = driver.Now.Add(1500 * time.Millisecond)
	if payloads.Advance(driver.Now); !payloads.IsFailing() {
		t.Error("IsFailing is false although no write has ended in 1.5 s")
	}
	if driver.RunFor(0); payloads.IsFailing() {
		t.Error("IsFailing is true after the disk has caught up")
	}
}

func TestFullDiskEndsTheGracePeriod(t *testing.T) {
	payloads, driver, disk := openEmptyStore(t)
	released := writeRandomPayload(payloads, 1, 1000)
	payloads.Release(driver.Now, released)
	disk.SetWriteError(syscall.ENOSPC)
	retained := writeRandomPayload(payloads, 2, 1000)
	driver.RunFor(2 * time.Second)
	if payloads.Find(released) != nil || !payloads.Find(retained).IsComplete() {
		t.Error("expected only the retained payload to remain on a full disk")
	}
}
