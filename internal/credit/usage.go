package credit

import (
	"time"

	"github.com/kernwick/kernwick/internal/monotonic"
)

const (
	// A leaf is busy once busyWindowCount steady windows have arrived within usageRoundTripCount round trips.
	usageRoundTripCount = 9
	busyWindowCount     = 4
	// minUsagePeriod covers the time that a sender on a short path needs to react to an acknowledgement.
	minUsagePeriod = 90 * time.Millisecond
	// busyHold is how long a leaf stays busy after the last such period.
	busyHold = 500 * time.Millisecond
)

// usage detects that the window, rather than the demand, limits what a leaf receives from its primary relay.
type usage struct {
	periodStartedAt monotonic.Time
	periodBytes     int64
	// busyUntil is 0 while the leaf is not busy.
	busyUntil monotonic.Time
}

// RecordData counts byteCount bytes of data that arrived for account, whose round-trip time is rtt. A relay ignores it.
func (b *Budget) RecordData(now monotonic.Time, account *Account, byteCount int, rtt time.Duration) {
	if !account.isPreferred {
		return
	}
	u := &b.usage
	if now.Sub(u.periodStartedAt) > max(usageRoundTripCount*rtt, minUsagePeriod) {
		u.periodStartedAt, u.periodBytes = now, 0
	}
	if u.periodBytes += int64(byteCount); u.periodBytes >= busyWindowCount*b.getSteadyWindow() {
		b.isDirty = b.isDirty || u.busyUntil == 0
		*u = usage{periodStartedAt: now, busyUntil: now.Add(max(busyHold, usageRoundTripCount*rtt))}
	}
}

// getSteadyWindow returns the window of a leaf's primary relay while the leaf is not busy. The window
// of a silent relay is held for ReclaimDelay, so an equal window must be free for its successor.
func (b *Budget) getSteadyWindow() int64 { return (b.poolBytes - b.spareBytes) * 15 / 32 }
