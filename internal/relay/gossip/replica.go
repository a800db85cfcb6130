package gossip

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// replica is this relay's copy of one feed. It is kept in memory only: after a
// restart it is copied again from a neighbor, and the payloads are still on disk.
type replica struct {
	view *view
	key  wire.FeedKey
	feed *feed.Feed
	// loadAt is the position from which the copy is complete enough to serve devices.
	loadAt feed.Position
	// dropped is the upstream's head when its records last did not continue the copy. It assumes that this relay has them.
	dropped wire.Watermark
	// Through sharedThrough, the records are those of sharedFeed, which belongs to a ledger on this node.
	sharedFeed    *feed.Feed
	sharedThrough feed.Position

	// upstream pushes the records and receives the receipts.
	upstream                    router.Leader
	needsSubscribe, needsResend bool
	missing                     missingRecords

	receipts receipt.Batch
	// reportAt is when receipts must be forwarded. It is 0 while the replica is not in Gossip.reporting.
	reportAt, urgentReportedAt monotonic.Time
	hasUrgentReceipts          bool
}

func newReplica(served *view, origin string) *replica {
	return &replica{view: served, key: wire.FeedKey{Site: served.site, Origin: origin}, feed: &feed.Feed{}}
}

func (r *replica) isLoading() bool { return r.feed.Head() < r.loadAt }

// isComplete reports whether the copy is loaded, and has every record that the upstream has sent.
func (r *replica) isComplete() bool {
	return r.view.server.IsLoaded(r.key.Origin) && !r.dropped.After(wire.GetWatermark(r.feed))
}

func (g *Gossip) setUpstream(now monotonic.Time, changed *replica, upstream router.Leader) {
	previous := changed.upstream
	if upstream == previous {
		return
	}
	changed.upstream = upstream
	if previous.Link != upstream.Link {
		if previous.Link != nil {
			previous.Link.Send(link.Control, changed.key.AppendAs(nil, wire.TypeUnsubscribe))
		}
		if changed.key.Origin == changed.key.Site {
			requestSummaries(upstream.Link, changed.key.Site)
		}
		g.sendSubscribe(changed, upstream.Link)
	}
	g.resendReceipts(now, changed)
}

// sendSubscribe asks source, unless it is nil, for the missing records. Only the upstream keeps pushing.
func (g *Gossip) sendSubscribe(needed *replica, source *link.Link) {
	if source != nil {
		request := wire.Subscribe{Key: needed.key, From: wire.GetWatermark(needed.feed), Once: source != needed.upstream.Link}
		source.Send(link.Control, request.Append(nil))
	}
}

// resetReplica restarts a replica from base, unless it can continue without that.
func (g *Gossip) resetReplica(now monotonic.Time, restarted *replica, base feed.Base, head feed.Position) {
	current := restarted.feed
	isCovered := max(current.Head(), current.Base.PurgedThrough) >= base.PurgedThrough
	if base.Epoch < current.Base.Epoch || base.Epoch == current.Base.Epoch && isCovered {
		return
	}
	if base.Epoch != current.Base.Epoch {
		g.reportWatermark(now, restarted.key, wire.GetWatermark(current))
	}
	restarted.view.server.Unload(now, restarted.key.Origin)
	restarted.sharedFeed = nil
	restarted.feed, restarted.loadAt = &feed.Feed{Base: base}, max(head, base.PurgedThrough)
	g.loadIfComplete(now, restarted)
	g.wakeSubscribers(restarted.key)
}

// reportWatermark tells the origin's ledger how far its feed had come in another epoch, which reveals a lost history.
func (g *Gossip) reportWatermark(now monotonic.Time, key wire.FeedKey, watermark wire.Watermark) {
	mayCall := g.config.Self.Role == identity.Gateway || key.Origin == g.config.Self.Site
	if watermark.Epoch == 0 || !mayCall || g.config.Directory.Get(key.Site) == nil || !watermark.After(g.witnessCalls[key].watermark) {
		return
	}
	if previous, found := g.witnessCalls[key]; found {
		previous.cancel()
	}
	request := &ledger.Request{FeedWitness: &ledger.FeedWitness{Site: key.Site, Epoch: watermark.Epoch, Head: watermark.Head}}
	isOpen := true
	cancel := g.config.Router.Call(now, key.Origin, request, func(*ledger.Response) {
		isOpen = false
		delete(g.witnessCalls, key)
	})
	if isOpen {
		g.witnessCalls[key] = witnessCall{watermark: watermark, cancel: cancel}
	}
}

