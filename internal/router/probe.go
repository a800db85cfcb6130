package router

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/monotonic"
)

const (
	// probeInterval is the period at which a route with streams pings its leader.
	probeInterval = 150 * time.Millisecond
	// probeTimeout is how long a ping may be unanswered before the streams end. It outlasts most elections.
	probeTimeout = 900 * time.Millisecond
	// maxDistantRTT bounds probe.baseRTT, which may first be measured while the gateway is already throttled.
	maxDistantRTT = 400 * time.Millisecond
)

// probe measures how far the replies of a leader lag. A throttled gateway still has a
// leader most of the time, but the states of its streams wait for seconds in the link.
type probe struct {
	sentAt    monotonic.Time
	isPending bool
	// baseRTT is the lowest round-trip time to the leader of term, which extends the timeout for a distant ledger.
	baseRTT time.Duration
	term    uint64
}

// tickProbe pings the leader of probed if it has streams, and reports whether the ping is overdue.
func (r *Router) tickProbe(now monotonic.Time, probed *route) (isOverdue bool) {
	state := &probed.probe
	// The ping also waits while there is no leader, because a throttled gateway keeps losing and finding it.
	if !state.isPending && probed.streamCount > 0 && probed.leader.Replica == nil && now.Sub(state.sentAt) >= probeInterval {
		if leader := probed.leader; leader.Link != nil && (state.term != leader.Term || leader.Link.RTT() < state.baseRTT) {
			state.baseRTT, state.term = min(leader.Link.RTT(), maxDistantRTT), leader.Term
			if leader.Link.Peer().Site == r.config.Self.Site {
				state.baseRTT = 0
			}
		}
		state.sentAt, state.isPending = now, true
		r.Call(now, probed.site, &ledger.Request{Ping: &ledger.Ping{}}, func(*ledger.Response) { state.isPending = false })
	}
	return state.isPending && now.Sub(state.sentAt) > probeTimeout+state.baseRTT
}
