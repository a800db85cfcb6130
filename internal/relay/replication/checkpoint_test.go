package replication

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func (f *copyFixture) advanceCopy(now monotonic.Time) monotonic.Time {
	deadline := min(f.replicator.copyChangedFeeds(now), f.replicator.advancePages(now))
	f.replicator.collectPages(now)
	return min(deadline, now.Add(time.Second))
}

func (f *copyFixture) appendMessage(sequence uint64, target memberset.Index) {
	header := message.Header{ID: message.ID{Sender: "s00/a", Serial: message.Serial{Epoch: 1, Sequence: sequence}}}
	f.appendRecord(feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(target)}})
}

func TestCheckpointIsUsedOnlyIfTheLedgerContinuesIt(t *testing.T) {
	const commonCount = 17 * maxCopiedRecordCount
	disk := store.NewMemFS()
	first := openCopyFixture(t, disk, commonCount)
	first.appendMessage(commonCount+1, 1)
	first.driver.Advance = first.advanceCopy
	first.driver.RunFor(time.Minute)
	for name, test := range map[string]struct {
		lastTarget memberset.Index
		isPurged   bool
		isUsed     bool
	}{
		"same history":                 {lastTarget: 1, isUsed: true},
		"another history":              {lastTarget: 2},
		"purged beyond the checkpoint": {lastTarget: 1, isPurged: true},
	} {
		f := openCopyFixture(t, disk.Crash(nil), commonCount)
		f.appendMessage(commonCount+1, test.lastTarget)
		f.appendMessage(commonCount+2, 1)
		f.appendRecord(feed.Record{Kind: feed.Expire, Reference: 7})
		if test.isPurged {
			f.appendRecord(feed.Record{Kind: feed.Purge, Reference: f.source.Head()})
		}
		for range 2 {
			f.advanceCopy(f.driver.Now)
		}
		if f.replica.isComplete() != test.isUsed {
			t.Errorf("%s: isComplete is %t after two steps", name, !test.isUsed)
		}
		f.driver.Advance = f.advanceCopy
		f.driver.RunFor(time.Minute)
		if !f.replica.isComplete() || f.replica.feed.GetHash() != f.source.GetHash() {
			t.Errorf("%s: the copy is incomplete or has another hash", name)
		}
		// All messages have one payload, so its references are right if the last of them ends with the feed.
		blob := f.replicator.config.Payloads.Store().Retain(message.Digest{}, 0)
		f.replica.view.server.Unload(f.driver.Now, "s00")
		wasRetained := blob.IsRetained()
		if f.replicator.config.Payloads.Release(f.driver.Now, message.Digest{}); !wasRetained || blob.IsRetained() {
			t.Errorf("%s: the feed has released another number of references than it took", name)
		}
	}
}
