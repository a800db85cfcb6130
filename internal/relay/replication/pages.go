package replication

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// pageLogName is the name of the log of a relay's pages.
const pageLogName = "feed"

// collectionInterval is the length of a generation of pages.
const collectionInterval = 10 * time.Second

// maxUnwrittenPageBytes bounds the pages that the copy of a long feed keeps in memory until the disk takes them.
const maxUnwrittenPageBytes = 16 << 20

// Pages stores the old records of a relay's copies of feeds. No later run uses them, since a relay cannot tell a restored disk from a current one.
type Pages struct {
	store           *pagestore.Store
	pager           *feed.Pager
	limits          limits.Ledger
	logger          *slog.Logger
	collectionTimer monotonic.PeriodicTimer
	// hasIndexingFeed is false if no replica has isIndexing.
	hasIndexingFeed bool
	unloadedFeeds   []*relay.UnloadedFeed
}

// OpenPages opens an empty store. The pages of an earlier run are deleted with the second generation, unless it can do so at once.
func OpenPages(config store.Config, configured limits.Ledger) (*Pages, error) {
	pages := &Pages{limits: configured.WithDefaults(), logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	names, err := config.FS.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if store.IsSegmentName(pageLogName, name) {
			_ = config.FS.Remove(name) // A relay also starts on a read-only disk.
		}
	}
	config.Name, config.SegmentBytes = pageLogName, pages.limits.GetPageSegmentBytes()
	pages.store, err = pagestore.Open(config)
	pages.replacePager()
	return pages, err
}

// Close closes the store.
func (p *Pages) Close() error { return p.store.Close() }

func (p *Pages) replacePager() {
	p.pager = feed.NewPager(p.store, int(p.limits.MessageCacheBytes), nil)
}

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
	if err := pages.pager.Err(); err != nil {
		pages.logger.Error("copying the feeds again, because stored records are unreadable", "error", err)
		pages.replacePager()
		for replica := range r.allReplicas {
			if replica.feed.Err() != nil {
				r.discardReplica(now, replica)
			}
		}
	}
	return min(r.continueIndexing(now), pages.continueUnloading(now), pages.store.Advance(now))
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
	if pages.store.CountPages() == 0 || !pages.collectionTimer.IsDue(now, collectionInterval) {
		return
	}
	var ids []paging.ID
	for replica := range r.allReplicas {
		ids = append(ids, replica.feed.FlushPages()...)
	}
	for _, unloaded := range pages.unloadedFeeds {
		ids = append(ids, unloaded.FlushPages()...)
	}
	pages.store.StartGeneration(ids)
	pages.store.DropOldGenerations()
}
