package credit

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

const (
	// A leaf's primary relay is busy once busyWindowCount steady windows, or smaller granted ones, have arrived within usageRoundTripCount round trips.
	usageRoundTripCount = 9
	busyWindowCount     = 4
)

// usage detects that its grant, rather than its demand, limits a sender. Only such a busy sender gets
// most of the buffer, because the share of a sender that fails is unavailable for ReclaimDelay.
type usage struct {
	lastReceivedAt  monotonic.Time
	periodStartedAt monotonic.Time
	periodBytes     int64
	// busyUntil is 0 while the sender is not busy.
	busyUntil monotonic.Time
}

// RecordData counts a packet with byteCount bytes of data that arrived for account, whose round-trip time is rtt.
// Chunks belong to a transfer or a catch-up, which would soon be limited. So one window of them is enough, or one BLOCKED frame of a local gateway.
func (b *Budget) RecordData(now monotonic.Time, account *Account, byteCount int, isChunk bool, rtt time.Duration) {
	account.usage.lastReceivedAt = now
	if isChunk && account.weight == LocalGatewayWeight && account.blockedAt > 0 && now.Sub(account.blockedAt) <= busyHold {
		b.markBusy(account, account.blockedAt.Add(blockedPeriod))
	}
	if !account.isPreferred {
		return
	}
	b.recordRoundTrip(account, rtt)
	if isChunk {
		byteCount *= busyWindowCount
	}
	u := &account.usage
	if now.Sub(u.periodStartedAt) > max(usageRoundTripCount*rtt, minUsagePeriod) {
		u.periodStartedAt, u.periodBytes = now, 0
	}
	u.periodBytes += int64(byteCount)
	if u.periodBytes >= busyWindowCount*min(b.getSteadyWindow(), account.grant.Window) {
		u.periodStartedAt, u.periodBytes = now, 0
		b.markBusy(account, now.Add(max(busyHold, usageRoundTripCount*rtt)))
	}
}

// RecordOutage notes that a run of packets for account was lost. They take up the sender's window for their lifetime. A relay ignores it.
func (b *Budget) RecordOutage(now monotonic.Time, account *Account) {
	if account.isPreferred {
		b.markBusy(account, now.Add(datagram.MaxLifetime))
	}
}

// IsBusy reports whether the grant limits the sender.
func (a *Account) IsBusy() bool { return a.usage.busyUntil != 0 }

func (b *Budget) markBusy(account *Account, until monotonic.Time) {
	b.isDirty = b.isDirty || !account.IsBusy()
	account.usage.busyUntil, b.nextIdleAt = max(account.usage.busyUntil, until), min(b.nextIdleAt, until)
}

func (b *Budget) expireBusyAccounts(now monotonic.Time) {
	b.nextIdleAt = monotonic.Never
	for _, account := range b.accounts {
		if until := account.usage.busyUntil; until > now {
			b.nextIdleAt = min(b.nextIdleAt, until)
		} else if account.IsBusy() {
			account.usage.busyUntil, b.isDirty = 0, true
		}
	}
}

// getSteadyWindow returns the window of a leaf's primary relay that is not busy. An equal window stays free for its successor.
func (b *Budget) getSteadyWindow() int64 { return (b.poolBytes - b.spareBytes) * 15 / 32 }
