package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxFactsPerMessage keeps a Facts message under the link's limit.
	maxFactsPerMessage = 128
	// maxQueuedFactBytes bounds the facts that wait on a link. The replay repairs what is dropped.
	maxQueuedFactBytes = 4 << 20
)

// receiptQueue merges the receipts of one urgency.
type receiptQueue struct {
	batch receipt.Batch
	// replaced has the indexes whose claims in batch may be those of a former member. The replay repeats those of the successor.
	replaced memberset.Set
	// dueAt is when batch must be forwarded, unless it is empty.
	dueAt, reportedAt monotonic.Time
}

func (q *receiptQueue) getDeadline() monotonic.Time {
	if q.batch.IsEmpty() {
		return monotonic.Never
	}
	return q.dueAt
}

// getReportDeadline returns Never unless the replica is in Replicator.reporting.
func (r *feedReplica) getReportDeadline() monotonic.Time {
	return min(r.urgentReceipts.getDeadline(), r.ordinaryReceipts.getDeadline())
}

func (r *feedReplica) trackReceipts(now monotonic.Time, record *feed.Record) {
	if record.Kind != feed.Publish || record.Header.Priority != message.Safety {
		return
	}
	r.deliveredBarrier.addMessage(now, record)
	if record.Header.Sender == zonestate.GetStateSender(r.key.Origin) {
		r.appliedBarrier.addMessage(now, record)
	}
}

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
	r := v.replicator
	r.claimant = r.claimant[:0]
	r.claimant.Add(member)
	r.scheduleReport(now, replica, claim, r.claimant, isUrgent).AddClaim(claim, member, incarnation)
}

func (r *Replicator) handleFacts(now monotonic.Time, from *link.Link, facts wire.Facts) error {
	r.receiptFrameCount++
	if certificate := from.Peer(); certificate.Role != identity.Gateway && certificate.Site != facts.Key.Site {
		return fmt.Errorf("relay %s may not report receipts of site %s", certificate.Name, facts.Key.Site)
	}
	site := r.config.Directory.Get(facts.Key.Site)
	if site == nil {
		return nil
	}
	facts.Facts = r.byLink[from].omitConflicts(site, facts.Facts)
	replica, ledger := r.findReplica(facts.Key), r.config.Ledgers.FindHosted(facts.Key.Origin)
	// The leader's own barrier merges the urgent reports of the relays.
	needsBarrier := facts.IsUrgent && replica != nil && replica.upstream.IsLocal
	if ledger != nil && ledger.IsLeader() && !needsBarrier {
		r.mergeFacts(now, ledger, facts.Key.Site, facts.Facts, facts.IsUrgent)
	} else if replica != nil {
		for i := range facts.Facts {
			fact := &facts.Facts[i]
			r.scheduleReport(now, replica, &fact.Claim, fact.Members, facts.IsUrgent).AddFact(fact)
		}
	}
	return nil
}

// scheduleReport returns the batch to which the caller must add the claim of members.
func (r *Replicator) scheduleReport(now monotonic.Time, replica *feedReplica, claim *receipt.Claim, members memberset.Set, isUrgent bool) *receipt.Batch {
	replica.view.markReplacedClaims()
	if replica.getReportDeadline() == monotonic.Never {
		r.reporting = append(r.reporting, replica)
	}
	barrier, urgent, ordinary := &replica.deliveredBarrier, &replica.urgentReceipts, &replica.ordinaryReceipts
	if claim.Outcome == receipt.Applied {
		barrier = &replica.appliedBarrier
	}
	dueAt := monotonic.Never
	if claim.Outcome != receipt.Skipped { // The barrier still awaits the receipt.
		dueAt = barrier.addClaim(now, claim, members, isUrgent)
	}
	if dueAt != monotonic.Never {
		urgent.dueAt = min(urgent.getDeadline(), max(dueAt, urgent.reportedAt.Add(urgentReportSpacing)))
		return &urgent.batch
	}
	if ordinary.batch.IsEmpty() {
		// Aligned reports of several feeds share one wake-up, and one datagram for each upstream.
		interval := monotonic.Time(r.getReportInterval(replica))
		ordinary.dueAt = now - now%interval + interval
		if now < urgent.reportedAt.Add(urgentActivityTimeout) {
			ordinary.dueAt = max(ordinary.dueAt, ordinary.reportedAt.Add(localReportSpacing))
		}
	}
	return &ordinary.batch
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
		if now >= replica.urgentReceipts.getDeadline() {
			r.forwardQueue(now, replica, &replica.urgentReceipts, link.Safety)
			r.forwardQueue(now, replica, &replica.ordinaryReceipts, link.Safety)
		} else if now >= replica.ordinaryReceipts.getDeadline() {
			r.forwardQueue(now, replica, &replica.ordinaryReceipts, link.Normal)
		}
		return replica.getReportDeadline() == monotonic.Never
	})
}

func (r *Replicator) getReportDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, replica := range r.reporting {
		deadline = min(deadline, replica.getReportDeadline())
	}
	return deadline
}

// forwardQueue empties a queue of replica. Without an upstream the facts are
// dropped, because they are all sent again when there is one.
func (r *Replicator) forwardQueue(now monotonic.Time, replica *feedReplica, queue *receiptQueue, class link.Class) {
	if queue.batch.IsEmpty() {
		return
	}
	replica.view.markReplacedClaims()
	facts, isUrgent := omitMembers(queue.batch.Take(), queue.replaced), queue == &replica.urgentReceipts
	queue.reportedAt, queue.replaced, replica.hasReported = now, nil, true
	switch upstream, ledger := replica.upstream, r.config.Ledgers.FindHosted(replica.key.Origin); {
	case upstream.IsLocal && ledger != nil:
		r.mergeFacts(now, ledger, replica.key.Site, facts, isUrgent)
	case upstream.Link != nil && upstream.Link.QueuedBytes(class) < maxQueuedFactBytes:
		if neighbor := r.byLink[upstream.Link]; neighbor != nil {
			if announcement := neighbor.takeFingerprints(r.config.Directory.Get(replica.key.Site), class, facts); announcement != nil {
				sendMessage(upstream.Link, class, announcement.Append(nil), isUrgent)
			}
		}
		for chunk := range slices.Chunk(facts, maxFactsPerMessage) {
			r.scratch = wire.Facts{Key: replica.key, IsUrgent: isUrgent, Facts: chunk}.Append(r.scratch[:0])
			sendMessage(upstream.Link, class, r.scratch, isUrgent)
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
