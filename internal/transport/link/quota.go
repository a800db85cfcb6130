package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
)

var unlimitedQuota = LeafQuota{UrgentCount: math.MaxInt, OrdinaryCount: math.MaxInt, HandshakeCount: math.MaxInt}

// LeafQuota limits what a relay does for leaves between two reads of its socket. Each datagram with
// data causes input, so a relay that sends regardless of its input falls ever further behind.
type LeafQuota struct {
	// UrgentCount is the number of datagrams with safety or promoted data, and OrdinaryCount that with normal or bulk data.
	UrgentCount, OrdinaryCount int
	// HandshakeCount is the number of answered requests. While the relay computes them, the leases of its other links run out.
	HandshakeCount int
}

// getDatagramCount returns the count that limits class, which is not Control.
func (q *LeafQuota) getDatagramCount(class Class) *int {
	if class <= Promoted {
		return &q.UrgentCount
	}
	return &q.OrdinaryCount
}

// quotaState has what is left of a LeafQuota.
type quotaState struct {
	LeafQuota
	// postponed holds, for each lane, the ready links that wait for the next quota. They precede those of Endpoint.ready.
	postponed [laneCount]queue.Queue[*Link]
	// saturatedAt is the time of the first of the consecutive flushes that have postponed normal messages, plus the pauses since, or 0.
	// postponedAt is the time of the last.
	saturatedAt, postponedAt monotonic.Time
	// hasAnsweredLeaf means that a leaf's handshake was computed since the last flush.
	hasAnsweredLeaf bool
}

// SetLeafQuota replaces the remaining quota, which one link's burst may exceed. While data waits for the
// next quota, the deadline of Flush is now. There is no limit before the first call.
func (e *Endpoint) SetLeafQuota(quota LeafQuota) { e.quota.LeafQuota = quota }

// GetSaturationTime returns for how long this node has had normal messages for leaves that wait only for its CPU.
// Patches and the backlog of returning devices alone do not count, because they delay no normal message.
func (e *Endpoint) GetSaturationTime(now monotonic.Time) time.Duration {
	if e.quota.saturatedAt == 0 {
		return 0
	}
	return now.Sub(e.quota.saturatedAt)
}

func (l *Link) usesQuota(class Class) bool {
	return class != Control && class != tunnelLane && l.hasLeaf() && !l.isFromLeaf()
}

// getReadyQueue returns the queue whose first link has the next turn on a lane.
func (e *Endpoint) getReadyQueue(class Class) *queue.Queue[*Link] {
	if postponed := &e.quota.postponed[class]; postponed.Len() > 0 && *e.quota.getDatagramCount(class) > 0 {
		return postponed
	}
	return &e.ready[class]
}

// finishFlush reports whether a link waits for the next quota. isComplete is false if the flush has ended at one of its own limits.
func (q *quotaState) finishFlush(now monotonic.Time, isComplete bool) (needsQuota bool) {
	q.hasAnsweredLeaf = false
	isWaiting := func(class Class) bool { return q.postponed[class].Len() > 0 && *q.getDatagramCount(class) <= 0 }
	hasBacklog := q.saturatedAt != 0 && q.postponedAt.Sub(q.saturatedAt) >= minBacklogSaturation
	switch {
	case isWaiting(Normal) || hasBacklog && isWaiting(Bulk) && slices.ContainsFunc(q.postponed[Bulk].Items(), carriesBacklog):
		if q.saturatedAt != 0 && !hasBacklog {
			q.saturatedAt = q.saturatedAt.Add(max(now.Sub(q.postponedAt)-maxSaturationStep, 0))
		}
		q.saturatedAt, q.postponedAt = cmp.Or(q.saturatedAt, now), now
	case isComplete && (!hasBacklog || now.Sub(q.postponedAt) >= backlogSaturationHold):
		q.saturatedAt = 0
	}
	return slices.ContainsFunc(laneOrder[:], isWaiting)
}

func carriesBacklog(l *Link) bool { return l.delayWindow.CarriesBacklog }
