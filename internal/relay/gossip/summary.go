package gossip

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Feeds are kept in memory, so a site whose relays all restart without the WAN has none from other sites.
// Each relay therefore stores a wire.SafetySummary of each such feed, and asks its neighbors for theirs.

// AdoptStoredSummary passes one content of Config.SummaryFiles to the server of the relay's own site.
func (g *Gossip) AdoptStoredSummary(data []byte) error {
	return wire.Handle(data, wire.ReadSafetySummary, func(stored wire.SafetySummary) error {
		g.OwnServer().AdoptSummary(stored)
		g.OwnServer().TakeChangedSummaries() // It is on the disk already.
		return nil
	})
}

// storeSummaries starts a write of the changed summaries. Changes during one write share the next.
func (g *Gossip) storeSummaries(now monotonic.Time) monotonic.Time {
	files := g.config.SummaryFiles
	if !files.IsWriting() {
		for _, changed := range g.OwnServer().TakeChangedSummaries() {
			files.Put(changed.Key.Origin, changed.Append(nil))
			g.announceSummary(changed)
		}
	}
	return files.Advance(now)
}

// requestSummaries asks source, unless it is nil, for the summaries of site that it has or later adopts.
func requestSummaries(source *link.Link, site string) {
	if source != nil {
		source.Send(link.Control, wire.Subscribe{Key: wire.FeedKey{Site: site}}.Append(nil))
	}
}

// sendSummaries answers requestSummaries. On feedClass they precede any status that makes the subscriber current.
func (g *Gossip) sendSummaries(subscriber *peer, site string) {
	if g.config.Directory.Get(site) == nil {
		return
	}
	subscriber.summarySites[site] = true
	for _, summary := range g.listSummaries(site) {
		subscriber.sendSummary(summary)
	}
}

func (g *Gossip) listSummaries(site string) []*wire.SafetySummary {
	if served := g.findView(site); served != nil {
		return served.server.ListSummaries()
	}
	return nil
}

func (p *peer) sendSummary(summary *wire.SafetySummary) {
	p.summaryWatermarks[summary.Key] = summary.Watermark
	p.link.Send(feedClass, summary.Append(nil))
}

// updateSummary sends a changed summary to a gateway that takes the feed from elsewhere. After a pause, or while
// the border changes, that gateway would otherwise report devices as current that lack a message of this summary.
func (p *peer) updateSummary(summary *wire.SafetySummary) {
	isUpdatable := p.link.Peer().Role == identity.Gateway && p.summarySites[summary.Key.Site] && p.subscriptions[summary.Key] == nil
	if isUpdatable && summary.Watermark.After(p.summaryWatermarks[summary.Key]) {
		p.sendSummary(summary)
	}
}

// announceSummary updates the other gateways if the feed of summary enters the site here.
func (g *Gossip) announceSummary(summary *wire.SafetySummary) {
	copied := g.findReplica(summary.Key)
	if copied == nil || copied.upstream.Link != nil && copied.upstream.Link.Peer().Site == summary.Key.Site {
		return
	}
	for _, neighbor := range g.peers {
		neighbor.updateSummary(summary)
	}
}

func (g *Gossip) handleSummary(sender *peer, summary wire.SafetySummary) error {
	if !sender.mayReplicate(summary.Key.Site) {
		return fmt.Errorf("relay %s may not summarize a feed for site %s", sender.link.Peer().Name, summary.Key.Site)
	}
	if served := g.findView(summary.Key.Site); served == nil || !served.server.AdoptSummary(summary) {
		return nil
	}
	for _, neighbor := range g.peers {
		if neighbor != sender && neighbor.summarySites[summary.Key.Site] {
			neighbor.sendSummary(&summary)
		}
	}
	return nil
}

// reportSummaryEpochs tells a ledger of a summary from a later epoch than its feed's. A ledger that has
// lost its history then moves past that epoch. Until then the summary would keep devices from being current.
func (g *Gossip) reportSummaryEpochs(now monotonic.Time) {
	for _, served := range g.views {
		for _, summary := range served.server.ListSummaries() {
			if copied := served.replicas[summary.Key.Origin]; copied != nil && copied.isComplete() && summary.Watermark.Epoch > copied.feed.Base.Epoch {
				g.reportWatermark(now, summary.Key, summary.Watermark)
			}
		}
	}
}
