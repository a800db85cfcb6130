package relayrole

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A device of the first two releases dials no third relay while two answer. A relay that has lost its route therefore
// refuses to be a standby. It keeps the devices that it serves, since it may be their only relay.

type partitionState struct {
	endpoint *link.Endpoint
	// routedAt is when the relay last had a route, or 0.
	routedAt  monotonic.Time
	holdTimer monotonic.HoldTimer
	// tickAt and refusalEndsAt are for mustSpareVoter.
	tickAt, refusalEndsAt monotonic.Time
}

func (r *relayRole) updatePartition(now monotonic.Time) {
	if r.devices.self.Role == identity.Gateway {
		r.partition.endpoint.IgnoreLeafRequests(r.mustSpareVoter(now))
		return
	}
	state, hasRoute := &r.partition, r.overlay.HasRoute()
	if hasRoute {
		state.routedAt = now
	}
	isPartitioned := state.holdTimer.Update(now, !hasRoute && state.routedAt != 0, partitionHold+state.endpoint.LocalLag().GetTimeoutExtension(now))
	isRefusing := isPartitioned && now.Sub(state.routedAt) < partitionHold+standbyRefusalPeriod
	state.endpoint.IgnoreLeafRequests(isRefusing)
	if !isRefusing {
		return
	}
	for _, peer := range r.links {
		if isDevice(peer) && r.devices.devices[peer].session == nil {
			peer.Close(now, "the relay has no route to a gateway")
		}
	}
}
