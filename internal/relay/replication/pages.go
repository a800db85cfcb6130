package replication

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// pageLogName is the name of the log of a relay's pages.
const pageLogName = "feed"

// maxUnwrittenPageBytes bounds the pages that the copy of a long feed keeps in memory until the disk takes them.
const maxUnwrittenPageBytes = 16 << 20

// Pages stores the old records of a relay's copies of feeds, and the old entries of their indexes. A later run uses them only through a checkpoint.
type Pages struct {
	store           *pagestore.Store
	pager           *feed.Pager
	indexPager      *relay.IndexPager
	limits          limits.Ledger
	logger          *slog.Logger
	collectionTimer monotonic.PeriodicTimer
	checkpoints     checkpoints
	// hasIndexingFeed is false if no replica has isIndexing.
	hasIndexingFeed bool
	unloadedFeeds   []*relay.UnloadedFeed
	// isCountingReferences means that a stored payload may lack the reference of a message in a feed.
	isCountingReferences bool
}

// OpenPages deletes the pages of an earlier run, unless that has left a checkpoint.
func OpenPages(config store.Config, configured limits.Ledger) (pages *Pages, err error) {
	pages = &Pages{
		limits: configured.WithDefaults(), logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		checkpoints: checkpoints{files: config.FS, submit: config.Submit},
	}
	config.Name, config.SegmentBytes = pageLogName, pages.limits.GetPageSegmentBytes()
	checkpoint, openStore := codec.NewReader(readCheckpointFile(config.FS)), pagestore.OpenEmpty
	if checkpoint.Len() > 0 {
		pages.checkpoints.runNumber, openStore = checkpoint.Uint()+1, pagestore.Open
	}
	if pages.store, err = openStore(config); err != nil {
		return nil, err
	}
	pages.replacePagers()
	if checkpoint.Len() > 0 {
		pages.restoreCheckpoint(&checkpoint)
	}
	return pages, nil
}

// IsCountingReferences reports whether a stored payload may lack the reference of a message in a feed.
func (p *Pages) IsCountingReferences() bool { return p.isCountingReferences }

// Close closes the store.
func (p *Pages) Close() error { return p.store.Close() }

func (p *Pages) replacePagers() {
	p.pager = feed.NewPager(p.store, int(p.limits.MessageCacheBytes), nil)
	p.indexPager = relay.NewIndexPager(p.store, int(p.limits.MessageCacheBytes), p.limits.GetPageLength(), p.checkpoints.runNumber, func() bool { return p.store.Err() == nil })
}

func (p *Pages) getReadError() error { return cmp.Or(p.pager.Err(), p.indexPager.Err()) }

// sealPage leaves the records in memory while the disk is failing, since a purge cannot free an unwritten page.
func (p *Pages) sealPage(sealed *feed.Feed) {
	if p.store.Err() == nil {
		sealed.SealPage(p.pager, p.limits.GetPageLength())
	}
}

// isBacklogged is false for a failing disk, which gets no further pages.
func (p *Pages) isBacklogged() bool {
	return p.store.BufferedBytes() > maxUnwrittenPageBytes && p.store.Err() == nil
}

// logDiscard reports that a long copy is lost, since devices get nothing from its origin until it is complete again.
func (p *Pages) logDiscard(replica *feedReplica) {
	if replica.feed.HasPages() {
		p.logger.Info("copying a feed from its start", "origin", replica.key.Origin, "site", replica.key.Site)
	}
}

// unloadFeed precedes the replacement of the feed of replica. advancePages finishes the work for a long one.
func (p *Pages) unloadFeed(now monotonic.Time, replica *feedReplica) {
	unloaded := replica.view.server.StartUnload(now, replica.key.Origin)
	if unloaded != nil && !unloaded.ReleasePayloads(now) {
		p.unloadedFeeds = append(p.unloadedFeeds, unloaded)
	}
}

