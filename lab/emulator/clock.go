package emulator

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// getClockOrigin returns the instant at which the machine's monotonic clock was
// zero. Go reads that clock without a system call, but hides its value.
var getClockOrigin = sync.OnceValue(func() time.Time {
	var origin time.Time
	bestUncertainty := time.Duration(math.MaxInt64)
	// Several samples discard those during which the process was descheduled.
	for range 8 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic("read CLOCK_MONOTONIC: " + err.Error())
		}
		if uncertainty := time.Since(before); uncertainty < bestUncertainty {
			bestUncertainty, origin = uncertainty, before.Add(uncertainty/2-time.Duration(reading.Nano()))
		}
	}
	return origin
})

// ReadClock returns a time that all processes of one machine can compare.
func ReadClock() monotonic.Time { return monotonic.Time(time.Since(getClockOrigin())) }

// ConvertTime returns what ReadClock returns at the given time.
func ConvertTime(at time.Time) monotonic.Time { return monotonic.Time(at.Sub(getClockOrigin())) }

// convertDeadline maps the zero time, which means no deadline, to monotonic.Never.
func convertDeadline(deadline time.Time) monotonic.Time {
	if deadline.IsZero() {
		return monotonic.Never
	}
	return ConvertTime(deadline)
}

// restoreDeadline is the inverse of convertDeadline.
func restoreDeadline(deadline monotonic.Time) time.Time {
	if deadline == monotonic.Never {
		return time.Time{}
	}
	return getClockOrigin().Add(time.Duration(deadline))
}

// ReadWallClock returns the node's wall time, with its clock skew.
func (f *Faults) ReadWallClock() time.Time {
	return time.Now().Add(time.Duration(f.ClockOffset.Load()))
}
