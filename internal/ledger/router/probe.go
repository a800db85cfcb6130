package router

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// probe measures how far the replies of a leader lag. A throttled gateway still has a
// leader most of the time, but the states of its streams wait for seconds in the link.
type probe struct {
	sentAt    monotonic.Time
	isPending bool
	// unconfirmedSince is when the pending ping was sent, or when a quorum last confirmed this node as the leader, or 0.
	unconfirmedSince monotonic.Time
}

// tickProbe pings the leader of siteRoute if it has streams, and reports whether the ping is overdue.
func (r *Router) tickProbe(now monotonic.Time, siteRoute *route) (isOverdue bool) {
	state, leader := &siteRoute.probe, siteRoute.leader
	switch {
	case leader.Replica != nil:
		// A leader that is cut off would answer its own ping, and learns of its successor late.
		state.unconfirmedSince = cmp.Or(leader.Replica.CurrentAt(), state.unconfirmedSince)
	case state.isPending:
	case siteRoute.streamCount == 0:
		state.unconfirmedSince = 0
	case now.Sub(state.sentAt) >= health.HeartbeatInterval:
		// The ping also waits while there is no leader, because a throttled gateway keeps losing and finding it.
		state.sentAt, state.isPending, state.unconfirmedSince = now, true, cmp.Or(state.unconfirmedSince, now)
		r.Call(now, siteRoute.site, &protocol.Request{Operation: &protocol.Ping{}}, func(*protocol.Response) { state.isPending, state.unconfirmedSince = false, 0 })
	}
	// The clients of a congested gateway leave with its devices.
	if r.config.Pool.LocalCongestion().IsShedding(now) {
		return true
	}
	age := now.Sub(cmp.Or(state.unconfirmedSince, now))
	return age > health.StreamTimeout && age > health.StreamTimeout+r.getDistantRTT(siteRoute.site)+r.config.Pool.LocalLag().GetTimeoutExtension(now)
}

// getDistantRTT returns the longest round-trip time, without queues, to a voter of site that is in another site than this gateway.
func (r *Router) getDistantRTT(site string) time.Duration {
	var longest time.Duration
	for _, voter := range r.ListVoterLinks(site) {
		if voter.Peer().Site != r.config.Self.Site {
			longest = max(longest, voter.BaseRTT())
		}
	}
	return min(longest, maxDistantRTT)
}
