package replication

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A receipt for another site's safety message waits for a durable summary. A relay whose disk fails has another relay
// store it, and so does a gateway that serves the devices of another site. A site's relays fetch the copies on each new link.

// maxRelayCopyCount bounds the relays other than gateways that are asked to store one summary.
const maxRelayCopyCount = 4

// summaryCopies keeps the summaries of site in a server without feeds and sessions.
type summaryCopies struct {
	site   string
	server *relay.Server
}

// storeRequest is an unanswered StoreSummary.
type storeRequest struct {
	requester *link.Link
	key       wire.FeedKey
}

func (r *Replicator) findSummaryCopies(site string) *relay.Server {
	for _, copies := range r.summaryCopies {
		if copies.site == site {
			return copies.server
		}
	}
	return nil
}

// ensureSummaryStore returns the server whose summaries of site are written to the disk.
func (r *Replicator) ensureSummaryStore(now monotonic.Time, site string) *relay.Server {
	if site == r.config.Self.Site {
		return r.OwnServer()
	}
	server := r.findSummaryCopies(site)
	if server == nil {
		server = relay.NewServer(relay.Config{Site: site})
		server.Advance(now)
		r.summaryCopies = append(r.summaryCopies, summaryCopies{site, server})
	}
	return server
}

// cloneSummary returns a summary of server that stays valid, with its retentions.
func cloneSummary(server *relay.Server, summary *wire.SafetySummary) wire.SafetySummary {
	cloned := *server.AddRetentions(summary)
	cloned.LastSerials = maps.Clone(cloned.LastSerials)
	return cloned
}

func (r *Replicator) listSummaryCopies(site string) (summaries []wire.SafetySummary) {
	if server := r.findSummaryCopies(site); server != nil {
		for _, summary := range server.ListSummaries() {
			summaries = append(summaries, cloneSummary(server, summary))
		}
	}
	return summaries
}

// storeSummaryCopies follows the end of one write of the summaries, and adds the changed copies to the next.
func (r *Replicator) storeSummaryCopies(now monotonic.Time) {
	for _, view := range r.views[1:] {
		view.server.FinishSummaryWrite(now)
		for _, summary := range view.server.TakeChangedSummaries() {
			r.ensureSummaryStore(now, view.site).AdoptSummary(now, cloneSummary(view.server, summary))
			// The gateways of view.site may link only to the leader of this site.
			for _, neighbor := range r.peers {
				if r.isOwnGateway(neighbor) {
					neighbor.requestCopy(view.server, summary)
				}
			}
		}
	}
	for _, copies := range r.summaryCopies {
		copies.server.FinishSummaryWrite(now)
		for _, summary := range copies.server.TakeChangedSummaries() {
			// Two names of sites can exceed the length of a name in the log.
			digest := sha256.Sum256([]byte(summary.Key.Site + "/" + summary.Key.Origin))
			r.config.SummaryFiles.Put("/"+hex.EncodeToString(digest[:16]), copies.server.AddRetentions(summary).Append(nil))
		}
	}
	r.answerStoreRequests()
	if !r.config.SummaryFiles.IsWriting() {
		r.answerStoreRequests()
		for _, view := range r.views[1:] {
			view.server.FinishSummaryWrite(now)
		}
	}
}

func (r *Replicator) isOwnGateway(p *peer) bool {
	return p.link.Peer().Site == r.config.Self.Site && p.link.Peer().Role == identity.Gateway
}

// answerStoreRequests follows the end of a write, and assigns the queued requests to the next.
func (r *Replicator) answerStoreRequests() {
	for _, request := range r.writingStoreRequests {
		if r.byLink[request.requester] != nil {
			request.requester.Send(link.Control, request.key.AppendAs(nil, wire.TypeSummaryStored))
		}
	}
	r.writingStoreRequests, r.queuedStoreRequests = r.queuedStoreRequests, nil
}

// requestAwaitedCopies sends each summary that delays a claim to the relays of its site and to the voters of that site's ledger.
func (r *Replicator) requestAwaitedCopies() {
	for _, view := range r.views {
		awaited := view.server.ListAwaitedSummaries()
		if len(awaited) == 0 {
			continue
		}
		voters, relayCount := r.config.Ledgers.ListVoterLinks(view.site), 0
		for _, neighbor := range r.peers {
			certificate := neighbor.link.Peer()
			isEligible := certificate.Site == view.site || r.isOwnGateway(neighbor) || slices.Contains(voters, neighbor.link)
			if !isEligible || !neighbor.link.IsResponsive() {
				continue
			}
			if certificate.Role != identity.Gateway {
				if relayCount++; relayCount > maxRelayCopyCount {
					continue
				}
			}
			for _, summary := range awaited {
				neighbor.requestCopy(view.server, summary)
			}
		}
	}
}

