package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	unlimitedQuota = math.MaxInt
	// After minBacklogSaturation, the delayed messages are about to become a backlog, which is bulk data.
	minBacklogSaturation = health.PromisedDelay
	// backlogSaturationHold spans the round trips in which every link with such a backlog waits for its window.
	backlogSaturationHold = health.PromisedDelay / 2
)

// leafQuota limits the normal and bulk data that a relay sends to leaves between two reads of its socket.
// Each such datagram causes input, so a relay that sends regardless of its input falls ever further behind.
type leafQuota struct {
	datagramCount int
	// postponed holds, for each lane, the ready links that wait for the next quota. They precede those of Endpoint.ready.
	postponed [laneCount]queue.Queue[*Link]
	// saturatedAt is the time of the first of the consecutive flushes that have postponed normal messages, or 0.
	// postponedAt is the time of the last.
	saturatedAt, postponedAt monotonic.Time
}

// SetLeafQuota lets the following flushes send about datagramCount datagrams of normal and bulk data to leaves.
// While more is ready, the deadline of Flush is now. There is no limit before the first call.
func (e *Endpoint) SetLeafQuota(datagramCount int) { e.quota.datagramCount = datagramCount }

// GetSaturationTime returns for how long this node has had normal messages for leaves that wait only for its CPU.
// Patches and the backlog of returning devices alone do not count, because they delay no normal message.
func (e *Endpoint) GetSaturationTime(now monotonic.Time) time.Duration {
	if e.quota.saturatedAt == 0 {
		return 0
	}
	return now.Sub(e.quota.saturatedAt)
}

func (l *Link) usesQuota(class Class) bool {
	return (class == Normal || class == Bulk) && l.hasLeaf() && !l.isFromLeaf()
}

// getReadyQueue returns the queue whose first link has the next turn on a lane.
func (e *Endpoint) getReadyQueue(class Class) *queue.Queue[*Link] {
	if postponed := &e.quota.postponed[class]; postponed.Len() > 0 && e.quota.datagramCount > 0 {
		return postponed
	}
	return &e.ready[class]
}

// finishFlush reports whether a link waits for the next quota. isComplete is false if the flush has ended at one of its own limits.
func (q *leafQuota) finishFlush(now monotonic.Time, isComplete bool) (needsQuota bool) {
	needsQuota = q.datagramCount <= 0 && q.postponed[Normal].Len()+q.postponed[Bulk].Len() > 0
	hasBacklog := q.saturatedAt != 0 && q.postponedAt.Sub(q.saturatedAt) >= minBacklogSaturation
	switch {
	case needsQuota && (q.postponed[Normal].Len() > 0 || hasBacklog && slices.ContainsFunc(q.postponed[Bulk].Items(), carriesBacklog)):
		q.saturatedAt, q.postponedAt = cmp.Or(q.saturatedAt, now), now
	case isComplete && (!hasBacklog || now.Sub(q.postponedAt) >= backlogSaturationHold):
		q.saturatedAt = 0
	}
	return needsQuota
}

func carriesBacklog(l *Link) bool { return l.delayWindow.CarriesBacklog }
