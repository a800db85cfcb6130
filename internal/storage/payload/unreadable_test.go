package payload

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestExtentSurvivesReadErrors(t *testing.T) {
	for name, readBlob := range map[string]func(*Blob){
		"core": func(blob *Blob) { blob.ReadAll() },
		"job": func(blob *Blob) {
			reader := blob.NewReader()
			_, _ = io.ReadAll(reader)
			_ = reader.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []uint32{1000, 3 * storeBlockBytes} {
				disk, data := store.NewMemFS(), storetest.GenerateBytes(1, int(size))
				f := openStore(t, disk, 0)
				blob := f.retainPayload(data)
				blob.WriteVerified(data)
				f.driver.RunFor(2 * time.Second)
				disk.SetReadError(syscall.EIO)
				readBlob(blob)
				f.driver.RunFor(time.Hour)
				expectMissing(t, blob, wire.ByteRange{End: min(size, storeBlockBytes)})
				disk.SetReadError(nil)
				f.driver.RunFor(maxRereadDelay + time.Second)
				expectPayload(t, blob, data)
				expectPayload(t, openStore(t, disk.Crash(nil), 0).retainPayload(data), data)
			}
		})
	}
}

func TestUnreadableSectorIsMissingAndRarelyReadUntilItIsReplaced(t *testing.T) {
	disk, data := store.NewMemFS(), storetest.GenerateBytes(1, 3*storeBlockBytes)
	f := openStore(t, disk, 0)
	blob := f.retainPayload(data)
	blob.WriteVerified(data)
	f.driver.RunFor(2 * time.Second)
	disk.SetUnreadable("payload-0000000000000001.log", 1000)
	blob.ReadAll()
	expectMissing(t, blob, wire.ByteRange{End: storeBlockBytes})
	jobCount := 0
	f.driver.Advance = func(now monotonic.Time) monotonic.Time {
		deadline := f.Advance(now)
		jobCount += len(f.driver.Jobs)
		return deadline
	}
	if f.driver.RunFor(time.Minute); jobCount == 0 || jobCount > 20 {
		t.Errorf("%d reads in a minute, expected 1 to 20", jobCount)
	}
	blob.Write(0, data[:storeBlockBytes])
	f.driver.RunFor(maxRereadDelay)
	expectPayload(t, blob, data)
	jobCount = 0
	if f.driver.RunFor(time.Minute); jobCount > 0 {
		t.Errorf("%d reads after the replacement, expected none", jobCount)
	}
}
