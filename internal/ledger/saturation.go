package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// ObserveSaturation records that a gateway of this site lacks the CPU time for the messages that were accepted already.
// Normal and bulk publishes then wait or are refused even below the minimum rate, which the site may be unable to carry.
// Unlike a delay of receipts, this evidence cannot come from slow or cut-off devices, and needs no receipt to arrive.
func (r *Replica) ObserveSaturation(now monotonic.Time) {
	if r.leadership != nil {
		r.leadership.admission.ObserveSaturation(now)
	}
}
