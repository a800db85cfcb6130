package transfer

import (
	"time"
	"unique"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A background pull starts while fewer than maxBackgroundPulls pulls run. For a payload of one block the limit is the
// number of pulls that completed in the last rateInterval, up to maxSmallBackgroundPulls. That fills a distant link.
const (
	maxBackgroundPulls      = 32
	maxSmallBackgroundPulls = 512
	rateInterval            = 250 * time.Millisecond
)

// backgroundQueue has the payloads that nobody waits for.
type backgroundQueue struct {
	queue.Queue[prefetch]
	completedCount, smallPullLimit int
	rateTimer                      monotonic.PeriodicTimer
	// fallback names the source that completed a pull after better ones had stalled. Those are
	// probably catching up too, and would stall each further pull of that feed.
	fallback Need
}

// prefetch is small, because a relay that starts on an empty disk queues one for each retained message.
type prefetch struct {
	blob *payload.Blob
	key  unique.Handle[wire.FeedKey]
}

// Prefetch pulls what blob lacks when a background slot is free.
func (p *Payloads) Prefetch(blob *payload.Blob, key wire.FeedKey) {
	if !blob.IsComplete() && p.pulls[blob] == nil {
		p.background.Push(prefetch{blob: blob, key: unique.Make(key)})
	}
}

// StartBackgroundPulls fills the free background slots.
func (p *Payloads) StartBackgroundPulls(now monotonic.Time) {
	for _, blob := range p.config.Store.TakeDamaged() {
		p.Prefetch(blob, wire.FeedKey{Site: p.config.Site, Origin: p.config.Site})
	}
	waiting := &p.background
	if waiting.Len() == 0 {
		*waiting = backgroundQueue{Queue: waiting.Queue}
		return
	}
	if waiting.rateTimer.IsDue(now, rateInterval) {
		waiting.smallPullLimit, waiting.completedCount = min(waiting.completedCount, maxSmallBackgroundPulls), 0
	}
	for waiting.Len() > 0 && len(p.active) < waiting.getPullLimit() && !p.config.Store.IsCongested() {
		next := waiting.Pop()
		need := Need{Key: next.key.Value(), Class: link.Bulk}
		if need.Key == waiting.fallback.Key {
			need.Source = waiting.fallback.Source
		}
		if p.pulls[next.blob] == nil {
			p.Fetch(now, next.blob, need)
		}
	}
}

func (q *backgroundQueue) getPullLimit() int {
	if q.Items()[0].blob.Size() > blockBytes {
		return maxBackgroundPulls
	}
	return max(maxBackgroundPulls, q.smallPullLimit)
}

// recordCompletion adopts no fallback for another site's feed, whose payloads should cross the WAN only once.
func (q *backgroundQueue) recordCompletion(completed *pull) {
	q.completedCount++
	if key := completed.need.Key; completed.stallCount > 0 && key.Site == key.Origin {
		q.fallback = Need{Key: key, Source: completed.source}
	}
}
