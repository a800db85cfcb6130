package ratelimit

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// baselineWindow is the least time for which a Baseline remembers a delay.
const baselineWindow = time.Minute

// Baseline is the shortest recent delay of one stage: the part that is due to its disks and links, and not to a queue.
type Baseline struct {
	current, previous time.Duration
	windowEndsAt      monotonic.Time
}

// AddDelay records one measurement.
func (b *Baseline) AddDelay(now monotonic.Time, delay time.Duration) {
	if now >= b.windowEndsAt {
		b.previous, b.current, b.windowEndsAt = cmp.Or(b.current, delay), delay, now.Add(baselineWindow)
	}
	b.current = min(b.current, delay)
}

// GetQueueingDelay returns the part of delay above the baseline.
func (b *Baseline) GetQueueingDelay(delay time.Duration) time.Duration {
	return delay - min(b.current, b.previous)
}
