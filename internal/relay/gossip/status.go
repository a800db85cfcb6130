package gossip

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/wire"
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
func (g *Gossip) confirmPolls(served *view) {
	for _, subscriber := range g.subscribers[wire.FeedKey{Site: served.site, Origin: served.site}] {
		if polls := subscriber.peer.polls[served.site]; polls != nil && polls.history.ComputeCausalAge(served.currentAt) < polls.reportedAge {
			subscriber.peer.scheduleStatus(polls)
		}
	}
}

// produceStatus answers a poll. The poller is as current as this relay only if
// every record of the site's own feed, and the summaries of the others, are ahead of the answer on the stream.
func (g *Gossip) produceStatus(now monotonic.Time, poller *peer) bool {
	if len(poller.unansweredPolls) == 0 {
		return false
	}
	polls := poller.unansweredPolls[0]
	poller.unansweredPolls = slices.Delete(poller.unansweredPolls, 0, 1)
	currentAt := g.getCurrentAt(polls.site)
	status := wire.Status{Token: polls.history.LatestToken(), RelayAge: g.computeRelayAge(now, currentAt), PeerAge: wire.UnknownAge}
	key := wire.FeedKey{Site: polls.site, Origin: polls.site}
	subscribed, source := poller.subscriptions[key], g.findSource(key)
	polls.reportedAge = 0
	if subscribed != nil && source != nil && poller.sendable.Len() == 0 && status.RelayAge < wire.UnknownAge &&
		subscribed.sent.Epoch == source.Base.Epoch && subscribed.sent.Head >= source.Head() {
		status.PeerAge = polls.history.ComputeCausalAge(currentAt)
		polls.reportedAge = status.PeerAge
	}
	for _, summary := range g.listSummaries(polls.site) {
		poller.updateSummary(summary)
	}
	g.scratch = wire.FeedStatus{Site: polls.site, Status: status}.Append(g.scratch[:0])
	poller.link.Send(feedClass, g.scratch)
	return true
}

// getCurrentAt returns when the feed that findSource gives for site's own ledger was last known to be complete.
func (g *Gossip) getCurrentAt(site string) monotonic.Time {
	if served := g.findView(site); served != nil {
		return served.currentAt
	}
	if hosted := g.config.Router.FindReplica(site); hosted != nil && hosted.IsLeader() {
		return hosted.CurrentAt()
	}
	return 0
}
