package replication

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/gossip"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// feedReplica is this relay's copy of one feed. After a restart it is
// copied again from a neighbor or continued from a checkpoint, and the payloads are still on disk.
type feedReplica struct {
	view *siteView
	key  wire.FeedKey
	feed *feed.Feed
	// feedRoster is nil until the origin has described the members of the feed.
	feedRoster *wire.FeedRoster
	// loadAt is the position from which the copy is complete enough to serve devices.
	loadAt feed.Position
	// isIndexing means that the copy has reached loadAt, and the server needs further calls of Load.
	isIndexing bool
	// expected is a watermark that the upstream or the ledger assumes this relay to have reached.
	expected wire.Watermark
	local    localCopy

	// upstream pushes the records and receives the receipts.
	upstream                    overlay.Upstream
	needsSubscribe, needsResend bool
	repair                      gossip.Repair[*link.Link]
	// nextSubscribeAt postpones needsSubscribe.
	nextSubscribeAt monotonic.Time
	// roundWatermark is the watermark in the last round of digests without an upstream.
	roundWatermark wire.Watermark

	urgentReceipts, ordinaryReceipts receiptQueue
	// appliedBarrier tracks only the states of zones. Devices report other commits of their applications late.
	deliveredBarrier, appliedBarrier receiptBarrier
	// hasReported means that the queues were not always empty. A subscriber can be ahead of an empty copy.
	hasReported bool
}

func newReplica(view *siteView, origin string) *feedReplica {
	return &feedReplica{view: view, key: wire.FeedKey{Site: view.site, Origin: origin}, feed: &feed.Feed{}}
}

func (r *feedReplica) isLoading() bool { return r.feed.Head() < r.loadAt }

// isComplete reports whether the copy is loaded, and has every record that the upstream has sent.
func (r *feedReplica) isComplete() bool {
	return r.view.server.IsLoaded(r.key.Origin) && !r.expected.After(wire.GetWatermark(r.feed))
}

// expectRecords keeps the copy incomplete until it has reached watermark.
func (r *feedReplica) expectRecords(watermark wire.Watermark) {
	if watermark.After(r.expected) {
		r.expected = watermark
	}
}

func (r *Replicator) setUpstream(now monotonic.Time, replica *feedReplica, upstream overlay.Upstream) {
	previous := replica.upstream
	if upstream == previous {
		return
	}
	replica.upstream = upstream
	if previous.Link != upstream.Link {
		if previous.Link != nil {
			previous.Link.Send(link.Control, replica.key.AppendAs(nil, wire.TypeUnsubscribe))
		}
		if replica.key.Origin == replica.key.Site {
			requestSummaries(upstream.Link, replica.key.Site)
		}
		r.sendSubscribe(replica, upstream.Link)
	}
	r.resendReceipts(now, replica)
}

// sendSubscribe asks source, unless it is nil, for the missing records. Only the upstream keeps pushing.
func (r *Replicator) sendSubscribe(replica *feedReplica, source *link.Link) {
	if source != nil && !replica.isCopyingLocally() {
		request := wire.Subscribe{Key: replica.key, From: wire.GetWatermark(replica.feed), Once: source != replica.upstream.Link}
		source.Send(link.Control, request.Append(nil))
	}
}

func (r *Replicator) handleReset(now monotonic.Time, sender *peer, reset *wire.Reset) error {
	if err := sender.resetParts.completeReset(reset); err != nil {
		return err
	}
	switch replica := r.findReplica(reset.Key); {
	case replica == nil:
	case replica.isCopyingLocally():
		replica.needsSubscribe = true
	case !replica.continuesFrom(&reset.Base):
		r.resetReplica(now, replica, reset.Base, reset.Head, reset.PrefixHash)
	}
	return nil
}

// continuesFrom reports whether the copy needs no reset to take the records of a feed with base.
func (r *feedReplica) continuesFrom(base *feed.Base) bool {
	own := &r.feed.Base
	return base.Epoch < own.Epoch || base.Epoch == own.Epoch && max(r.feed.Head(), own.PurgedThrough) >= base.PurgedThrough
}

// resetReplica restarts a replica from base. It keeps the records if they
// have prefixHash, which is 0 or the hash that the source had in an earlier epoch.
func (r *Replicator) resetReplica(now monotonic.Time, replica *feedReplica, base feed.Base, head feed.Position, prefixHash feed.Hash) {
	current := replica.feed
	replica.local = localCopy{}
	if base.Epoch != current.Base.Epoch {
		r.reportWatermark(now, replica.key, wire.GetWatermark(current))
	}
	if prefixHash != 0 && prefixHash == current.GetHash() && current.Head() >= base.PurgedThrough && current.Err() == nil {
		replica.view.server.Suspend(now, replica.key.Origin)
		current.SetEpoch(base.Epoch)
		current.Base.Leases = base.Leases               // The own table may include records beyond the common prefix.
		r.sendSubscribe(replica, replica.upstream.Link) // It has started to send the whole feed.
	} else {
		r.config.Pages.logDiscard(replica)
		r.config.Pages.unloadFeed(now, replica)
		replica.feed = &feed.Feed{Base: base}
	}
	replica.loadAt, replica.isIndexing = max(head, base.PurgedThrough), false
	r.loadIfComplete(now, replica)
	r.wakeSubscribers(replica.key)
}

