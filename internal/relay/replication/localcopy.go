package replication

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxCopiedRecordCount bounds the time for which the copy of a ledger's feed occupies the core, to a few milliseconds.
const maxCopiedRecordCount = 4096

// localCopy is not zero while all records of a replica are from the feed of a ledger on this node.
type localCopy struct {
	source *feed.Feed
	// cursor reads source as it was at the start, since a purge may come between any two parts of a long copy.
	cursor *feed.Cursor
}

// isCopyingLocally reports whether the replica takes no records from its neighbors, whose feeds may have other holes.
func (r *feedReplica) isCopyingLocally() bool {
	return r.local.cursor.HasRecordsAfter(r.local.source, r.feed.Head())
}

// copyFromLedger brings a replica up to date with a ledger on this node. A
// follower's feed is as valid as the leader's, because it holds committed records only.
func (r *Replicator) copyFromLedger(now monotonic.Time, key wire.FeedKey) {
	defer r.wakeSubscribers(key)
	replica, ledger := r.findReplica(key), r.config.Ledgers.FindHosted(key.Origin)
	if replica == nil || ledger == nil {
		return
	}
	r.adoptFeedRoster(now, replica, ledger.FindFeedRoster(key.Site, replica.feedRoster))
	source := ledger.Feed(key.Site)
	if replica.local.source != source {
		replica.local = localCopy{}
	}
	isNewEpoch := source.Base.Epoch > replica.feed.Base.Epoch
	if !wire.GetWatermark(source).After(wire.GetWatermark(replica.feed)) || !isNewEpoch && source.Head() < replica.feed.Base.PurgedThrough {
		return
	}
	switch {
	case replica.isCopyingLocally() && isNewEpoch:
		replica.feed.SetEpoch(source.Base.Epoch)
		replica.loadAt = source.Head()
	case replica.isCopyingLocally():
	case isNewEpoch || max(source.Base.PurgedThrough, replica.feed.Base.PurgedThrough) > replica.feed.Head():
		r.resetFromLedger(now, replica, source)
	}
	if !r.copyRecords(now, replica, source) && !slices.Contains(r.uncopiedFeeds, key) {
		replica.expectRecords(wire.GetWatermark(source))
		r.uncopiedFeeds = append(r.uncopiedFeeds, key)
	}
}

func (r *Replicator) resetFromLedger(now monotonic.Time, replica *feedReplica, source *feed.Feed) {
	previous := replica.feed
	// A neighbor that was filling the replica has stated that head.
	replica.expectRecords(wire.Watermark{Epoch: previous.Base.Epoch, Head: replica.loadAt})
	prefixHash := source.FindHash(previous.Base.Epoch, previous.Head())
	if replica.local.source == source {
		prefixHash = previous.GetHash()
	}
	r.resetReplica(now, replica, source.Base.Clone(), source.Head(), prefixHash)
	replica.local.source = source
	if replica.feed == previous {
		return
	}
	replica.local.cursor = source.NewCursor()
	if upstream := replica.upstream.Link; upstream != nil && source.HasPages() {
		upstream.Send(link.Control, replica.key.AppendAs(nil, wire.TypeUnsubscribe))
		replica.needsSubscribe = true
	}
}

// copyRecords reports whether the replica has reached the head of source.
func (r *Replicator) copyRecords(now monotonic.Time, replica *feedReplica, source *feed.Feed) bool {
	for count := 0; count < maxCopiedRecordCount && replica.feed.Head() < source.Head(); {
		if r.config.Pages.checkpoints.postponesCopy(now, replica.key) || r.config.Pages.isBacklogged() && source.Head() > replica.feed.Head()+maxCopiedRecordCount {
			break
		}
		getRecordsAfter := source.GetRecordsAfter
		if replica.isCopyingLocally() {
			getRecordsAfter = replica.local.cursor.GetRecordsAfter
		}
		records := getRecordsAfter(replica.feed.Head())
		if len(records) == 0 {
			break // The ledger cannot read a page, and will replace source.
		}
		for _, record := range records[:min(len(records), maxCopiedRecordCount)] {
			// Older records move to a page before the copy ends.
			if source.Head() <= record.Position+maxCopiedRecordCount {
				record = replica.feed.CopyRecord(record)
			}
			r.noteLocalRetention(now, replica, record)
			r.appendRecord(now, replica, record, relay.Arrival{IsBacklog: source.Head() > record.Position+maxLiveBacklog})
			count++
		}
	}
	return replica.feed.Head() == source.Head()
}

// copyChangedFeeds returns now if a copy is unfinished, unless it waits for the end of a write or for a checkpoint.
func (r *Replicator) copyChangedFeeds(now monotonic.Time) monotonic.Time {
	unfinished := r.uncopiedFeeds
	r.uncopiedFeeds = nil
	for _, keys := range [...][]wire.FeedKey{unfinished, r.config.Ledgers.TakeChangedFeeds()} {
		for _, key := range keys {
			if !slices.Contains(r.uncopiedFeeds, key) {
				r.copyFromLedger(now, key)
			}
		}
	}
	for _, key := range unfinished {
		if replica := r.findReplica(key); replica != nil && !slices.Contains(r.uncopiedFeeds, key) {
			replica.needsSubscribe = true // The subscription has ended, or is far behind.
		}
	}
	isCopied := func(key wire.FeedKey) bool { return !r.config.Pages.checkpoints.postponesCopy(now, key) }
	if slices.ContainsFunc(r.uncopiedFeeds, isCopied) && !r.config.Pages.isBacklogged() {
		return now
	}
	return monotonic.Never
}
