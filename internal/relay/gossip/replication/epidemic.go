package replication

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/gossip"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// updateEpidemicSources subscribes to random neighbors in the site until, with the upstream, there are gossip.EpidemicFanout.
func (r *Replicator) updateEpidemicSources(replica *feedReplica) {
	replica.sources = slices.DeleteFunc(replica.sources, func(source *link.Link) bool {
		if source != replica.upstream.Link && !source.IsResponsive() {
			source.Send(link.Control, replica.key.AppendAs(nil, wire.TypeUnsubscribe))
		}
		return source == replica.upstream.Link || !source.IsResponsive()
	})
	if len(replica.sources)+1 >= gossip.EpidemicFanout {
		return
	}
	for _, index := range r.config.Random.Perm(len(r.peers)) {
		source := r.peers[index].link
		isNew := source != replica.upstream.Link && !slices.Contains(replica.sources, source)
		if len(replica.sources)+1 < gossip.EpidemicFanout && isNew && source.IsResponsive() && source.Peer().Site == replica.key.Site {
			replica.sources = append(replica.sources, source)
			r.sendSubscribe(replica, source)
		}
	}
}

// markSeen records a fact, and reports whether it has a new member.
func (r *feedReplica) markSeen(fact *receipt.Fact) bool {
	if r.seenFacts == nil {
		r.seenFacts = map[receipt.Claim]memberset.Set{}
	}
	members := r.seenFacts[fact.Claim]
	count := members.Len()
	members.AddAll(fact.Members)
	r.seenFacts[fact.Claim] = members
	return members.Len() > count
}
