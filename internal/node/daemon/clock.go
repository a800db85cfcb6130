package daemon

import (
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// readClock counts suspend, so a device that resumes knows that it is stale and that its leases have ended.
func readClock() monotonic.Time { return boottime.Now() + clockOrigin }
