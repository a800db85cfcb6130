package router

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A leader is congested if packets to and from every other voter have queued for minQueueingDelay throughout
// congestionHold. The commit latency cannot show that so soon, because it includes the syncs of several disks.
const (
	minQueueingDelay = 20 * time.Millisecond
	congestionHold   = 300 * time.Millisecond
	// A node that runs minLag after its deadline counts as short of CPU time for lagMemory.
	minLag    = 10 * time.Millisecond
	lagMemory = time.Second
)

// ReportLateness records how long after its deadline the node runs. Its round-trip times include that delay.
func (r *Router) ReportLateness(now monotonic.Time, lateness time.Duration) {
	if lateness >= minLag {
		r.laggingUntil = now.Add(lagMemory)
	}
}

func getQueueingDelay(measured *link.Link) time.Duration {
	return measured.LatestRTT() - measured.BaseRTT()
}

// checkCongestion moves the leadership away from this gateway if its own link is congested.
func (h *hostedLedger) checkCongestion(now monotonic.Time) {
	// A lack of CPU time looks like a queue, and each election would then add to the load.
	isCongested := h.replica.IsLeader() && now >= h.router.laggingUntil && h.isCongested()
	if h.congestionTimer.Update(now, isCongested, congestionHold) {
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
