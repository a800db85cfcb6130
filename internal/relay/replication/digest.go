package replication

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/gossip"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// sendDigests starts a round of gossip about the feeds for the relay's own site.
func (r *Replicator) sendDigests(now monotonic.Time) {
	var digest wire.Digest
	for _, replica := range r.views[0].replicaList {
		if replica.feed.Head() > 0 && !replica.isLoading() {
			digest.Entries = append(digest.Entries, wire.DigestEntry{Origin: replica.key.Origin, Watermark: wire.GetWatermark(replica.feed)})
		}
		r.pullFromVoter(replica)
	}
	var neighbors []*link.Link
	for _, neighbor := range r.peers {
		if neighbor.link.Peer().Site == r.config.Self.Site {
			neighbors = append(neighbors, neighbor.link)
		}
	}
	r.nextDigestAt = now.Add(gossip.SendDigest(r.config.Random, digest, neighbors))
}

// pullFromVoter sends the watermark of a feed whose leader this gateway cannot find to a random voter, which answers with what it has beyond that.
func (r *Replicator) pullFromVoter(replica *feedReplica) {
	if r.config.Self.Role != identity.Gateway || replica.upstream != (overlay.Upstream{}) || replica.key.Origin == replica.key.Site {
		return
	}
	// While an earlier pull makes progress, another would duplicate it.
	previous := replica.roundWatermark
	replica.roundWatermark = wire.GetWatermark(replica.feed)
	if voters := r.config.Ledgers.ListVoterLinks(replica.key.Origin); len(voters) > 0 && replica.roundWatermark == previous {
		r.sendSubscribe(replica, voters[r.config.Random.IntN(len(voters))])
	}
}

func (r *Replicator) handleDigest(now monotonic.Time, from *link.Link, digest wire.Digest) error {
	if from.Peer().Site != r.config.Self.Site {
		return fmt.Errorf("digest from %s, which is not in site %s", from.Peer().Name, r.config.Self.Site)
	}
	for _, entry := range digest.Entries {
		replica := r.views[0].replicas[entry.Origin]
		// A neighbor that has not reached the Base of a partial copy cannot continue it.
		if replica != nil && entry.Watermark.After(wire.Watermark{Epoch: replica.feed.Base.Epoch, Head: replica.feed.Base.PurgedThrough}) {
			replica.repair.HandleDigest(now, from, entry.Watermark, wire.GetWatermark(replica.feed))
		}
	}
	return nil
}

// repairReplica pulls from a neighbor that has stayed ahead, and serves the deferred requests of a replica.
func (r *Replicator) repairReplica(now monotonic.Time, replica *feedReplica) {
	maxBacklog := feed.Position(maxLiveBacklog)
	if replica.isLoading() {
		maxBacklog = 0
	}
	if source := replica.repair.TakeSource(now, wire.GetWatermark(replica.feed), maxBacklog); source != replica.upstream.Link {
		r.sendSubscribe(replica, source)
	}
	if replica.needsSubscribe && now >= replica.nextSubscribeAt {
		replica.needsSubscribe = false
		r.sendSubscribe(replica, replica.upstream.Link)
	}
	if replica.needsResend {
		r.resendReceipts(now, replica)
	}
}
