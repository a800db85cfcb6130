package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// saturationReportLifetime spans a few reports, because a saturated gateway sends them late.
const saturationReportLifetime = 300 * time.Millisecond

// ObserveSaturation records that a gateway of this site lacks the CPU time for the messages that were accepted already.
// Normal and bulk publishes then wait or are refused even below the minimum rate, which the site may be unable to carry.
// Unlike a delay of receipts, this evidence cannot come from slow or cut-off devices, and needs no receipt to arrive.
func (r *Replica) ObserveSaturation(now monotonic.Time) {
	if r.leadership != nil {
		r.leadership.admission.observeSaturation(now)
	}
}

// observeSaturation suspends the normal and bulk publishes, because a gateway lacks the CPU time for the accepted ones.
func (a *admission) observeSaturation(now monotonic.Time) {
	a.deliveryLimiter.Suspend(now, saturationReportLifetime)
}
