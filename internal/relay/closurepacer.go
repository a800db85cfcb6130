package relay

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// A closure is wide if it requires at least minWideCount of one relay's devices.
	minWideCount = 32
	// The interval between the wide closures to one device is 0, minClosureInterval or maxClosureInterval.
	minClosureInterval = 80 * time.Millisecond
	maxClosureInterval = 120 * time.Millisecond
	// closureIntervalLifetime is the time after which closures are again tried without an interval.
	closureIntervalLifetime = time.Minute
)

// closurePacer groups wide closures when they arrive faster than the devices confirm them. Each device
// then syncs once for several, and the devices take turns. journal/wide-closures.md has the measurements.
type closurePacer struct {
	interval            time.Duration
	arrivedAt, raisedAt monotonic.Time
}

// handleWideClosure takes the number of devices that the closure requires, and how many of them are late with an earlier one.
func (p *closurePacer) handleWideClosure(now monotonic.Time, requiredCount, lateCount int) {
	if now.Sub(p.arrivedAt) > closureMemory || now.Sub(p.raisedAt) > closureIntervalLifetime {
		p.interval = 0
	}
	p.arrivedAt = now
	if 4*lateCount <= requiredCount {
		return
	}
	if p.interval == 0 {
		p.interval, p.raisedAt = minClosureInterval, now
	} else if now.Sub(p.raisedAt) > 4*p.interval {
		p.interval, p.raisedAt = maxClosureInterval, now
	}
}
