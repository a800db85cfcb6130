package replication

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestPartialCopyIgnoresASourceThatHasPurgedLess(t *testing.T) {
	for name, stalePurgedThrough := range map[string]feed.Position{"live records": 0, "snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			f, stale := newCopyFixture(t, 3), newCopyFixture(t, 3).source
			f.appendRecord(feed.Record{Kind: feed.Expire, Reference: 2})
			f.appendRecord(feed.Record{Kind: feed.Purge, Reference: 4})
			storetest.Require(t, f.replicator.handleReset(1, &peer{}, &wire.Reset{Key: f.replica.key, Head: f.source.Head(), Base: f.source.Base.Clone()}))
			sendRecords := func(source *feed.Feed, purgedThrough feed.Position) {
				records := wire.Records{Key: f.replica.key, From: wire.Watermark{Epoch: 1}, Head: source.Head(), PurgedThrough: purgedThrough}
				for _, record := range source.GetRecordsAfter(0) {
					records.Records = append(records.Records, wire.PushedRecord{Record: record})
				}
				storetest.Require(t, f.replicator.handleRecords(1, nil, &records))
			}
			sendRecords(stale, stalePurgedThrough)
			sendRecords(f.source, f.source.Base.PurgedThrough)
			if purged := f.replica.feed.FindRecord(2); purged != nil || f.replica.feed.GetHash() != f.source.GetHash() || !f.replica.isComplete() {
				t.Errorf("position 2 has the record %+v and isComplete is %t, expected a complete copy without it", purged, f.replica.isComplete())
			}
		})
	}
}
