package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A voter stores a checkpoint of its copy of its ledger's own feed, with the index, so that a start need not copy and index a long history.
// The disk may be a restored one, so the checkpoint is only a guess. It is extended in private with the ledger's later records,
// and used only if it then has the hash of the ledger's feed. See journal/decisions/long-retention.md.
const (
	checkpointFileName = "feed-checkpoint"
	// checkpointMagic names the formats of the file and its pages. A checkpoint with another is ignored.
	checkpointMagic = "KWFEED01"
)

// checkpoints is the state of the checkpoint file.
type checkpoints struct {
	files  store.FS
	submit job.Submit
	// runNumber exceeds that of the process that wrote the file.
	runNumber uint64
	// pageIDs has the pages of each checkpoint that a start may find.
	pageIDs   []paging.ID
	writtenAt monotonic.Time
	isWriting bool
	// restored is nil unless the checkpoint of an earlier process waits for its verification.
	restored *restoredFeed
}

type restoredFeed struct {
	key   wire.FeedKey
	feed  *feed.Feed
	index relay.StoredIndex
	// copyAt is 0 until a copy has been postponed.
	copyAt monotonic.Time
}

// postponesCopy reports whether a copy of the ledger's feed would probably be wasted.
func (c *checkpoints) postponesCopy(now monotonic.Time, key wire.FeedKey) bool {
	if c.restored == nil || c.restored.key != key {
		return false
	}
	c.restored.copyAt = cmp.Or(c.restored.copyAt, now.Add(checkpointTimeout))
	return now < c.restored.copyAt
}

// readCheckpointFile returns the body of the file, or nil unless that is intact.
func readCheckpointFile(files store.FS) []byte {
	content, err := store.ReadFile(files, checkpointFileName)
	end := len(content) - crc32.Size
	if err != nil || end < len(checkpointMagic) || !bytes.HasPrefix(content, []byte(checkpointMagic)) ||
		crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil
	}
	return content[len(checkpointMagic):end]
}

// restoreCheckpoint reads the part of the body that follows the run number.
func (p *Pages) restoreCheckpoint(reader *codec.Reader) {
	site := string(reader.Bytes())
	restored := &restoredFeed{key: wire.FeedKey{Site: site, Origin: site}}
	var feedPageIDs, indexPageIDs []paging.ID
	restored.feed, feedPageIDs = p.pager.ReadFeed(reader)
	restored.index, indexPageIDs = p.indexPager.ReadIndex(reader, restored.key, restored.feed)
	pageIDs := slices.Concat(feedPageIDs, indexPageIDs)
	if reader.Finish() == nil && !slices.ContainsFunc(pageIDs, func(id paging.ID) bool { return !p.store.HasPage(id) }) {
		p.checkpoints.restored, p.checkpoints.pageIDs = restored, pageIDs
	}
}

// advanceRestoredFeed returns now while the restored feed is catching up with the ledger's.
func (r *Replicator) advanceRestoredFeed(now monotonic.Time) monotonic.Time {
	c := &r.config.Pages.checkpoints
	if c.restored == nil {
		return monotonic.Never
	}
	restored, replica, ledger := c.restored, r.findReplica(c.restored.key), r.config.Ledgers.FindHosted(c.restored.key.Origin)
	if ledger == nil || restored.key.Site != r.config.Self.Site {
		c.restored = nil
		return monotonic.Never
	}
	source := ledger.Feed(restored.key.Site)
	switch {
	case replica == nil:
		return monotonic.Never
	case replica.view.server.IsLoaded(replica.key.Origin) && replica.feed.Head() > 0, source.Base.PurgedThrough > restored.feed.Head():
		c.restored = nil
	case source.Head() < restored.feed.Head() || source.Base.Epoch < replica.feed.Base.Epoch: // The ledger has yet to apply its log.
		return monotonic.Never
	case source.Head() > restored.feed.Head():
		if !restored.appendRecords(source, r.config.Pages) {
			c.restored = nil
		}
	default:
		if c.restored = nil; restored.feed.GetHash() == source.GetHash() && restored.feed.Base.PurgedThrough == source.Base.PurgedThrough {
			r.adoptRestoredFeed(now, replica, restored, source)
		}
	}
	return now
}

// appendRecords reports false if a page is unreadable.
func (f *restoredFeed) appendRecords(source *feed.Feed, pages *Pages) (isReadable bool) {
	defer paging.Recover()
	for count := 0; count < maxCopiedRecordCount && f.feed.Head() < source.Head(); {
		records := source.GetRecordsAfter(f.feed.Head())
		if len(records) == 0 {
			return false
		}
		for _, record := range records {
			record, count = f.feed.CopyRecord(record), count+1
			f.index.Append(record, f.feed.Append(record))
			pages.sealPage(f.feed)
		}
	}
	return true
}

// adoptRestoredFeed replaces the incomplete copy, which has records only if the ledger was late or a neighbor sent them.
func (r *Replicator) adoptRestoredFeed(now monotonic.Time, replica *feedReplica, restored *restoredFeed, source *feed.Feed) {
	// A neighbor that was filling the replica has stated that head.
	replica.expectRecords(wire.Watermark{Epoch: replica.feed.Base.Epoch, Head: max(replica.loadAt, replica.feed.Head())})
	r.config.Pages.unloadFeed(now, replica)
	restored.feed.Base = source.Base.Clone()
	replica.feed, replica.local, replica.loadAt, replica.needsSubscribe = restored.feed, localCopy{source: source}, source.Head(), true
	replica.view.server.AdoptIndex(restored.index)
	r.loadIfComplete(now, replica)
	r.wakeSubscribers(replica.key)
	r.config.Pages.logger.Info("continuing the stored copy of a feed", "origin", replica.key.Origin, "head", source.Head())
}

// storeCheckpoint does nothing for a feed that is quick to copy.
func (r *Replicator) storeCheckpoint(now monotonic.Time) {
	pages, site := r.config.Pages, r.config.Self.Site
	c, replica := &pages.checkpoints, r.findReplica(wire.FeedKey{Site: site, Origin: site})
	if c.isWriting || c.restored != nil || c.writtenAt != 0 && now.Sub(c.writtenAt) < checkpointInterval || pages.getReadError() != nil ||
		replica == nil || !replica.view.server.IsLoaded(site) || r.config.Ledgers.FindHosted(site) == nil {
		return
	}
	if replica.feed.CountPages() < pages.limits.GetPageLength()/4 {
		c.pageIDs = nil // A start ignores a checkpoint that lacks a page.
		return
	}
	image, pager := replica.feed.CaptureImage(), pages.pager
	index, pageIDs := replica.view.server.AppendIndex(nil, slices.Clone(image.PageIDs), site)
	c.pageIDs, c.writtenAt, c.isWriting = append(c.pageIDs, pageIDs...), now, true
	pages.store.Sync(func(_ monotonic.Time, err error) {
		c.submit(job.Job{
			Run: func() {
				if err == nil {
					content := slices.Concat(pager.AppendImage(codec.AppendBytes(codec.AppendUint([]byte(checkpointMagic), c.runNumber), site), &image), index)
					err = store.ReplaceFile(c.files, checkpointFileName, binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
				}
			},
			Finish: func(monotonic.Time) {
				if c.pageIDs, c.isWriting = pageIDs, false; err != nil {
					pages.logger.Warn("cannot store a checkpoint of the feed, so the next start may be slow", "error", err)
				}
			},
			IsLong: true,
		})
	})
}
