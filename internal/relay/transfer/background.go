package transfer

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A queue starts a pull while fewer than maxBackgroundPulls of its pulls run. For a payload of one block the limit is the number
// that completed in the last rateInterval plus one round trip, up to maxSmallBackgroundPulls. That fills a distant link.
const (
	maxBackgroundPulls      = 32
	maxSmallBackgroundPulls = 512
)

// queueKey separates the slots, so that an unreachable origin, a lower class or a backlog delays no other payload.
type queueKey struct {
	feed      wire.FeedKey
	class     link.Class
	isBacklog bool
}

// pullQueue has payloads that no device or relay has asked for yet. It bounds the number of their pulls.
type pullQueue struct {
	queue.Queue[*payload.Blob]
	key                                         queueKey
	activeCount, completedCount, smallPullLimit int
	rateTimer                                   monotonic.PeriodicTimer
	// roundTrip is that of the source of the last completed pull.
	roundTrip time.Duration
	// fallback is the source that completed a pull after better ones had stalled. Those are
	// probably catching up too, and would stall each further pull.
	fallback *link.Link
}

// Prefetch pulls what the blob of an old message lacks when a background slot is free.
func (p *Payloads) Prefetch(blob *payload.Blob, key wire.FeedKey) {
	if !blob.IsComplete() {
		p.enqueueBlob(blob, queueKey{feed: key, class: link.Bulk, isBacklog: true})
	}
}

// PrefetchLive pulls what the blob of a new message lacks, at once unless its feed and class have no free slot.
func (p *Payloads) PrefetchLive(now monotonic.Time, blob *payload.Blob, key wire.FeedKey, class link.Class) {
	if !blob.IsComplete() {
		p.fillSlots(now, p.enqueueBlob(blob, queueKey{feed: key, class: class}))
	}
}

func (p *Payloads) enqueueBlob(blob *payload.Blob, key queueKey) *pullQueue {
	waiting := p.queuesByKey[key]
	if waiting == nil {
		waiting = &pullQueue{key: key}
		p.queuesByKey[key], p.queues = waiting, append(p.queues, waiting)
	}
	waiting.Push(blob)
	return waiting
}

// Advance continues the jobs of deltas, and fills the free slots of every queue.
func (p *Payloads) Advance(now monotonic.Time) (deadline monotonic.Time) {
	p.advanceEncoding(now)
	p.advanceRebuilds(now)
	for _, blob := range p.config.Store.TakeDamaged() {
		p.Prefetch(blob, wire.FeedKey{Site: p.config.Site, Origin: p.config.Site})
	}
	p.queues = slices.DeleteFunc(p.queues, func(waiting *pullQueue) bool {
		p.fillSlots(now, waiting)
		isIdle := waiting.Len() == 0 && waiting.activeCount == 0
		if isIdle {
			delete(p.queuesByKey, waiting.key)
		}
		return isIdle
	})
	return p.pacer.resumeDueUploads(now)
}

func (p *Payloads) fillSlots(now monotonic.Time, waiting *pullQueue) {
	if waiting.rateTimer.IsDue(now, rateInterval+waiting.roundTrip) {
		waiting.smallPullLimit, waiting.completedCount = min(waiting.completedCount, maxSmallBackgroundPulls), 0
	}
	for ; waiting.Len() > 0; waiting.Pop() {
		blob := waiting.Items()[0]
		if blob.IsComplete() || !blob.IsRetained() {
			continue
		}
		if waiting.activeCount >= waiting.getPullLimit(blob) || waiting.key.isBacklog && p.config.Store.IsCongested() {
			return
		}
		need := Need{Key: waiting.key.feed, Class: waiting.key.class}
		if current := p.pulls[blob]; current == nil || current.isSuspended {
			need.Source = waiting.fallback
		}
		p.Fetch(now, blob, need)
		if started := p.pulls[blob]; started.queue == nil {
			started.queue = waiting
			waiting.activeCount++
		}
	}
}

// yieldSlot keeps a payload that no source has sent from blocking its queue. The pull continues if an upload waits for it.
func (p *Payloads) yieldSlot(stalled *pull) {
	if len(p.blocked[stalled.blob]) > 0 {
		stalled.releaseSlot()
		return
	}
	stalled.queue.Push(stalled.blob)
	p.suspendPull(stalled)
}

func (p *pull) releaseSlot() {
	if p.queue != nil {
		p.queue.activeCount--
		p.queue = nil
	}
}

func (q *pullQueue) getPullLimit(next *payload.Blob) int {
	if next.Size() > blockBytes {
		return maxBackgroundPulls
	}
	return max(maxBackgroundPulls, q.smallPullLimit)
}

// recordCompletion adopts no fallback for another site's feed, whose payloads should cross the WAN only once.
func (q *pullQueue) recordCompletion(completed *pull) {
	q.completedCount++
	if completed.source != nil {
		q.roundTrip = completed.source.BaseRTT()
	}
	if completed.stallCount > 0 && q.key.isBacklog && q.key.feed.Site == q.key.feed.Origin {
		q.fallback = completed.source
	}
}