// continueUnloading returns now while a feed is being unloaded, and once more afterwards.
func (p *Pages) continueUnloading(now monotonic.Time) monotonic.Time {
	if len(p.unloadedFeeds) == 0 {
		return monotonic.Never
	}
	if p.unloadedFeeds[0].ReleasePayloads(now) {
		p.unloadedFeeds = slices.Delete(p.unloadedFeeds, 0, 1)
	}
	return now
}

func (r *Replicator) allReplicas(yield func(*feedReplica) bool) {
	for _, view := range r.views {
		for _, replica := range view.replicaList {
			if !yield(replica) {
				return
			}
		}
	}
}

// advancePages copies each paged feed again if a page could not be read.
func (r *Replicator) advancePages(now monotonic.Time) monotonic.Time {
	pages := r.config.Pages
	if err := pages.getReadError(); err != nil {
		pages.logger.Error("copying the feeds again, because stored records are unreadable", "error", err)
		pages.replacePagers()
		pages.checkpoints.restored, pages.checkpoints.pageIDs = nil, nil
		for replica := range r.allReplicas {
			if replica.feed.HasPager() {
				r.discardReplica(now, replica)
			}
			replica.view.server.SetIndexPager(replica.key.Origin, pages.indexPager)
		}
	}
	deadline := min(r.advanceRestoredFeed(now), r.continueIndexing(now), pages.continueUnloading(now))
	for _, view := range r.views {
		deadline = min(deadline, view.server.CountReferences(now))
	}
	return min(deadline, pages.store.Advance(now))
}

// updateCounting also keeps the payloads of a long feed while that is being copied or indexed.
func (r *Replicator) updateCounting(now monotonic.Time) {
	isCounting := false
	for replica := range r.allReplicas {
		isCopying := replica.feed.HasPages() && !replica.view.server.IsLoaded(replica.key.Origin)
		isCounting = isCounting || isCopying && now.Sub(replica.view.progressAt) < relay.CountingTimeout
	}
	r.config.Pages.isCountingReferences = isCounting || slices.ContainsFunc(r.views, func(view *siteView) bool { return view.server.IsCountingReferences(now) })
}

// continueIndexing returns now while a feed is being indexed, and once more afterwards.
func (r *Replicator) continueIndexing(now monotonic.Time) monotonic.Time {
	if !r.config.Pages.hasIndexingFeed {
		return monotonic.Never
	}
	r.config.Pages.hasIndexingFeed = false
	for replica := range r.allReplicas {
		if replica.isIndexing {
			r.loadIfComplete(now, replica)
		}
	}
	return now
}

func (r *Replicator) discardReplica(now monotonic.Time, replica *feedReplica) {
	r.config.Pages.unloadFeed(now, replica)
	replica.expectRecords(wire.GetWatermark(replica.feed))
	replica.feed, replica.loadAt, replica.needsSubscribe, replica.isIndexing = &feed.Feed{}, replica.feed.Head(), true, false
	replica.local = localCopy{}
	r.copyFromLedger(now, replica.key)
}

func (r *Replicator) collectPages(now monotonic.Time) {
	pages := r.config.Pages
	r.updateCounting(now)
	// The pages of a restored feed are in no list until it is adopted.
	if pages.store.CountPages() == 0 || pages.checkpoints.restored != nil || !pages.collectionTimer.IsDue(now, collectionInterval) {
		return
	}
	r.storeCheckpoint(now)
	// A collection visits every page, so it waits until a large share is obsolete.
	neededCount := 0
	for replica := range r.allReplicas {
		neededCount += replica.feed.CountPages()
	}
	for _, view := range r.views {
		neededCount += view.server.CountPages()
	}
	if pages.store.CountPages() <= neededCount+neededCount/16 {
		return
	}
	ids := slices.Clone(pages.checkpoints.pageIDs)
	for _, view := range r.views {
		ids = append(ids, view.server.FlushPages()...)
	}
	for replica := range r.allReplicas {
		ids = append(ids, replica.feed.FlushPages()...)
	}
	for _, unloaded := range pages.unloadedFeeds {
		ids = append(ids, unloaded.FlushPages()...)
	}
	pages.store.KeepPages(ids)
}
