// Package boottime reads a monotonic clock that counts suspend. The clock of package time stops while
// the machine sleeps, so an age or a period of validity that is measured with it would outlast a suspend.
package boottime

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Since returns the time that has passed since earlier, which is a result of Now.
func Since(earlier monotonic.Time) time.Duration { return Now().Sub(earlier) }
