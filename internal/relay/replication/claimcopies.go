package replication

import (
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxClaimCopyBacklogBytes is the unacknowledged data from which further copies wait.
const maxClaimCopyBacklogBytes = 64 << 10

// sendClaimCopy sends content to the site's neighbor with the next index, which spreads the copies over its relays.
func (r *Replicator) sendClaimCopy(content []byte) (isSent bool) {
	var selected *link.Link
	getDistance := func(to *link.Link) uint32 { return uint32(to.Peer().Index - r.config.Self.Index) }
	for _, neighbor := range r.peers {
		if to := neighbor.link; to.Peer().Site == r.config.Self.Site && to.IsResponsive() &&
			(selected == nil || getDistance(to) < getDistance(selected)) {
			selected = to
		}
	}
	if selected == nil || selected.CountBacklogBytes(link.Normal) > maxClaimCopyBacklogBytes {
		return false
	}
	selected.SendQuietly(link.Normal, append([]byte{byte(wire.TypeClaimCopy)}, content...))
	return true
}

func (r *Replicator) handleClaimCopy(from *link.Link, data []byte) error {
	if from.Peer().Site != r.config.Self.Site {
		return wire.RejectType(data)
	}
	return r.OwnServer().MergeClaimFile(data[1:])
}
