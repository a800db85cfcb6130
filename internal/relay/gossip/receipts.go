package gossip

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// urgentReportSpacing is the least time between two urgent reports on one feed. The first is not delayed.
	urgentReportSpacing = time.Millisecond
	// A gateway reports other receipts of its own site's feed every localReportInterval. All the rest wait for mergeInterval.
	localReportInterval = 10 * time.Millisecond
	mergeInterval       = 40 * time.Millisecond
	// wanReportSpacing times the number of sites is the least interval over the WAN, so a ledger gets at most 1,000 such reports/s.
	wanReportSpacing = time.Millisecond
	// replayInterval is the period at which a relay repeats all claims of its devices.
	replayInterval = 2 * time.Second
	// maxFactsPerMessage keeps a Facts message under the link's limit.
	maxFactsPerMessage = 128
	// maxQueuedFactBytes bounds the facts that wait on a link. The replay repairs what is dropped.
	maxQueuedFactBytes = 4 << 20
)

// ReportClaim implements relay.Upstream.
func (v *view) ReportClaim(now monotonic.Time, claim *receipt.Claim, member memberset.Index, incarnation receipt.Incarnation, isUrgent bool) {
	reported := v.replicas[claim.Sender.Site()]
	if reported == nil {
		return
	}
	if reported.key.Origin != v.site {
		incarnation = 0
	}
	reported.receipts.AddClaim(claim, member, incarnation)
	v.gossip.scheduleReport(now, reported, isUrgent)
}

// Register implements relay.Upstream.
func (v *view) Register(now monotonic.Time, member memberset.Index, request wire.Register, capabilities *identity.Capabilities,
	resolved []message.ID, respond func(wire.Registered),
) (cancel func()) {
	register := &ledger.Register{Member: member, Nonce: request.Nonce, Expected: request.Expected, Capabilities: *capabilities, Resolved: resolved}
	return v.gossip.config.Router.Call(now, v.site, &ledger.Request{Register: register}, func(response *ledger.Response) {
		if response.Registered != nil {
			respond(*response.Registered)
		} else if err := response.Err; err != nil && (err.Code == ledger.Unavailable || err.Code == ledger.Overloaded) {
			// A rejection makes the device repeat its request.
			respond(wire.Registered{Incarnation: request.Expected})
		}
	})
}

func (g *Gossip) handleFacts(now monotonic.Time, from *link.Link, facts wire.Facts) error {
	g.receiptFrameCount++
	if certificate := from.Peer(); certificate.Role != identity.Gateway && certificate.Site != facts.Key.Site {
		return fmt.Errorf("relay %s may not report receipts of site %s", certificate.Name, facts.Key.Site)
	}
	if hosted := g.config.Router.FindReplica(facts.Key.Origin); hosted != nil && hosted.IsLeader() {
		hosted.MergeFacts(now, facts.Key.Site, facts.Facts, facts.IsUrgent)
	} else if reported := g.findReplica(facts.Key); reported != nil {
		for i := range facts.Facts {
			reported.receipts.AddFact(&facts.Facts[i])
		}
		g.scheduleReport(now, reported, facts.IsUrgent)
	}
	return nil
}

func (g *Gossip) scheduleReport(now monotonic.Time, reported *replica, isUrgent bool) {
	if reported.reportAt == 0 {
		// Aligned reports of several feeds share one wake-up, and one datagram for each upstream.
		interval := monotonic.Time(g.getReportInterval(reported))
		reported.reportAt = now - now%interval + interval
		g.reporting = append(g.reporting, reported)
	}
	if isUrgent {
		reported.hasUrgentReceipts = true
		reported.reportAt = min(reported.reportAt, max(now, reported.urgentReportedAt.Add(urgentReportSpacing)))
	}
}

func (g *Gossip) getReportInterval(reported *replica) time.Duration {
	switch upstream, site := reported.upstream.Link, g.config.Self.Site; {
	case upstream != nil && upstream.Peer().Site != site:
		return max(mergeInterval, wanReportSpacing*time.Duration(len(reported.view.replicaList)))
	case reported.key.Origin != site || g.config.Self.Role != identity.Gateway:
		return mergeInterval
	}
	return localReportInterval
}

// ForwardReceipts sends the merged receipts that are due to their upstreams.
func (g *Gossip) ForwardReceipts(now monotonic.Time) {
	g.reporting = slices.DeleteFunc(g.reporting, func(reported *replica) bool {
		if now < reported.reportAt {
			return false
		}
		g.forwardBatch(now, reported)
		return true
	})
}

func (g *Gossip) getReportDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, reported := range g.reporting {
		deadline = min(deadline, reported.reportAt)
	}
	return deadline
}

// forwardBatch empties the batch of a replica. Without an upstream the facts are
// dropped, because they are all sent again when there is one.
func (g *Gossip) forwardBatch(now monotonic.Time, reported *replica) {
	facts, isUrgent, class := reported.receipts.Take(), reported.hasUrgentReceipts, link.Normal
	reported.reportAt, reported.hasUrgentReceipts = 0, false
	if isUrgent {
		reported.urgentReportedAt, class = now, link.Safety
	}
	switch upstream := reported.upstream; {
	case upstream.Replica != nil:
		upstream.Replica.MergeFacts(now, reported.key.Site, facts, isUrgent)
	case upstream.Link != nil && upstream.Link.QueuedBytes(class) < maxQueuedFactBytes:
		for chunk := range slices.Chunk(facts, maxFactsPerMessage) {
			g.scratch = wire.Facts{Key: reported.key, IsUrgent: isUrgent, Facts: chunk}.Append(g.scratch[:0])
			upstream.Link.Send(class, g.scratch)
		}
	}
}

// resendReceipts repeats the claims of this relay's devices and asks its
// subscribers to do the same, because the path to the ledger has changed.
func (g *Gossip) resendReceipts(now monotonic.Time, changed *replica) {
	changed.needsResend = false
	if changed.upstream == (router.Leader{}) || changed.feed.Head() == 0 {
		return
	}
	changed.view.server.ReplayClaims(now, changed.key.Origin)
	for _, subscriber := range g.subscribers[changed.key] {
		if !subscriber.isOnce {
			subscriber.peer.link.Send(link.Control, changed.key.AppendAs(nil, wire.TypeResend))
		}
	}
}
