package replication

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// copyFixture is a gateway of s00 that hosts the ledger of s00, and has no neighbors.
type copyFixture struct {
	Ledgers
	HostedLedger
	replicator  *Replicator
	replica     *feedReplica
	source      *feed.Feed
	mergedFacts []receipt.Fact
	driver      *storetest.Driver
}

func (f *copyFixture) FindHosted(string) HostedLedger   { return f }
func (f *copyFixture) Feed(string) *feed.Feed           { return f.source }
func (f *copyFixture) TakeChangedFeeds() []wire.FeedKey { return []wire.FeedKey{f.replica.key} }
func (*copyFixture) OpenRegistrar(string) Registrar     { return nil }

func (*copyFixture) FindFeedRoster(string, *wire.FeedRoster) *wire.FeedRoster { return nil }
func (*copyFixture) SelectReplacedMembers(*roster.Roster) memberset.Set       { return nil }

func (f *copyFixture) MergeFacts(_ monotonic.Time, _ string, facts []receipt.Fact, _ bool) {
	f.mergedFacts = append(f.mergedFacts, facts...)
}

func (*copyFixture) ReportResults(monotonic.Time, *receipt.ResultBatch, func(bool)) func() {
	return func() {}
}

func (*copyFixture) OpenPositionReporter(string) relay.PositionReporter { return nil }

func (*copyFixture) ReportWatermark(monotonic.Time, wire.FeedKey, wire.Watermark, func()) func() {
	return func() {}
}

func newCopyFixture(t *testing.T, messageCount uint64) *copyFixture {
	return openCopyFixture(t, store.NewMemFS(), messageCount)
}

func openCopyFixture(t *testing.T, files store.FS, messageCount uint64) *copyFixture {
	driver := storetest.NewDriver()
	f := &copyFixture{source: &feed.Feed{Base: feed.Base{Epoch: 1}}, driver: driver}
	config, self := store.Config{FS: files, Submit: driver.Submit}, &identity.Certificate{Site: "s00", Role: identity.Gateway}
	payloads, err := payload.OpenStore(driver.Now, payload.StoreConfig{FS: config.FS, Submit: driver.Submit})
	storetest.Require(t, err)
	pages, err := OpenPages(config, limits.Ledger{})
	storetest.Require(t, err)
	rosters, err := directory.Open(self, []*roster.Roster{{Site: "s00", Version: 1}}, config)
	storetest.Require(t, err)
	f.replicator = New(driver.Now, Config{Self: self, Directory: rosters, Ledgers: f, Pages: pages, Payloads: transfer.New(transfer.Config{Store: payloads})})
	view := f.replicator.views[0]
	f.replica = newReplica(view, "s00")
	view.replicas["s00"], view.replicaList = f.replica, []*feedReplica{f.replica}
	for sequence := range messageCount {
		header := message.Header{ID: message.ID{Sender: "s00/a", Serial: message.Serial{Epoch: 1, Sequence: sequence + 1}}}
		f.appendRecord(feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(1)}})
	}
	return f
}

func (f *copyFixture) appendRecord(record feed.Record) {
	record.Position = f.source.Head() + 1
	f.source.Append(&record)
}

func TestLongCopyEndsAlthoughEachPartFollowsAPurgeAndANewEpoch(t *testing.T) {
	const partCount = 4
	f := newCopyFixture(t, partCount*maxCopiedRecordCount)
	for part := range feed.Position(2*partCount + 2) {
		f.appendRecord(feed.Record{Kind: feed.Expire, Reference: partCount*maxCopiedRecordCount - part})
		f.appendRecord(feed.Record{Kind: feed.Purge, Reference: min(f.source.Head(), partCount*maxCopiedRecordCount-partCount+part)})
		f.source.SetEpoch(f.source.Base.Epoch + 1)
		f.replicator.copyChangedFeeds(1)
		f.replicator.continueIndexing(1)
	}
	if !f.replica.isComplete() || f.replica.feed.GetHash() != f.source.GetHash() || f.replica.feed.Base.Epoch != f.source.Base.Epoch {
		t.Errorf("the copy has the watermark %v, expected it to be complete at %v", wire.GetWatermark(f.replica.feed), wire.GetWatermark(f.source))
	}
}

func TestResetKeepsTheRecordsOnlyWithTheirHash(t *testing.T) {
	for difference, expectedHead := range map[feed.Hash]feed.Position{0: 3, 1: 0} {
		f, sender := newCopyFixture(t, 3), &peer{}
		f.replicator.copyChangedFeeds(1)
		reset := &wire.Reset{Key: f.replica.key, Head: 3, Base: feed.Base{Epoch: 2}, PrefixHash: f.source.GetHash() + difference}
		storetest.Require(t, f.replicator.handleReset(1, sender, reset))
		if watermark := wire.GetWatermark(f.replica.feed); watermark != (wire.Watermark{Epoch: 2, Head: expectedHead}) {
			t.Errorf("the watermark is %v if the hashes differ by %d, expected head %d", watermark, difference, expectedHead)
		}
	}
}

func TestDiscardedFeedReleasesItsPayloadsInParts(t *testing.T) {
	const partCount = 3
	f := newCopyFixture(t, partCount*maxCopiedRecordCount)
	for range 2 * partCount {
		f.replicator.copyChangedFeeds(1)
		f.replicator.continueIndexing(1)
	}
	blob := f.replicator.config.Payloads.Store().Find(message.Digest{})
	f.source = &feed.Feed{}
	f.replicator.discardReplica(1, f.replica)
	now := monotonic.Time(1)
	for part := 1; part < partCount; part++ {
		if !blob.IsRetained() {
			t.Fatalf("the payload is released after %d of %d parts", part, partCount)
		}
		for range 3 {
			now = now.Add(collectionInterval)
			f.replicator.collectPages(now)
		}
		f.replicator.advancePages(now)
	}
	if blob.IsRetained() {
		t.Error("the payload is still retained after the last part")
	}
}
