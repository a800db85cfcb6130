// Package recovery holds the parts of a link that react to loss and delay: the
// record of received packets, the round-trip estimate, the delay-based window
// and the detection of a path that drops large datagrams.
package recovery

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// RTT estimates the round-trip time, as in RFC 9002 section 5.
type RTT struct {
	latest, smoothed, variation time.Duration
	// current and previousBase give the bases of two consecutive periods.
	current      minimumFilter
	previousBase time.Duration
	periodEndsAt monotonic.Time
	// saved is current without the samples from savedAt on.
	saved   minimumFilter
	savedAt monotonic.Time
	// inherited takes the place of previousBase in the first period, unless it is zero.
	inherited Baseline
	// inheritedUntil is the latest end of a first period with an inherited base.
	inheritedUntil monotonic.Time
}

// Baseline is the base of a link, and the time at which that link would forget it.
type Baseline struct {
	rtt       time.Duration
	expiresAt monotonic.Time
}

// NewRTT returns an estimate that the first sample replaces. A guess of 0 means unknown.
func NewRTT(guess time.Duration) RTT {
	if guess <= 0 {
		guess = initialRTT
	}
	guess = min(guess, initialRTT)
	return RTT{latest: guess, smoothed: guess, variation: guess / 4, current: minimumFilter{lowest: guess}, previousBase: guess}
}

// AddSample adds a round-trip time that excludes the receiver's acknowledgement delay.
func (r *RTT) AddSample(now monotonic.Time, sample time.Duration) {
	if r.periodEndsAt == 0 {
		inherited := r.inherited
		*r = RTT{smoothed: sample, variation: sample / 4, current: minimumFilter{lowest: sample, lowestAt: now}, previousBase: math.MaxInt64, periodEndsAt: now.Add(basePeriod)}
		if inherited.rtt > 0 {
			r.previousBase, r.periodEndsAt = inherited.rtt, now.Add(inheritedBasePeriod)
			r.inheritedUntil = min(inherited.expiresAt, now.Add(basePeriod))
		}
	}
	if now >= r.periodEndsAt {
		r.previousBase, r.current, r.periodEndsAt = r.current.getMinimum(), minimumFilter{lowest: sample, lowestAt: now}, now.Add(basePeriod)
	}
	if now.Sub(r.savedAt) >= minimumSpacing {
		r.saved, r.savedAt = r.current, now
	}
	r.latest = sample
	r.current.addSample(now, sample)
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 8
	r.smoothed += (sample - r.smoothed) / 8
}

// DiscardRecentSamples keeps the samples that were just added out of the base, because the clock has stopped during their round trip.
func (r *RTT) DiscardRecentSamples(now monotonic.Time) {
	if now.Sub(r.savedAt) < minimumSpacing {
		r.current = r.saved
	}
}

// InheritBase makes the base of an earlier link over the same path count for a short time after the first sample.
func (r *RTT) InheritBase(earlier Baseline) { r.inherited = earlier }

// HoldInheritedBase is called while a queue, and not a slower path, may explain higher samples.
// The inherited base then lasts at most as long as it would have on the earlier link.
func (r *RTT) HoldInheritedBase(now monotonic.Time) {
	if now < r.inheritedUntil && r.periodEndsAt != 0 {
		r.periodEndsAt = max(r.periodEndsAt, min(now.Add(inheritedBasePeriod), r.inheritedUntil))
	}
}

// GetBaseline returns the argument of InheritBase for a later link. An inherited base keeps its expiry.
func (r *RTT) GetBaseline() Baseline {
	switch {
	case r.periodEndsAt == 0:
		return r.inherited
	case r.previousBase < r.current.getMinimum():
		return Baseline{rtt: r.previousBase, expiresAt: max(r.periodEndsAt, r.inheritedUntil)}
	}
	return Baseline{rtt: r.Base(), expiresAt: r.periodEndsAt.Add(basePeriod)}
}

// Restart lets the next sample replace the estimate, because the path has changed.
func (r *RTT) Restart() { r.periodEndsAt = 0 }

// Latest returns the last sample.
func (r *RTT) Latest() time.Duration { return r.latest }

// Smoothed returns the moving average.
func (r *RTT) Smoothed() time.Duration { return r.smoothed }

// Variation returns the mean deviation of the samples.
func (r *RTT) Variation() time.Duration { return r.variation }

// Base returns the round-trip time with empty queues.
func (r *RTT) Base() time.Duration { return min(r.current.getMinimum(), r.previousBase) }

// ProbeTimeout returns the time after which an acknowledgement is overdue.
func (r *RTT) ProbeTimeout() time.Duration {
	return r.smoothed + max(4*r.variation, timerGranularity) + MaxAckDelay
}

// ReorderWindow returns by how much one packet may plausibly be slower than another.
func (r *RTT) ReorderWindow() time.Duration {
	return max(r.Base()/4, min(4*r.variation, r.smoothed), timerGranularity)
}
