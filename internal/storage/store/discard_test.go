package store_test

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestRepeatedWriteOmitsDiscardedRecords(t *testing.T) {
	const recordBytes = 10_000
	fs := store.NewMemFS()
	f, bodies := openLog(t, fs), generateBodies(20, recordBytes)
	fs.SetWriteError(syscall.ENOSPC)
	var records []*store.Record
	for _, body := range bodies {
		records = append(records, f.log.Append(7, body))
	}
	if err := f.syncLog(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Sync returned %v, expected ENOSPC", err)
	}
	liveRecords, expected := []*store.Record{records[3], records[11]}, [][]byte{bodies[3], bodies[11]}
	for _, record := range records {
		if !slices.Contains(liveRecords, record) {
			f.log.Discard(record)
		}
	}
	if f.syncLog() == nil || !slices.EqualFunc(f.readBodies(liveRecords), expected, bytes.Equal) {
		t.Fatal("expected a second failure, and the live records to be readable from memory")
	}
	fs.SetWriteError(nil)
	storetest.Require(t, f.syncLog())
	if usedBytes := fs.Size(); usedBytes > 3*recordBytes {
		t.Errorf("the log uses %d bytes for two live records of %d bytes", usedBytes, recordBytes)
	}
	openLog(t, fs.Crash(nil)).expectRecovered(expected, 0)
}
