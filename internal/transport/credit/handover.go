package credit

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// A leaf hands its large window from one relay to the next in three steps:
//
//  1. It revokes the window with a smaller grant, which every later acknowledgement carries.
//  2. The relay confirms that grant, or FullWindowReclaimDelay passes. Only an acknowledgement renews
//     FullWindowLease, so packets that the relay sends after the revocation do not postpone that timeout.
//  3. It grants the window to the successor. After the timeout, that relay has a backlog, and so counts as busy if its predecessor did.

// recordRevocation is called before the grant of account changes or ends.
func (b *Budget) recordRevocation(account *Account) {
	if account.grant.Window > b.renewalWindow {
		account.revokedAt = account.usage.lastReceivedAt
	}
}

// CanReclaimFullWindow reports whether account holds a large window that its current grant no longer gives.
func (b *Budget) CanReclaimFullWindow(account *Account) bool {
	return b.renewalWindow > 0 && account.heldWindow > b.renewalWindow && (account.isClosed || account.grant.Window <= b.renewalWindow)
}

// GetHandoverDeadline returns when the unconfirmed revocation of account's window times out, or Never.
func (b *Budget) GetHandoverDeadline(account *Account) monotonic.Time {
	if !b.CanReclaimFullWindow(account) {
		return monotonic.Never
	}
	return account.revokedAt.Add(account.flight.heldLease + datagram.MaxLifetime)
}

// ReclaimFullWindow frees the revoked window. The caller waits for GetHandoverDeadline.
func (b *Budget) ReclaimFullWindow(account *Account) {
	for _, successor := range b.accounts {
		if successor.isPreferred && account.heldWindow > b.getSteadyWindow() {
			b.markBusy(successor, successor.usage.lastReceivedAt.Add(busyHold))
		}
	}
	b.reduceHeldShares(account, Grant{Window: b.renewalWindow, BytesPerSecond: account.heldRate})
}

// findUnreleasedFullWindow returns an account of ReleaseAt whose handover may time out before its release, or nil.
func (b *Budget) findUnreleasedFullWindow() *Account {
	if b.renewalWindow == 0 {
		return nil
	}
	for _, pending := range b.releases.Items() {
		if b.CanReclaimFullWindow(pending.account) {
			return pending.account
		}
	}
	return nil
}
