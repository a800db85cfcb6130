package store_test

import (
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestSpareSegmentsShareADirectorySync(t *testing.T) {
	fs, f := store.NewMemFS(), &fixture{Driver: storetest.NewDriver(), t: t}
	var err error
	f.log, _, err = store.Open(store.Config{FS: fs, Name: "test", SegmentBytes: segmentBytes, SpareSegmentCount: 3, Submit: f.Submit})
	storetest.Require(t, err)
	f.Advance = f.log.Advance
	syncCount := 0
	fs.SetHook(func(operation store.Operation, _ string) {
		if operation == store.OperationSyncDirectory {
			syncCount++
		}
	})
	var bodies [][]byte
	for index := range byte(12) {
		bodies = append(bodies, append(make([]byte, segmentBytes), 1+index))
		f.appendAndSync(bodies[index])
		openLog(t, fs.Crash(nil)).expectRecovered(bodies, 0)
	}
	if syncCount != 3 {
		t.Errorf("12 segments took %d directory syncs, expected 3", syncCount)
	}
}