// witnessCall is an unanswered report of a watermark.
type witnessCall struct {
	watermark wire.Watermark
	cancel    func()
}

func (g *Gossip) loadIfComplete(now monotonic.Time, copied *replica) {
	copied.view.progressAt = now
	if !copied.isLoading() {
		copied.view.server.Load(now, copied.key.Origin, copied.feed)
	}
}

func (g *Gossip) handleRecords(now monotonic.Time, from *link.Link, records *wire.Records) error {
	extended := g.findReplica(records.Key)
	if extended == nil {
		return nil
	}
	current := extended.feed
	isContiguous := records.From.Epoch == current.Base.Epoch && records.From.Head <= current.Head() &&
		records.PurgedThrough <= max(current.Head(), current.Base.PurgedThrough)
	if !isContiguous || current.Base.Epoch == 0 {
		if from == extended.upstream.Link && records.From.Epoch >= current.Base.Epoch {
			extended.dropped, extended.needsSubscribe = wire.Watermark{Epoch: records.From.Epoch, Head: records.Head}, true
		}
		return nil
	}
	for _, pushed := range records.Records {
		current.ShareValues(pushed.Record)
		isBacklog := records.Head > pushed.Record.Position+maxLiveBacklog
		if !g.appendRecord(now, extended, pushed.Record, relay.Arrival{Source: from, Payload: pushed.Payload, IsBacklog: isBacklog}) {
			g.storeUnindexedPayload(from, pushed)
		}
	}
	g.wakeSubscribers(records.Key)
	return nil
}

// storeUnindexedPayload handles the payload of a record that another source delivered first.
func (g *Gossip) storeUnindexedPayload(from *link.Link, pushed wire.PushedRecord) {
	if header := pushed.Record.Header; header != nil && len(pushed.Payload) > 0 {
		if blob := g.config.Payloads.Store().Find(header.Digest); blob != nil {
			g.config.Payloads.Write(from, blob, 0, pushed.Payload)
		}
	}
}

// appendRecord appends a record unless it is a duplicate, and reports whether it passed it to the server.
func (g *Gossip) appendRecord(now monotonic.Time, extended *replica, record *feed.Record, arrival relay.Arrival) bool {
	if record.Position <= extended.feed.Head() {
		return false
	}
	wasLoading := extended.isLoading()
	purged := extended.feed.Append(record)
	if wasLoading {
		g.loadIfComplete(now, extended)
		return false
	}
	extended.view.server.Append(now, extended.key.Origin, record, arrival, purged)
	return true
}

// shareRecords swaps records that a neighbor pushed for those of source, so that a voter holds each only once.
// After a restart, it takes several calls.
func (r *replica) shareRecords(source *feed.Feed) {
	const maxRecordCount = 4096
	if source.Base.Epoch != r.feed.Base.Epoch {
		return
	}
	if source != r.sharedFeed {
		r.sharedFeed, r.sharedThrough = source, 0
	}
	records := source.GetRecordsAfter(r.sharedThrough)
	for _, record := range records[:min(len(records), maxRecordCount)] {
		if r.sharedThrough = record.Position; r.feed.ReplaceRecord(record) {
			r.view.server.ReplaceRecord(record)
		}
	}
}

// copyFromLedger brings a replica up to date with a ledger on this node. A
// follower's feed is as valid as the leader's, because it holds committed records only.
func (g *Gossip) copyFromLedger(now monotonic.Time, key wire.FeedKey) {
	defer g.wakeSubscribers(key)
	extended, hosted := g.findReplica(key), g.config.Router.FindReplica(key.Origin)
	if extended == nil || hosted == nil {
		return
	}
	source := hosted.Feed(key.Site)
	defer extended.shareRecords(source)
	if !wire.GetWatermark(source).After(wire.GetWatermark(extended.feed)) {
		return
	}
	if source.Base.Epoch > extended.feed.Base.Epoch || source.Base.PurgedThrough > extended.feed.Head() {
		g.resetReplica(now, extended, source.Base.Clone(), source.Head())
	}
	for _, record := range source.GetRecordsAfter(extended.feed.Head()) {
		g.appendRecord(now, extended, record, relay.Arrival{IsBacklog: source.Head() > record.Position+maxLiveBacklog})
	}
}
