package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// A link that opens on a full radio takes the queue for part of its base round trip. Its patch then keeps a longer
// queue, and starves every link whose base is right. So a relay briefly limits all its patches to one datagram in flight,
// which lets such links measure the drained radio. journal/bugs/k31-inflated-base.md has the measurements.

// slowdown is the state that the links of an endpoint share.
type slowdown struct {
	getWallTime                      func() time.Time
	radioFullUntil, startsAt, endsAt monotonic.Time
}

// baseCheck has a link's base at the start of the last slowdown in which it carried a patch, which ended at endsAt.
type baseCheck struct {
	base   time.Duration
	endsAt monotonic.Time
}

// updateSlowdown is called with each round-trip sample of a patch. hasShrunk means that the sample has reduced the delay window.
func (b *bulkPacing) updateSlowdown(now monotonic.Time, hasShrunk bool) {
	shared, rtt := &b.shared.slowdown, &b.sender.rtt
	if hasShrunk {
		shared.radioFullUntil = now.Add(slowdownInterval)
	}
	isBaseConfirmed := b.baseCheck.endsAt != 0 && rtt.Base() >= b.baseCheck.base-baseTolerance
	if !isBaseConfirmed && b.sender.delayWindow.CanShrink() && now < shared.radioFullUntil && now >= shared.endsAt {
		wallTime := shared.getWallTime()
		shared.startsAt = now.Add(wallTime.Truncate(slowdownInterval).Add(slowdownInterval).Sub(wallTime))
		// One round trip drains the queue, and the base needs two samples.
		shared.endsAt = shared.startsAt.Add(min(2*(rtt.Smoothed()+recovery.MaxAckDelay), maxSlowdownDuration))
	}
}

// waitForSlowdown reports whether the next packet of a patch must wait for the acknowledgement of the previous one.
func (b *bulkPacing) waitForSlowdown(now monotonic.Time) bool {
	endsAt, window := b.shared.slowdown.endsAt, &b.sender.delayWindow
	if now < b.shared.slowdown.startsAt || now >= endsAt || !b.connection.hasLeaf() || window.CarriesBacklog {
		return false
	}
	if b.baseCheck.endsAt != endsAt {
		b.baseCheck = baseCheck{base: b.sender.rtt.Base(), endsAt: endsAt}
	}
	return !window.IsEmpty()
}
