package replication

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Feeds are kept in memory, so a site whose relays all restart without the WAN has none from other sites.
// Each relay therefore stores a wire.SafetySummary of each such feed, and asks its neighbors for theirs.

// AdoptStoredSummary passes one content of Config.SummaryFiles to the server that stores it.
func (r *Replicator) AdoptStoredSummary(data []byte) error {
	now := r.findView(r.config.Self.Site).createdAt
	return wire.Handle(data, wire.ReadSafetySummary, func(summary wire.SafetySummary) error {
		server := r.ensureSummaryStore(now, summary.Key.Site)
		server.AdoptSummary(now, summary)
		server.TakeChangedSummaries() // It is on the disk already.
		server.FinishSummaryWrite(now)
		return nil
	})
}

// storeSummaries starts a write of the changed summaries. Changes during one write share the next.
func (r *Replicator) storeSummaries(now monotonic.Time) monotonic.Time {
	files := r.config.SummaryFiles
	isOverdue := files.IsWriting() && now >= r.summaryWriteDeadline
	if files.Err() != nil || isOverdue {
		r.requestAwaitedCopies()
	}
	for _, copies := range r.summaryCopies {
		copies.server.Advance(now)
	}
	if !files.IsWriting() {
		r.summaryWriteDeadline = now.Add(summaryWriteTimeout)
		r.OwnServer().FinishSummaryWrite(now)
		for _, summary := range r.OwnServer().TakeChangedSummaries() {
			files.Put(summary.Key.Origin, r.OwnServer().AddRetentions(summary).Append(nil))
			r.announceSummary(summary)
		}
		r.storeSummaryCopies(now)
	}
	if files.IsWriting() && !isOverdue {
		return min(files.Advance(now), r.summaryWriteDeadline)
	}
	return files.Advance(now)
}

// requestSummaries asks source, unless it is nil, for the summaries of site that it has or later adopts.
func requestSummaries(source *link.Link, site string) {
	if source != nil {
		source.Send(link.Control, wire.SummaryRequest{Site: site}.Append(nil))
	}
}

// handleSummaryRequest sends on feedClass, so the summaries precede any status that makes the subscriber current.
func (r *Replicator) handleSummaryRequest(subscriber *peer, site string) error {
	if !subscriber.mayReplicate(site) {
		return fmt.Errorf("relay %s may not request the summaries of site %s", subscriber.link.Peer().Name, site)
	}
	if r.config.Directory.Get(site) == nil {
		return nil
	}
	subscriber.summarySites[site] = true
	for _, summary := range r.listSummaries(site) {
		r.sendSummary(subscriber, summary)
	}
	for _, summary := range r.listSummaryCopies(site) {
		subscriber.link.Send(feedClass, summary.Append(nil))
	}
	return nil
}

func (r *Replicator) listSummaries(site string) []*wire.SafetySummary {
	if view := r.findView(site); view != nil {
		return view.server.ListSummaries()
	}
	return nil
}

func (r *Replicator) sendSummary(p *peer, summary *wire.SafetySummary) {
	summary = r.findView(summary.Key.Site).server.AddRetentions(summary)
	p.summaryWatermarks[summary.Key] = summary.Watermark
	p.link.Send(feedClass, summary.Append(nil))
}

// updateSummary sends a changed summary to a gateway that takes the feed from elsewhere. After a pause, or while
// the WAN subscriber changes, that gateway would otherwise report devices as current that lack a message of this summary.
func (r *Replicator) updateSummary(p *peer, summary *wire.SafetySummary) {
	isUpdatable := p.link.Peer().Role == identity.Gateway && p.summarySites[summary.Key.Site] && p.subscriptions[summary.Key] == nil
	if isUpdatable && summary.Watermark.After(p.summaryWatermarks[summary.Key]) {
		r.sendSummary(p, summary)
	}
}

// announceSummary updates the other gateways if the feed of summary enters the site here.
func (r *Replicator) announceSummary(summary *wire.SafetySummary) {
	replica := r.findReplica(summary.Key)
	if replica == nil || replica.upstream.Link != nil && replica.upstream.Link.Peer().Site == summary.Key.Site {
		return
	}
	for _, neighbor := range r.peers {
		r.updateSummary(neighbor, summary)
	}
}

func (r *Replicator) handleSummary(now monotonic.Time, sender *peer, summary wire.SafetySummary) error {
	if !sender.mayReplicate(summary.Key.Site) {
		return fmt.Errorf("relay %s may not summarize a feed for site %s", sender.link.Peer().Name, summary.Key.Site)
	}
	r.updateSummaryCopy(now, summary)
	if view := r.findView(summary.Key.Site); view == nil || !view.server.AdoptSummary(now, summary) {
		return nil
	}
	summary.Retentions = nil
	for _, neighbor := range r.peers {
		if neighbor != sender && neighbor.summarySites[summary.Key.Site] {
			r.sendSummary(neighbor, &summary)
		}
	}
	return nil
}

// reportSummaryEpochs tells a ledger of a summary from a later epoch than its feed's. A ledger that has
// lost its history then moves past that epoch. Until then the summary would keep devices from being current.
func (r *Replicator) reportSummaryEpochs(now monotonic.Time) {
	for _, view := range r.views {
		for _, summary := range view.server.ListSummaries() {
			if replica := view.replicas[summary.Key.Origin]; replica != nil && replica.isComplete() && summary.Watermark.Epoch > replica.feed.Base.Epoch {
				r.reportWatermark(now, summary.Key, summary.Watermark)
			}
		}
	}
}
