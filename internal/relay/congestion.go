package relay

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// A receipt is late by the time that it takes beyond the device's best plus minTolerance, or plus half of that best if it is more.
	minTolerance = 15 * time.Millisecond
	// The backoff follows the median lateness of roundSampleCount receipts.
	roundSampleCount = 64
	maxBackoff       = 12 * batchInterval
	// The backoff's half-life is halfLifeGain times the duration of the congestion so far. A single stall then has a short effect,
	// and the backoff of a site that stays near its limit does not fall back to the edge of congestion.
	halfLifeGain = 2
)

// backoffRule converts a median lateness to a backoff of gain times its excess over tolerance.
type backoffRule struct {
	gain                     float64
	tolerance, maxBackoff    time.Duration
	minHalfLife, maxHalfLife time.Duration
}

// journal/decisions/measured-hold.md has the measurements.
var (
	// closureRule applies beside closures, which any queue delays.
	closureRule = backoffRule{gain: 4, maxBackoff: maxBackoff, minHalfLife: 3 * time.Second, maxHalfLife: 3 * time.Second}
	// normalRule applies otherwise. A short queue then delays messages less than a backoff would.
	normalRule = backoffRule{
		tolerance: 20 * time.Millisecond, gain: 16, maxBackoff: maxBackoff / 2, minHalfLife: 250 * time.Millisecond, maxHalfLife: 30 * time.Second,
	}
)

// burstTimer measures the time from the end of one device's burst to its receipt.
type burstTimer struct {
	// progress is nil unless the timer runs. It sent the burst's last offer, serial, at sentAt.
	progress *cursor
	serial   message.Serial
	sentAt   monotonic.Time
	// isOpen means that the burst has more offers.
	isOpen bool
	// transmission is the time that the burst needs at the device's rate. Without this
	// allowance, a longer hold would make larger bursts and so lengthen itself.
	transmission time.Duration
	// best is the shortest time seen. It drifts upward, so that it follows a lasting change.
	best time.Duration
}

func (t *burstTimer) isRunning() bool { return t.progress != nil }

// noteOffer times the offer that progress has just sent in a burst, unless an earlier burst is unconfirmed.
func (t *burstTimer) noteOffer(now monotonic.Time, progress *cursor, transmission time.Duration) {
	t.isOpen = t.isOpen || !t.isRunning()
	if t.isOpen {
		t.sentAt, t.progress, t.serial = now, progress, progress.sent
		t.transmission += transmission
	}
}

// stopIfConfirmed returns the lateness of a burst that has just been confirmed. It is negative for a timely one.
func (t *burstTimer) stopIfConfirmed(now monotonic.Time) (lateness time.Duration, isConfirmed bool) {
	if !t.isRunning() || t.isOpen || t.serial.After(t.progress.resolved) {
		return 0, false
	}
	elapsed := now.Sub(t.sentAt)
	if t.best == 0 {
		t.best = elapsed
	}
	lateness = elapsed - t.transmission - t.best - max(minTolerance, t.best/2)
	*t = burstTimer{best: min(elapsed, t.best+t.best/256)}
	return lateness, true
}

// congestionEstimator lengthens the holds while most devices confirm late. The radio,
// the processors or the disks are then congested, and fewer bursts leave more of them to closures.
type congestionEstimator struct {
	samples []time.Duration
	// hasClosures selects the backoffRule. The scheduler sets it with each message.
	hasClosures bool
	// peak is the backoff at lateAt.
	peak, halfLife time.Duration
	// The last congestion had late rounds of samples from lateSince to lateAt. Both are 0 before the first.
	lateSince, lateAt monotonic.Time
	// isLate describes the last round. With few devices, a round takes seconds.
	isLate bool
}

// getBackoff returns the time that is added to holds.
func (c *congestionEstimator) getBackoff(now monotonic.Time) time.Duration {
	if c.peak == 0 {
		return 0
	}
	decay := math.Exp2(-float64(now.Sub(c.lateAt)) / float64(c.halfLife))
	return time.Duration(float64(c.peak) * decay).Truncate(time.Millisecond)
}

func (c *congestionEstimator) addSample(now monotonic.Time, lateness time.Duration) {
	c.samples = append(c.samples, lateness)
	if len(c.samples) < roundSampleCount {
		return
	}
	slices.Sort(c.samples)
	rule := &normalRule
	if c.hasClosures {
		rule = &closureRule
	}
	excess := c.samples[roundSampleCount/2] - rule.tolerance
	backoff := min(time.Duration(rule.gain*float64(excess)), rule.maxBackoff)
	c.samples = c.samples[:0]
	wasLate := c.isLate
	if c.isLate = backoff > 0; !c.isLate {
		return
	}
	// Lateness that returns once the backoff has fallen is the same congestion.
	if !wasLate && !isRecent(now, c.lateAt, activityTimeout+4*c.halfLife) {
		c.lateSince = now
	}
	c.peak, c.lateAt = max(backoff, c.getBackoff(now)), now
	c.halfLife = min(max(halfLifeGain*now.Sub(c.lateSince), rule.minHalfLife), rule.maxHalfLife)
}
