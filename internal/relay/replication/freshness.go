package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// sitePolls has the polls of one neighbor about the ledger of one site. Each is answered at
// once, and again when a confirmation of the ledger that began after its arrival has reached this relay.
type sitePolls struct {
	site    string
	history uplink.PollHistory
	// reportedAge is the peer age of the last answer, or 0 if a confirmation alone cannot lower it.
	reportedAge time.Duration
}

func (p *peer) handlePoll(now monotonic.Time, poll wire.FeedPoll) error {
	polls := p.polls[poll.Site]
	if polls == nil {
		if len(p.polls) >= maxSubscriptions {
			return fmt.Errorf("polls about more than %d sites", maxSubscriptions)
		}
		polls = &sitePolls{site: poll.Site}
		p.polls[poll.Site] = polls
	}
	polls.history.RecordPoll(now, poll.Token)
	p.scheduleStatus(polls)
	return nil
}

func (p *peer) scheduleStatus(polls *sitePolls) {
	if !slices.Contains(p.unansweredPolls, polls) {
		p.unansweredPolls = append(p.unansweredPolls, polls)
	}
	p.link.Wake(feedClass)
}

// confirmPolls schedules the second answers that the view's currentAt has made possible.
func (r *Replicator) confirmPolls(view *siteView) {
	for _, subscriber := range r.subscribers[wire.FeedKey{Site: view.site, Origin: view.site}] {
		currentAt := subscriber.peer.selectCurrentAt(view.currentAt, view.unfencedCurrentAt)
		if polls := subscriber.peer.polls[view.site]; polls != nil && polls.history.ComputeCausalAge(currentAt) < polls.reportedAge {
			subscriber.peer.scheduleStatus(polls)
		}
	}
}

func (p *peer) fencesRefusals() bool { return p.link.Capabilities().FencesRefusals }

// selectCurrentAt returns the one of its arguments that the neighbor may pass on to its devices.
func (p *peer) selectCurrentAt(currentAt, unfencedCurrentAt monotonic.Time) monotonic.Time {
	if p.fencesRefusals() {
		return currentAt
	}
	return unfencedCurrentAt
}

// produceStatus answers a poll. The poller is as current as this relay only if
// every record of the site's own feed, and the summaries of the others, are ahead of the answer on the stream.
func (r *Replicator) produceStatus(now monotonic.Time, poller *peer) bool {
	if len(poller.unansweredPolls) == 0 {
		return false
	}
	polls := poller.unansweredPolls[0]
	poller.unansweredPolls = slices.Delete(poller.unansweredPolls, 0, 1)
	currentAt, unfencedCurrentAt := r.getCurrentAt(polls.site)
	status := wire.Status{Token: polls.history.LatestToken(), RelayAge: r.computeRelayAge(now, currentAt), PeerAge: wire.UnknownAge}
	key := wire.FeedKey{Site: polls.site, Origin: polls.site}
	cursor, source := poller.subscriptions[key], r.findSource(key)
	polls.reportedAge = 0
	var unfencedLag time.Duration
	if cursor != nil && source != nil && poller.sendable.Len() == 0 && status.RelayAge < wire.UnknownAge &&
		cursor.sent.Epoch == source.Base.Epoch && cursor.sent.Head >= source.Head() {
		status.PeerAge = polls.history.ComputeCausalAge(poller.selectCurrentAt(currentAt, unfencedCurrentAt))
		unfencedLag = polls.history.ComputeCausalAge(unfencedCurrentAt) - status.PeerAge
		polls.reportedAge = status.PeerAge
	}
	for _, summary := range r.listSummaries(polls.site) {
		r.updateSummary(poller, summary)
	}
	r.scratch = wire.FeedStatus{Site: polls.site, Status: status, UnfencedLag: unfencedLag}.Append(r.scratch[:0])
	poller.link.SendQuietly(feedClass, r.scratch)
	return true
}

func (r *Replicator) handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus) {
	view := r.findView(status.Site)
	if view == nil {
		return
	}
	reportedAt := r.config.Overlay.HandleStatus(now, from, status)
	view.reportedAt = max(view.reportedAt, reportedAt)
	// reportedAt may stem from an earlier status, whose lag was longer.
	if age := status.Status.PeerAge + status.UnfencedLag; age < wire.UnknownAge {
		polledAt := monotonic.Time(status.Status.Token) * monotonic.Time(time.Microsecond)
		view.unfencedReportedAt = max(view.unfencedReportedAt, min(reportedAt, polledAt.Add(-age)))
	}
}

// getCurrentAt returns when the feed that findSource gives for site's own ledger was last known to be complete.
func (r *Replicator) getCurrentAt(site string) (currentAt, unfencedCurrentAt monotonic.Time) {
	if view := r.findView(site); view != nil {
		return view.currentAt, view.unfencedCurrentAt
	}
	if ledger := r.config.Ledgers.FindHosted(site); ledger != nil && ledger.IsLeader() {
		return ledger.CurrentAt(), ledger.GetUnfencedCurrentAt()
	}
	return 0, 0
}

func (r *Replicator) updateCurrentAt(now monotonic.Time, view *siteView) {
	if ledger := r.config.Ledgers.FindHosted(view.site); ledger != nil && ledger.IsLeader() && ledger.CurrentAt() > view.reportedAt {
		view.reportedAt, view.unfencedReportedAt = ledger.CurrentAt(), max(view.unfencedReportedAt, ledger.GetUnfencedCurrentAt())
	}
	if own := view.replicas[view.site]; own == nil || !own.isComplete() {
		return
	}
	if view.reportedAt > view.currentAt {
		view.currentAt, view.unfencedCurrentAt = view.reportedAt, view.unfencedReportedAt
		r.confirmations.count++
		r.confirmPolls(view)
	}
	if !view.isWarm && view.currentAt != 0 && now.Sub(view.createdAt) >= minWarmUp {
		lacksFeed := slices.ContainsFunc(view.replicaList, func(other *feedReplica) bool { return !other.isComplete() })
		view.isWarm = !lacksFeed || now.Sub(view.progressAt) >= loadTimeout
	}
	if view.isWarm {
		view.server.SetCurrentAt(view.currentAt)
	}
}

// GetRelayAge returns the age that this relay reports to the devices of site.
func (r *Replicator) GetRelayAge(now monotonic.Time, site string) time.Duration {
	if view := r.findView(site); view != nil {
		return r.computeRelayAge(now, view.server.CurrentAt())
	}
	return wire.UnknownAge
}

// computeRelayAge reports a relay that cannot store payloads as stale, so that its devices and subscribers move away.
func (r *Replicator) computeRelayAge(now, currentAt monotonic.Time) time.Duration {
	if r.config.Payloads.Store().IsFailing() {
		return wire.UnknownAge
	}
	return wire.ComputeAge(now, currentAt)
}
