package recovery

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// routeChangeTimeout is how long a window stays at one datagram before the delay counts as part of the route.
	routeChangeTimeout = time.Second
	// maxBaseIncrease bounds the queue that windows build if each takes the other's queue for a longer route.
	maxBaseIncrease = 200 * time.Millisecond
	// Many windows of one datagram do fill a path, so a window must carry over 1/sharedBytesDivisor of their bytes.
	sharedBytesDivisor = 5
)

// routeEstimate finds the base of a route that has become longer, for which RTT needs up to twice basePeriod.
// A delay that persists with one datagram in flight is not the window's own queue.
type routeEstimate struct {
	// base is 0 unless the route seems longer.
	base time.Duration
	// minSample is the lowest sample since minimalSince, from which on the window has allowed one datagram.
	minSample    time.Duration
	minimalSince monotonic.Time
	// ackedBytes counts from minimalSince on, when Urgency.SharedAckedBytes was initialSharedBytes.
	ackedBytes, initialSharedBytes int64
}

func (r *routeEstimate) getBase(linkBase time.Duration) time.Duration {
	return min(max(linkBase, r.base), linkBase+maxBaseIncrease)
}

func (r *routeEstimate) addSample(now monotonic.Time, sample time.Duration, isWindowMinimal bool, ackedBytes int64, urgency *Urgency) {
	r.ackedBytes += ackedBytes
	r.base, r.minSample = min(r.base, sample), min(r.minSample, sample)
	switch {
	case !isWindowMinimal:
		r.minimalSince = 0
	case r.minimalSince == 0:
		r.minimalSince, r.minSample, r.ackedBytes, r.initialSharedBytes = now, sample, 0, urgency.SharedAckedBytes
	case now.Sub(r.minimalSince) >= routeChangeTimeout:
		if urgency.IgnoresOtherWindows || urgency.SharedAckedBytes-r.initialSharedBytes < sharedBytesDivisor*r.ackedBytes {
			r.base = r.minSample
		}
		r.minimalSince = 0
	}
}
