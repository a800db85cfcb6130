package replication

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func (r *Replicator) handleFeedRoster(now monotonic.Time, sender *peer, described *wire.FeedRoster) error {
	if !sender.mayReplicate(described.Key.Site) {
		return fmt.Errorf("relay %s may not describe a feed for site %s", sender.link.Peer().Name, described.Key.Site)
	}
	prefix := sender.receivedPrefixes[described.Key.Site]
	if err := prefix.RestoreIn(described); err != nil {
		return err
	}
	if len(sender.receivedPrefixes) > maxSubscriptions || uint64(len(prefix)) > roster.MaxMemberCount {
		return fmt.Errorf("descriptions of more than %d sites, or of more than %d members of one", maxSubscriptions, roster.MaxMemberCount)
	}
	sender.receivedPrefixes[described.Key.Site] = prefix
	if replica := r.findReplica(described.Key); replica != nil {
		r.adoptFeedRoster(now, replica, described)
	}
	return nil
}

// adoptFeedRoster ignores a description that is nil or outdated.
func (r *Replicator) adoptFeedRoster(now monotonic.Time, replica *feedReplica, described *wire.FeedRoster) {
	previous := replica.feedRoster
	if described == nil || !described.After(previous) {
		return
	}
	replica.feedRoster = described
	if !described.IsEquivalent(previous) {
		r.compareFeedRoster(now, replica)
		r.wakeSubscribers(replica.key)
	}
}

func (r *Replicator) compareFeedRoster(now monotonic.Time, replica *feedReplica) {
	if described := replica.feedRoster; described != nil {
		unmatched := r.config.Directory.Get(replica.key.Site).SelectUnmatched(described.Fingerprints)
		replica.view.server.SetFeedRoster(now, described, unmatched)
	}
}

// compareFeedRosters follows a change of the roster of view.
func (r *Replicator) compareFeedRosters(now monotonic.Time, view *siteView) {
	if current := r.config.Directory.Get(view.site); current != view.comparedRoster {
		view.comparedRoster = current
		for _, replica := range view.replicaList {
			r.compareFeedRoster(now, replica)
		}
	}
}

// produceFeedRoster sends the description of the feed if the subscriber lacks it, and reports whether it did.
func (r *Replicator) produceFeedRoster(next *subscription) bool {
	previous := next.sentRoster
	if replica := r.findReplica(next.key); replica != nil {
		next.sentRoster = replica.feedRoster
	} else if ledger := r.config.Ledgers.FindHosted(next.key.Origin); ledger != nil {
		next.sentRoster = ledger.FindFeedRoster(next.key.Site, previous)
	}
	if next.sentRoster == nil || next.sentRoster.IsEquivalent(previous) {
		return false
	}
	prefix := next.peer.sentPrefixes[next.key.Site]
	next.peer.link.SendQuietly(feedClass, prefix.RemoveFrom(next.sentRoster).Append(nil))
	next.peer.sentPrefixes[next.key.Site] = prefix
	return true
}
