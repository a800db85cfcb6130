package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// A leaf's path can be far slower than the rate that it advertises. Normal data then fills the granted window, which takes
// seconds to drain, and a closure waits behind it in the network. On such a path, the backlog waits at the relay instead,
// where a closure overtakes it. journal/decisions/door-latency.md has the measurements.
const (
	// minSlowPathBytes admits a datagram beside small packets, and not beside another. Above maxSlowPathBytes the limit ends.
	minSlowPathBytes = 600
	maxSlowPathBytes = 16 << 10
)

// slowPath limits the bytes in flight at which normal and bulk data may be sent to a leaf.
type slowPath struct {
	// limitBytes is 0 unless the path is slow.
	limitBytes      int64
	slowSampleCount int
	// longSampleCount counts the consecutive samples with minBeaconDelay at a limit of one datagram, until mayBeHeld.
	longSampleCount int
	// limitedAt is when the limit last held back data.
	limitedAt monotonic.Time
}

// mayBeHeld reports that even a single datagram has had the delay of power save. Normal data then obeys the delay window too, whose probes detect that.
func (p *slowPath) mayBeHeld() bool { return p.longSampleCount >= minSlowSampleCount }

// adjustSlowPath takes each round-trip sample. A node that lacks CPU time measures its own delay, so it sets no limit.
func (a *admission) adjustSlowPath(now monotonic.Time, sample time.Duration) {
	s, path := a.sender, &a.slowPath
	if !s.isToLeaf || now >= a.bulkPacing.shared.limitedUntil || a.liveness.lag.IsLagging(now) {
		*path = slowPath{}
		return
	}
	// A queue that the other links see too is the radio's, which this link cannot drain by yielding. Power save can make its mean negative.
	sharedQueueDelay := min(max(a.bulkPacing.shared.patchQueueDelay, 0), slowPathTargetDelay)
	queueDelay := sample - s.delayWindow.GetBase(&s.rtt) - sharedQueueDelay
	if path.limitBytes > 0 && path.limitBytes <= 2*minSlowPathBytes && queueDelay >= minBeaconDelay {
		path.longSampleCount++
	} else if !path.mayBeHeld() || path.limitBytes > maxSlowPathBytes/4 {
		path.longSampleCount = 0
	}
	switch {
	case path.limitBytes == 0 && queueDelay < slowQueueDelay:
		path.slowSampleCount = 0
	case path.limitBytes == 0:
		if path.slowSampleCount++; path.slowSampleCount == minSlowSampleCount {
			path.limitBytes = min(max(s.flight.bytes/2, minSlowPathBytes), maxSlowPathBytes)
		}
	case queueDelay > slowPathTargetDelay:
		path.limitBytes = max(path.limitBytes*3/4, minSlowPathBytes)
	case path.limitedAt >= s.flight.ackedSentAt:
		if path.limitBytes += path.limitBytes / 2; path.limitBytes > maxSlowPathBytes {
			*path = slowPath{}
		}
	}
}

// waitForSlowPath reports whether data of class must wait for an acknowledgement, and requests one if so.
func (a *admission) waitForSlowPath(now monotonic.Time, class Class) bool {
	s, path := a.sender, &a.slowPath
	if path.limitBytes == 0 || class < Normal || s.flight.bytes < path.limitBytes || s.flight.elicitingCount == 0 {
		return false
	}
	// Power save looks like a slow path, until the delay window's hold probes have added its delay to the base.
	if probeAt := s.delayWindow.GetHoldProbeTime(); a.needsDelayWindow(class) {
		if now >= probeAt {
			return false
		}
		s.resumeAt = min(s.resumeAt, probeAt)
	}
	path.limitedAt = now
	if s.flight.unrequestedBytes >= minSlowPathBytes {
		s.pending |= frame.Ping
	}
	return true
}
