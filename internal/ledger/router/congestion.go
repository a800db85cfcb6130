package router

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// ReportLateness records how long after its deadline the node runs. Its round-trip times include that delay.
func (r *Router) ReportLateness(now monotonic.Time, lateness time.Duration) {
	r.config.Pool.LocalLag().RecordLateness(now, lateness)
}

func getQueueingDelay(peerLink *link.Link) time.Duration {
	return peerLink.LatestRTT() - peerLink.BaseRTT()
}

// handleRaftMessage keeps the messages of a leader that sends, but receives nothing, from postponing the election.
func (h *hostedLedger) handleRaftMessage(now monotonic.Time, from *link.Link, body []byte) error {
	if len(body) > 0 && body[0] >= protocol.FirstHostMessage {
		return h.handleReclaimMessage(now, from.Peer().Name, body)
	}
	err := h.replica.HandleMessage(now, from.Peer().Name, body)
	if !from.IsResponsive() {
		h.replica.HandleVoterUnreachable(now, from.Peer().Name)
	}
	return err
}

// applyLocalHealth extends the timeouts of a gateway that lacks CPU time, and moves the leadership away from a congested or full one.
func (h *hostedLedger) applyLocalHealth(now monotonic.Time) {
	pool := h.router.config.Pool
	h.replica.SetTimeoutExtension(pool.LocalLag().GetTimeoutExtension(now))
	payloads := h.router.config.Payloads.Store()
	isStoreFailed := payloads.Err() != nil || payloads.IsFailing()
	h.replica.SetPayloadStoreFailed(now, isStoreFailed)
	if isStoreFailed {
		h.reportStoreFailure(now)
	}
	if pool.LocalCongestion().GetQueueingDelay() > 0 {
		h.replica.HandleCongestion(now)
	}
}
