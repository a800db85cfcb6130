package consensus

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	// usualLatencyWeight is the inverse weight of an interval in the moving average.
	usualLatencyWeight = 64
)

// slownessDetector finds a leader whose commits are slow for any cause, such as its disk.
type slownessDetector struct {
	// usualLatency outlasts terms.
	usualLatency time.Duration
	// bestLatency is the shortest time from proposal to application in this interval, or 0.
	bestLatency   time.Duration
	slowTickCount int
}

func (d *slownessDetector) recordLatency(latency time.Duration) {
	d.bestLatency = max(min(cmp.Or(d.bestLatency, latency), latency), 1)
}

// finishInterval reports whether the leader is slow. waitingTime is the age of its oldest unapplied entry.
func (d *slownessDetector) finishInterval(waitingTime, timeoutExtension time.Duration) bool {
	if cmp.Or(d.bestLatency, waitingTime) > max(minSlowLatency, slowLatencyFactor*d.usualLatency)+timeoutExtension {
		d.slowTickCount++
	} else if d.bestLatency > 0 {
		d.slowTickCount = 0
	}
	if d.bestLatency > 0 {
		d.usualLatency += (d.bestLatency - d.usualLatency) / usualLatencyWeight
	}
	d.bestLatency = 0
	return d.slowTickCount >= slowTickLimit+int(timeoutExtension/health.HeartbeatInterval)
}

// penalty keeps a voter that has resigned from leading again.
type penalty struct {
	duration time.Duration
	endsAt   monotonic.Time
}

func (p *penalty) isActive(now monotonic.Time) bool { return now < p.endsAt }

func (p *penalty) startPeriod(now monotonic.Time) {
	if isRecent(now, p.endsAt, maxPenalty) {
		p.duration = min(2*p.duration, maxPenalty)
	} else {
		p.duration = minPenalty
	}
	p.endsAt = now.Add(p.duration)
}