// reportWatermark tells the origin's ledger how far its feed had come in another epoch, which reveals a lost history.
func (r *Replicator) reportWatermark(now monotonic.Time, key wire.FeedKey, watermark wire.Watermark) {
	mayCall := r.config.Self.Role == identity.Gateway || key.Origin == r.config.Self.Site
	if watermark.Epoch == 0 || !mayCall || r.config.Directory.Get(key.Site) == nil || !watermark.After(r.watermarkReports[key].watermark) {
		return
	}
	if previous, found := r.watermarkReports[key]; found {
		previous.cancel()
	}
	isOpen := true
	cancel := r.config.Ledgers.ReportWatermark(now, key, watermark, func() {
		isOpen = false
		delete(r.watermarkReports, key)
	})
	if isOpen {
		r.watermarkReports[key] = watermarkReport{watermark: watermark, cancel: cancel}
	}
}

// watermarkReport is an unanswered report of a watermark.
type watermarkReport struct {
	watermark wire.Watermark
	cancel    func()
}

func (r *Replicator) loadIfComplete(now monotonic.Time, replica *feedReplica) {
	replica.view.progressAt = now
	if replica.isLoading() {
		return
	}
	replica.view.server.Load(now, replica.key.Origin, replica.feed, r.config.Pages.indexPager)
	replica.isIndexing = !replica.view.server.IsLoaded(replica.key.Origin)
	r.config.Pages.hasIndexingFeed = r.config.Pages.hasIndexingFeed || replica.isIndexing
	// While the feed was not loaded, the server has repeated no claims, and may have reported some before there was a replica.
	replica.needsResend = replica.needsResend || !replica.isIndexing
}

func (r *Replicator) handleRecords(now monotonic.Time, from *link.Link, records *wire.Records) error {
	replica := r.findReplica(records.Key)
	if replica == nil {
		return nil
	}
	current := replica.feed
	isContiguous := records.From.Epoch == current.Base.Epoch && records.From.Head <= current.Head() &&
		records.PurgedThrough <= max(current.Head(), current.Base.PurgedThrough)
	if !isContiguous || current.Base.Epoch == 0 || replica.isCopyingLocally() {
		if from == replica.upstream.Link && records.From.Epoch >= current.Base.Epoch {
			replica.expectRecords(wire.Watermark{Epoch: records.From.Epoch, Head: records.Head})
			replica.needsSubscribe = true
		}
		return nil
	}
	// A source that has purged less would fill the holes with messages whose Expire records no other source sends.
	if current.Head() < current.Base.PurgedThrough && records.PurgedThrough < current.Base.PurgedThrough {
		if from == replica.upstream.Link {
			replica.needsSubscribe, replica.nextSubscribeAt = true, now.Add(laggingUpstreamDelay)
		}
		return nil
	}
	replica.local = localCopy{}
	for _, entry := range records.Records {
		current.ShareValues(entry.Record)
		if needsRetention(replica.key, entry.Record) && entry.Record.Position > current.Head() {
			replica.view.server.NoteRetention(now, entry.Record.Header.Sender, records.Retentions)
		}
		isBacklog := records.Head > entry.Record.Position+maxLiveBacklog
		if !r.appendRecord(now, replica, entry.Record, relay.Arrival{Source: from, Payload: entry.Payload, IsBacklog: isBacklog}) {
			r.storeUnindexedPayload(from, entry)
		}
	}
	r.wakeSubscribers(records.Key)
	return nil
}

// storeUnindexedPayload handles the payload of a record that another source delivered first.
func (r *Replicator) storeUnindexedPayload(from *link.Link, entry wire.PushedRecord) {
	if header := entry.Record.Header; header != nil && len(entry.Payload) > 0 {
		if blob := r.config.Payloads.Store().Find(header.Digest); blob != nil {
			r.config.Payloads.Write(from, blob, 0, entry.Payload)
		}
	}
}

// appendRecord appends a record unless it is a duplicate, and reports whether it passed it to the server.
func (r *Replicator) appendRecord(now monotonic.Time, replica *feedReplica, record *feed.Record, arrival relay.Arrival) bool {
	if record.Position <= replica.feed.Head() {
		return false
	}
	defer paging.Recover() // advancePages handles the failure.
	wasLoading := replica.isLoading()
	purged := replica.feed.Append(record)
	r.config.Pages.sealPage(replica.feed)
	if wasLoading || replica.isIndexing {
		replica.view.server.AppendSuspended(replica.key.Origin, record, purged)
		if wasLoading {
			r.loadIfComplete(now, replica)
		}
		return false
	}
	if !arrival.IsBacklog {
		replica.trackReceipts(now, record)
		if record.Kind == feed.Publish && record.Header.Priority == message.Safety {
			r.lastSafetyAt = now
		}
	}
	replica.view.server.Append(now, replica.key.Origin, record, arrival, purged)
	return true
}

// GetLastSafetyTime returns the arrival of the last live safety message, or 0.
func (r *Replicator) GetLastSafetyTime() monotonic.Time { return r.lastSafetyAt }

// HasRecentSafetyMessage is that of the feed from the site of sender to this one.
func (r *Replicator) HasRecentSafetyMessage(sender message.Sender) bool {
	replica := r.views[0].replicas[sender.Site()]
	return replica != nil && replica.feed.HasRecentSafetyMessage(sender)
}
