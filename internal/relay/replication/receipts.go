package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/overlay"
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
func (v *siteView) ReportClaim(now monotonic.Time, claim *receipt.Claim, member memberset.Index, incarnation receipt.Incarnation, isUrgent bool) {
	replica := v.replicas[claim.Sender.Site()]
	// The ledger of another site would count the claim of a cloned device.
	if replica == nil || v.replicator.config.Directory.Get(v.site).Duplicates.Contains(member) {
		return
	}
	if replica.key.Origin != v.site {
		incarnation = 0
	}
	replica.receipts.AddClaim(claim, member, incarnation)
	v.replicator.scheduleReport(now, replica, isUrgent)
}

func (r *Replicator) handleFacts(now monotonic.Time, from *link.Link, facts wire.Facts) error {
	r.receiptFrameCount++
	if certificate := from.Peer(); certificate.Role != identity.Gateway && certificate.Site != facts.Key.Site {
		return fmt.Errorf("relay %s may not report receipts of site %s", certificate.Name, facts.Key.Site)
	}
	if ledger := r.config.Ledgers.FindHosted(facts.Key.Origin); ledger != nil && ledger.IsLeader() {
		ledger.MergeFacts(now, facts.Key.Site, facts.Facts, facts.IsUrgent)
	} else if replica := r.findReplica(facts.Key); replica != nil {
		for i := range facts.Facts {
			replica.receipts.AddFact(&facts.Facts[i])
		}
		r.scheduleReport(now, replica, facts.IsUrgent)
	}
	return nil
}

func (r *Replicator) scheduleReport(now monotonic.Time, replica *feedReplica, isUrgent bool) {
	if replica.reportAt == 0 {
		// Aligned reports of several feeds share one wake-up, and one datagram for each upstream.
		interval := monotonic.Time(r.getReportInterval(replica))
		replica.reportAt = now - now%interval + interval
		r.reporting = append(r.reporting, replica)
	}
	if isUrgent {
		replica.hasUrgentReceipts = true
		replica.reportAt = min(replica.reportAt, max(now, replica.urgentReportedAt.Add(urgentReportSpacing)))
	}
}

func (r *Replicator) getReportInterval(replica *feedReplica) time.Duration {
	switch upstream, site := replica.upstream.Link, r.config.Self.Site; {
	case upstream != nil && upstream.Peer().Site != site:
		return max(mergeInterval, wanReportSpacing*time.Duration(len(replica.view.replicaList)))
	case replica.key.Origin != site || r.config.Self.Role != identity.Gateway:
		return mergeInterval
	}
	return localReportInterval
}

// ForwardReceipts sends the merged receipts that are due to their upstreams.
func (r *Replicator) ForwardReceipts(now monotonic.Time) {
	r.reporting = slices.DeleteFunc(r.reporting, func(replica *feedReplica) bool {
		if now < replica.reportAt {
			return false
		}
		r.forwardBatch(now, replica)
		return true
	})
}

func (r *Replicator) getReportDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, replica := range r.reporting {
		deadline = min(deadline, replica.reportAt)
	}
	return deadline
}

// forwardBatch empties the batch of a replica. Without an upstream the facts are
// dropped, because they are all sent again when there is one.
func (r *Replicator) forwardBatch(now monotonic.Time, replica *feedReplica) {
	facts, isUrgent, class := replica.receipts.Take(), replica.hasUrgentReceipts, link.Normal
	replica.reportAt, replica.hasUrgentReceipts, replica.hasReported = 0, false, true
	if isUrgent {
		replica.urgentReportedAt, class = now, link.Safety
	}
	switch upstream, ledger := replica.upstream, r.config.Ledgers.FindHosted(replica.key.Origin); {
	case upstream.IsLocal && ledger != nil:
		ledger.MergeFacts(now, replica.key.Site, facts, isUrgent)
	case upstream.Link != nil && upstream.Link.QueuedBytes(class) < maxQueuedFactBytes:
		for chunk := range slices.Chunk(facts, maxFactsPerMessage) {
			r.scratch = wire.Facts{Key: replica.key, IsUrgent: isUrgent, Facts: chunk}.Append(r.scratch[:0])
			upstream.Link.Send(class, r.scratch)
		}
	}
}

// resendReceipts repeats the claims of this relay's devices and asks its
// subscribers to do the same, because the path to the ledger has changed.
func (r *Replicator) resendReceipts(now monotonic.Time, replica *feedReplica) {
	replica.needsResend = false
	if replica.upstream == (overlay.Upstream{}) || replica.feed.Head() == 0 && !replica.hasReported {
		return
	}
	replica.view.server.ReplayClaims(now, replica.key.Origin)
	for _, subscriber := range r.subscribers[replica.key] {
		if !subscriber.isOnce {
			subscriber.peer.link.Send(link.Control, replica.key.AppendAs(nil, wire.TypeResend))
		}
	}
}