// hasSummaryTargets reports whether summary, which may be nil, names a message for some member.
func hasSummaryTargets(summary *wire.SafetySummary) bool {
	if summary == nil {
		return false
	}
	for _, serials := range summary.LastSerials {
		for _, last := range serials {
			if !last.Members.IsEmpty() {
				return true
			}
		}
	}
	return false
}

// syncSummaryCopies requests and sends updates of the copies, which have no feed and would otherwise miss the expiry of a message.
// Updates pass from the gateways of the summarized site to those that they link to, and from there to the other gateways of that site.
func (r *Replicator) syncSummaryCopies() {
	for _, neighbor := range r.peers {
		certificate := neighbor.link.Peer()
		if certificate.Role != identity.Gateway {
			continue
		}
		isOwnGateway := r.isOwnGateway(neighbor)
		if !isOwnGateway && neighbor.summarySites[r.config.Self.Site] {
			for _, summary := range r.OwnServer().ListSummaries() {
				r.updateSummary(neighbor, summary)
			}
		}
		for _, copies := range r.summaryCopies {
			if !isOwnGateway && certificate.Site != copies.site {
				continue
			}
			summaries := copies.server.ListSummaries()
			if !slices.Contains(neighbor.copyUpdateSites, copies.site) && slices.ContainsFunc(summaries, hasSummaryTargets) {
				neighbor.copyUpdateSites = append(neighbor.copyUpdateSites, copies.site)
				requestSummaries(neighbor.link, copies.site)
			}
			for _, summary := range summaries {
				if isOwnGateway && neighbor.summarySites[copies.site] && summary.Watermark.After(neighbor.summaryWatermarks[summary.Key]) {
					neighbor.summaryWatermarks[summary.Key] = summary.Watermark
					neighbor.link.Send(feedClass, copies.server.AddRetentions(summary).Append(nil))
				}
			}
		}
	}
}

// updateSummaryCopy replaces an older copy of summary, unless that names no message.
func (r *Replicator) updateSummaryCopy(now monotonic.Time, summary wire.SafetySummary) {
	if server := r.findSummaryCopies(summary.Key.Site); server != nil && hasSummaryTargets(server.FindSummary(summary.Key.Origin)) {
		summary.LastSerials = maps.Clone(summary.LastSerials)
		server.AdoptSummary(now, summary)
	}
}

// requestCopy has no effect while the relay has an unconfirmed copy of that feed's summary.
func (p *peer) requestCopy(server *relay.Server, summary *wire.SafetySummary) {
	if _, isRequested := p.unconfirmedCopies[summary.Key]; !isRequested {
		cloned := cloneSummary(server, summary)
		p.unconfirmedCopies[summary.Key] = cloned
		p.link.Send(feedClass, cloned.AppendAs(nil, wire.TypeStoreSummary))
	}
}

func (r *Replicator) handleStoreSummary(now monotonic.Time, sender *peer, summary wire.SafetySummary) error {
	key := summary.Key
	if key.Site != r.config.Self.Site && (r.config.Self.Role != identity.Gateway || r.config.Directory.Get(key.Site) == nil) {
		return fmt.Errorf("relay %s stores no summaries for site %s", r.config.Self.Name, key.Site)
	}
	stored := summary
	stored.LastSerials = maps.Clone(summary.LastSerials)
	if err := r.handleSummary(now, sender, summary); err != nil {
		return err
	}
	r.ensureSummaryStore(now, key.Site).AdoptSummary(now, stored)
	// While the disk fails, the queue keeps at most one request for each open link and feed.
	request := storeRequest{sender.link, key}
	r.queuedStoreRequests = append(slices.DeleteFunc(r.queuedStoreRequests, func(queued storeRequest) bool {
		return queued == request || r.byLink[queued.requester] == nil
	}), request)
	return nil
}

func (r *Replicator) handleSummaryStored(now monotonic.Time, sender *peer, key wire.FeedKey) {
	stored, isRequested := sender.unconfirmedCopies[key]
	delete(sender.unconfirmedCopies, key)
	view := r.findView(key.Site)
	if !isRequested || view == nil {
		return
	}
	view.server.ConfirmSummaryCopy(now, key.Origin, stored.LastSerials)
	if latest := view.server.FindSummary(key.Origin); key.Site != r.config.Self.Site && r.isOwnGateway(sender) && latest != nil && latest.Watermark.After(stored.Watermark) {
		sender.requestCopy(view.server, latest)
	}
}
