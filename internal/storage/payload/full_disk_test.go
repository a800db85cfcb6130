package payload

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestDeleteFreesSpaceWithoutAWrite(t *testing.T) {
	files, data := store.NewMemFS(), storetest.GenerateBytes(1, 2<<20)
	f := openStore(t, files, 0)
	blob := f.retainPayload(data)
	blob.Write(0, data[:1<<20])
	f.driver.RunFor(time.Second)
	files.SetWriteError(syscall.ENOSPC)
	blob.Write(1<<20, data[1<<20:])
	f.driver.RunFor(time.Second)
	f.Delete(blob.Digest())
	if f.driver.RunFor(time.Second); files.Size() > 0 {
		t.Errorf("the files take %d bytes after the only payload was deleted", files.Size())
	}
}

func TestPostponedPayloadIsDurableOnceItIsUrgent(t *testing.T) {
	files := store.NewMemFS()
	files.SetCapacity(8 << 20)
	files.GetReserve().Allocate(2 << 20)
	files.Fill()
	f := openStore(t, files, 0)
	patch, closure := storetest.GenerateBytes(1, 4<<20), storetest.GenerateBytes(2, 1000)
	f.retainPayload(patch).WriteVerified(patch)
	blob := f.retainPayload(closure)
	blob.WriteVerified(closure)
	if f.driver.RunFor(time.Second); !store.IsNoSpace(f.Err()) {
		t.Fatalf("Err returned %v on a full disk", f.Err())
	}
	blob.MarkUrgent()
	err := errors.New("the callback of SyncUrgent did not run")
	f.SyncUrgent(func(_ monotonic.Time, result error) { err = result })
	f.driver.RunFor(0)
	storetest.Require(t, err)
	expectPayload(t, openStore(t, files.Crash(nil), 0).retainPayload(closure), closure)
}
