package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// peakPeriod is the time constant of the present rate. That of the mean rates is safetyMemory.
	peakPeriod = 20 * time.Millisecond
	// A patch runs at these multiples of its nominal rate. The middle one applies at the mean
	// of live traffic. It exceeds 1 because the delay window often prevents the highest rates.
	minPatchFactor, middlePatchFactor, maxPatchFactor = 0.1, 1.1, 1.9
)

// rateMeter is a moving average in bytes per second.
type rateMeter float64

// addBytes advances the average by elapsed and then counts byteCount. period is its time constant.
func (m *rateMeter) addBytes(byteCount int64, elapsed, period time.Duration) {
	*m = rateMeter((float64(*m)*period.Seconds() + float64(byteCount)) / (period + elapsed).Seconds())
}

// airtimeBudget keeps the sum of a relay's traffic to leaves near its mean: patches yield to a peak of live
// data byte for byte, and run faster while it is below its mean. The peaks of all relays of a site coincide, so this needs
// neither the radio's rate nor a queue that has already formed. journal/deadlines.md has the measurements.
type airtimeBudget struct {
	presentLive, meanLive, meanPatch rateMeter
	updatedAt                        monotonic.Time
}

func (a *airtimeBudget) addBytes(now monotonic.Time, liveBytes, patchBytes int64) {
	elapsed := now.Sub(a.updatedAt)
	a.presentLive.addBytes(liveBytes, elapsed, peakPeriod)
	a.meanLive.addBytes(liveBytes, elapsed, safetyMemory)
	a.meanPatch.addBytes(patchBytes, elapsed, safetyMemory)
	a.updatedAt = now
}

// computePatchFactor returns the multiple of their nominal rate at which patches may run now.
func (a *airtimeBudget) computePatchFactor(now monotonic.Time) float64 {
	a.addBytes(now, 0, 0)
	excess := (a.presentLive - a.meanLive) / max(a.meanLive, a.meanPatch, 1)
	return min(max(middlePatchFactor-float64(excess), minPatchFactor), maxPatchFactor)
}
