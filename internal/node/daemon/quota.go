package daemon

import "github.com/kernwick/kernwick/internal/transport/link"

const (
	// turnDatagramCount is shared by the input of a turn, which has priority, and its normal and bulk data for leaves.
	turnDatagramCount = 128
	// minUrgentCount keeps closures going while the socket is never empty.
	minUrgentCount = 64
	// A handshake takes as long as about 30 datagrams.
	minHandshakeCount, maxHandshakeCount = 2, 8
)

// ComputeLeafQuota returns the quota that follows a turn with receivedCount datagrams. See journal/bugs/k18-collapse-under-overload.md.
func ComputeLeafQuota(receivedCount int) link.LeafQuota {
	spareCount := turnDatagramCount - receivedCount
	return link.LeafQuota{
		UrgentCount:    max(MaxDrainCount-receivedCount, minUrgentCount),
		OrdinaryCount:  spareCount,
		HandshakeCount: max(maxHandshakeCount*spareCount/turnDatagramCount, minHandshakeCount),
	}
}
