package router

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A leader is congested if packets to and from every other voter have queued for minQueueingDelay throughout
// health.CongestionHold. The commit latency cannot show that so soon, because it includes the syncs of several disks.
const minQueueingDelay = 20 * time.Millisecond

// ReportLateness records how long after its deadline the node runs. Its round-trip times include that delay.
func (r *Router) ReportLateness(now monotonic.Time, lateness time.Duration) {
	r.config.Pool.LocalLag().RecordLateness(now, lateness)
}

func getQueueingDelay(measured *link.Link) time.Duration {
	return measured.LatestRTT() - measured.BaseRTT()
}

// handleRaftMessage keeps the messages of a leader that sends, but receives nothing, from postponing the election.
func (h *hostedLedger) handleRaftMessage(now monotonic.Time, from *link.Link, body []byte) error {
	err := h.replica.HandleMessage(now, from.Peer().Name, body)
	if !from.IsResponsive() {
		h.replica.HandleVoterUnreachable(now, from.Peer().Name)
	}
	return err
}

// checkCongestion moves the leadership away from this gateway if its own link is congested.
func (h *hostedLedger) checkCongestion(now monotonic.Time) {
	lag := h.router.config.Pool.LocalLag()
	h.replica.SetTimeoutExtension(lag.GetTimeoutExtension(now))
	// A lack of CPU time looks like a queue, and each election would then add to the load.
	isCongested := h.replica.IsLeader() && !lag.IsLagging(now) && h.isCongested()
	if h.congestionTimer.Update(now, isCongested, health.CongestionHold) {
		h.replica.HandleCongestion(now)
	}
}

// isCongested needs two voters, one of them in this site. The queue could otherwise be that of the other voter, or of the WAN.
func (h *hostedLedger) isCongested() bool {
	delayedCount, hasLocalVoter := 0, false
	for _, name := range h.replica.Voters() {
		voter := h.router.config.Pool.Find(name)
		if voter == nil {
			continue
		}
		if getQueueingDelay(voter) < minQueueingDelay {
			return false
		}
		delayedCount, hasLocalVoter = delayedCount+1, hasLocalVoter || voter.Peer().Site == h.router.config.Self.Site
	}
	return delayedCount >= 2 && hasLocalVoter
}
