package relay

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// A receipt is late by the time that it takes beyond the device's best plus minTolerance, or plus half of that best if it is more.
	minTolerance = 15 * time.Millisecond
	// The backoff is backoffGain times the median lateness of roundSampleCount receipts.
	roundSampleCount = 64
	backoffGain      = 4
	maxBackoff       = 12 * batchInterval
	// A backoff that fell at once would hold the site at the edge of congestion.
	backoffHalfLife = 3 * time.Second
	// From saturatedBroadcastRate broadcasts a second, the devices' syncs are near the limit of a shared disk, and short bursts end in a
	// stall before any receipt is late. The backoff is then at least saturatedBackoff (journal/measurements/saturation.md).
	saturatedBroadcastRate = 100
	saturatedBackoff       = 6 * batchInterval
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
	// peak is the backoff at peakAt.
	peak       time.Duration
	peakAt     monotonic.Time
	broadcasts rate.Meter
}

// getBackoff returns the time that is added to holds.
func (c *congestionEstimator) getBackoff(now monotonic.Time) time.Duration {
	decay := math.Exp2(-float64(now.Sub(c.peakAt)) / float64(backoffHalfLife))
	return time.Duration(float64(c.peak) * decay).Truncate(time.Millisecond)
}

// addMessage precedes the getBackoff of each new message.
func (c *congestionEstimator) addMessage(now monotonic.Time, isBroadcast bool) {
	if isBroadcast {
		c.broadcasts.Add(now, 1)
	}
	if c.broadcasts.Get(now) >= saturatedBroadcastRate && c.getBackoff(now) < saturatedBackoff {
		c.peak, c.peakAt = saturatedBackoff, now
	}
}

func (c *congestionEstimator) addSample(now monotonic.Time, lateness time.Duration) {
	c.samples = append(c.samples, lateness)
	if len(c.samples) < roundSampleCount {
		return
	}
	slices.Sort(c.samples)
	if backoff := min(backoffGain*c.samples[roundSampleCount/2], maxBackoff); backoff > c.getBackoff(now) {
		c.peak, c.peakAt = backoff, now
	}
	c.samples = c.samples[:0]
}
