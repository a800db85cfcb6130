package replication

import (
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// FindUpstream returns the link from which the relay takes a feed, or nil.
func (r *Replicator) FindUpstream(key wire.FeedKey) *link.Link {
	if replica := r.findReplica(key); replica != nil {
		return replica.upstream.Link
	}
	return nil
}
