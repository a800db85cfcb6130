package daemon

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// readClock counts suspend, so a device that resumes knows that it is stale and that its leases have ended.
func readClock() monotonic.Time { return boottime.Now() + clockOrigin }

// runtimeOrigin is a reading of Go's monotonic clock, which needs no system call but stops during a suspend.
var runtimeOrigin = time.Now()

// clockReading is a result of readClock, from which the rest of a turn derives its times. A suspend within the turn makes
// those too early, as it would any reading that precedes it. So no age that the application gets may use them.
type clockReading struct {
	now monotonic.Time
	// runtimeAt is the time since runtimeOrigin, read after now.
	runtimeAt time.Duration
}

func takeClockReading() clockReading { return clockReading{readClock(), time.Since(runtimeOrigin)} }

// estimateNow never exceeds a later result of readClock.
func (r clockReading) estimateNow() monotonic.Time {
	return r.now.Add(time.Since(runtimeOrigin) - r.runtimeAt)
}

// convertDeadline returns the zero time for Never.
func (r clockReading) convertDeadline(deadline monotonic.Time) time.Time {
	if deadline == monotonic.Never {
		return time.Time{}
	}
	return runtimeOrigin.Add(r.runtimeAt + deadline.Sub(r.now))
}
