package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
)

const (
	// liveShare is the share of the time that live data takes at its mean rate.
	liveShare = 0.45
)

// patchClock paces the patches of a relay. Each packet of live data to a leaf stops it for a time, so patches fill
// the gaps of live traffic and the sum stays near its mean. The peaks of all relays of a site coincide, so this needs
// neither the radio's rate nor a queue that has already formed. journal/decisions/closure-tail.md has the measurements.
type patchClock struct {
	liveBytes, patchBytes, stoppedSeconds rate.Meter
	// lag is the total of all stops, through stoppedUntil.
	lag          time.Duration
	stoppedUntil monotonic.Time
}

func (c *patchClock) addLiveBytes(now monotonic.Time, byteCount int64) {
	// Live traffic that is small beside the patches needs no such share.
	seconds := liveShare * float64(byteCount) / max(c.liveBytes.Add(now, float64(byteCount)), c.patchBytes.Get(now)/2, minBulkBytesPerSecond)
	start := max(now, c.stoppedUntil)
	c.stoppedUntil = min(start.Add(time.Duration(seconds*float64(time.Second))), now.Add(maxLiveBacklog))
	c.lag += c.stoppedUntil.Sub(start)
	c.stoppedSeconds.Add(now, c.stoppedUntil.Sub(start).Seconds())
}

// getPatchTime returns the clock's reading at now.
func (c *patchClock) getPatchTime(now monotonic.Time) monotonic.Time {
	return max(now, c.stoppedUntil).Add(-c.lag)
}

// findNodeTime returns when the clock reaches a future patchTime, unless it stops again.
func (c *patchClock) findNodeTime(patchTime monotonic.Time) monotonic.Time {
	return patchTime.Add(c.lag)
}

// getSpeed returns the recent share of the time in which the clock ran.
func (c *patchClock) getSpeed(now monotonic.Time) float64 {
	return 1 - min(c.stoppedSeconds.Get(now), liveShare)
}
