package payload

import (
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestEagerStoreWritesInSmallSteps(t *testing.T) {
	for _, syncsEagerly := range []bool{false, true} {
		driver := storetest.NewDriver()
		payloads, err := OpenStore(driver.Now, StoreConfig{FS: store.NewMemFS(), Submit: driver.Submit, SyncsEagerly: syncsEagerly})
		storetest.Require(t, err)
		driver.Advance = payloads.Advance
		peakBytes := 0
		for seed := range uint64(32) {
			writeRandomPayload(payloads, seed, eagerSyncBytes/2)
			peakBytes = max(peakBytes, payloads.UnsyncedBytes())
			driver.RunFor(0)
		}
		if isSmall := peakBytes < 2*eagerSyncBytes; isSmall != syncsEagerly {
			t.Errorf("with SyncsEagerly %v, up to %d bytes waited for the disk", syncsEagerly, peakBytes)
		}
	}
}
