package credit

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
)

// Weight is a sender's claim on a relay's buffer, relative to other senders.
type Weight int64

// The weights by kind of sender.
const (
	LeafWeight  Weight = 2
	RelayWeight Weight = 4
	// RemoteGatewayWeight is for a gateway of another site.
	RemoteGatewayWeight Weight = 16
	// LocalGatewayWeight is for a gateway of this site, which sends consensus traffic or feeds.
	LocalGatewayWeight Weight = 64
)

// Account is the receiver's record of one link's grant.
type Account struct {
	grant Grant
	// heldWindow is the largest window since the last confirmed grant.
	// Invariant: heldWindow >= grant.Window.
	heldWindow int64
	// heldRate is the largest rate since then.
	heldRate    int64
	isConfirmed bool
	isPreferred bool
	isClosed    bool
	isSilent    bool
	weight      Weight
	blockedAt   monotonic.Time
	// revokedAt is when the last packet arrived that could be acknowledged under a grant above the renewal window.
	revokedAt        monotonic.Time
	handleChange     func()
	usage            usage
	reorderAllowance reorderAllowance
	flight           flightState
	// preferenceGeneration is the last grant before isPreferred changed. isPreferenceConfirmed is set by a later one.
	preferenceGeneration  uint64
	isPreferenceConfirmed bool
}

// Grant returns the current grant.
func (a *Account) Grant() Grant { return a.grant }

// IsConfirmed reports whether the sender has confirmed the current grant.
func (a *Account) IsConfirmed() bool { return a.isConfirmed }

// policy decides the shares. The Budget enforces the limits.
type policy interface {
	// getInitialWindow returns the window of a new account, or 0 to refuse it.
	getInitialWindow(budget *Budget, weight Weight) int64
	// prepareShares is called once before getTargetWindow and getRate are called for each account.
	prepareShares(budget *Budget)
	getTargetWindow(account *Account) int64
	// getHeldLimit returns the bound on heldBytes for an increase of the account's grant.
	getHeldLimit(budget *Budget, account *Account) int64
	// getAdvanceWindow returns the window up to which an account may grow into the spare bytes.
	getAdvanceWindow(budget *Budget, account *Account) int64
	getRate(account *Account, window int64) int64
}

// Budget divides a receiver's buffer and rate among its links.
type Budget struct {
	policy policy
	// poolBytes is the buffer without the handshake reserve. Invariant: heldBytes <= poolBytes.
	poolBytes int64
	// spareBytes is the part of the pool that only new accounts and advances may use. It is all
	// that a node grants while the grants of its previous run may be outstanding.
	spareBytes int64
	// renewalWindow is what a sender may use after FullWindowLease, or 0 if that lease does not apply.
	renewalWindow int64
	// heldBytes sums heldWindow over open accounts and closed ones that are not released.
	heldBytes int64
	// heldRate sums heldRate likewise, and rateLimit bounds it.
	heldRate, rateLimit int64
	accounts            []*Account
	releases            queue.Queue[release]
	reorderAllowances   reorderAllowances
	// nextIdleAt is at most the earliest busyUntil of any busy account.
	nextIdleAt monotonic.Time

	startupEndsAt   monotonic.Time
	isStarting      bool
	isDirty         bool
	nextRebalanceAt monotonic.Time
	// phases has the future changes of the pool, in order.
	phases []phase
}

// phase is a size of the pool after a start.
type phase struct {
	startsAt              monotonic.Time
	poolBytes, spareBytes int64
}

// release is a closed account whose last packets may be in the network until at.
type release struct {
	account *Account
	at      monotonic.Time
}

func newBudget(now monotonic.Time, bufferBytes int64) *Budget {
	return &Budget{
		poolBytes: bufferBytes - bufferBytes/16, rateLimit: math.MaxInt64,
		nextIdleAt: monotonic.Never, startupEndsAt: now.Add(ReclaimDelay), isStarting: true,
	}
}

// getPoolRate returns bytesPerSecond without the handshake reserve.
func getPoolRate(bytesPerSecond int64) int64 {
	return bytesPerSecond - min(max(bytesPerSecond/100, 2000), bytesPerSecond/8)
}

// CanOpen reports whether the buffer has room for another account of weight.
func (b *Budget) CanOpen(weight Weight) bool {
	window := b.policy.getInitialWindow(b, weight)
	return window > 0 && b.heldBytes+window <= b.poolBytes && window <= b.reorderAllowances.getMaxWindow(&Account{}, b.heldBytes)
}

// Open returns an account with an unconfirmed grant, or nil if the buffer is
// exhausted. Advance calls handleChange whenever it changes the grant.
func (b *Budget) Open(weight Weight, handleChange func()) *Account {
	if !b.CanOpen(weight) {
		return nil
	}
	window := b.policy.getInitialWindow(b, weight)
	account := &Account{heldWindow: window, weight: weight, handleChange: handleChange}
	account.grant = Grant{Generation: 1, Window: window, BytesPerSecond: b.reserveRate(account, window)}
	b.heldBytes += window
	b.holdFlight(account, false)
	b.reorderAllowances.followWindow(account, window)
	b.accounts = append(b.accounts, account)
	b.isDirty = true
	return account
}

// Confirm records that the sender obeys the grant of generation, which frees any larger earlier window.
func (b *Budget) Confirm(account *Account, generation uint64) {
	if generation != account.grant.Generation {
		return
	}
	account.isConfirmed = true
	b.holdFlight(account, true)
	if account.isPreferred && !account.isPreferenceConfirmed && generation > account.preferenceGeneration {
		account.isPreferenceConfirmed, b.isDirty = true, true
	}
	b.reduceHeldShares(account, account.grant)
}

// ReportBlocked records that the sender has more data than its grant allows. Only a relay reacts.
func (b *Budget) ReportBlocked(now monotonic.Time, account *Account) {
	if account.blockedAt > 0 && now.Sub(account.blockedAt) <= busyHold {
		b.markBusy(account, now.Add(blockedPeriod))
	}
	account.blockedAt, b.isDirty = now, true
}

// SetPreferred selects the accounts that share most of a leaf's budget. A relay ignores it.
func (b *Budget) SetPreferred(account *Account, isPreferred bool) {
	if account.isPreferred != isPreferred {
		account.isPreferred, b.isDirty = isPreferred, true
		account.preferenceGeneration, account.isPreferenceConfirmed = account.grant.Generation, false
	}
}

// SetSilent records whether the sender of account has stopped answering. A leaf gives such
// a sender the minimum, even if it has no other relay yet: the link to another one needs that credit.
func (b *Budget) SetSilent(account *Account, isSilent bool) {
	account.isSilent, b.isDirty = isSilent, b.isDirty || account.isSilent != isSilent
}

// Close stops granting to account. Its window stays reserved until Release.
func (b *Budget) Close(account *Account) {
	b.accounts = slices.DeleteFunc(b.accounts, func(other *Account) bool { return other == account })
	b.releaseUnusableWindow(account)
	b.reorderAllowances.followWindow(account, 0)
	b.recordRevocation(account)
	account.isClosed = true
	b.isDirty = true
}

// Release frees the window of a closed account whose sender can send no more.
func (b *Budget) Release(account *Account) { b.reduceHeldShares(account, Grant{}) }

// ReleaseAt calls Release at releaseAt, which must not precede that of an earlier call.
func (b *Budget) ReleaseAt(account *Account, releaseAt monotonic.Time) {
	b.releases.Push(release{account: account, at: releaseAt})
}

func (b *Budget) getReleaseDeadline() monotonic.Time {
	if b.releases.Len() == 0 {
		return monotonic.Never
	}
	deadline := b.releases.Items()[0].at
	if account := b.findUnreleasedFullWindow(); account != nil {
		deadline = min(deadline, b.GetHandoverDeadline(account))
	}
	return deadline
}

func (b *Budget) reduceHeldShares(account *Account, kept Grant) {
	if kept.Window < account.heldWindow {
		b.heldBytes -= account.heldWindow - kept.Window
		account.heldWindow, b.isDirty = kept.Window, true
	}
	if kept.BytesPerSecond < account.heldRate {
		b.heldRate -= account.heldRate - kept.BytesPerSecond
		account.heldRate, b.isDirty = kept.BytesPerSecond, true
	}
}

// reserveRate returns the policy's rate for window, or as much of it as other accounts do not hold.
func (b *Budget) reserveRate(account *Account, window int64) int64 {
	rate := max(min(b.policy.getRate(account, window), b.rateLimit-(b.heldRate-account.heldRate)), 1)
	if rate > account.heldRate {
		b.heldRate, account.heldRate = b.heldRate+rate-account.heldRate, rate
	}
	return rate
}

// Advance moves grants toward their targets and returns when it must be called again.
func (b *Budget) Advance(now monotonic.Time) monotonic.Time {
	if b.isStarting && now >= b.startupEndsAt {
		b.isStarting, b.isDirty = false, true
	}
	for ; len(b.phases) > 0 && now >= b.phases[0].startsAt; b.phases = b.phases[1:] {
		b.poolBytes, b.spareBytes, b.isDirty = b.phases[0].poolBytes, b.phases[0].spareBytes, true
	}
	b.isDirty = b.reorderAllowances.shrinkDue(now) || b.isDirty
	for now >= b.getReleaseDeadline() {
		if now >= b.releases.Items()[0].at {
			b.Release(b.releases.Pop().account)
		} else {
			b.ReclaimFullWindow(b.findUnreleasedFullWindow())
		}
	}
	if now >= b.nextIdleAt {
		b.expireBusyAccounts(now)
	}
	if b.isDirty && now >= b.nextRebalanceAt {
		b.isDirty = false
		b.nextRebalanceAt = now.Add(time.Duration(len(b.accounts)) * rebalanceIntervalPerAccount)
		b.policy.prepareShares(b)
		for _, account := range b.accounts {
			b.adjustGrant(account)
		}
	}
	return b.GetDeadline()
}

// GetDeadline returns when Advance has work to do.
func (b *Budget) GetDeadline() monotonic.Time {
	return min(b.getReleaseDeadline(), b.reorderAllowances.getDeadline(), b.getRebalanceDeadline())
}

func (b *Budget) getRebalanceDeadline() monotonic.Time {
	switch {
	case b.isDirty:
		return b.nextRebalanceAt
	case b.isStarting:
		return min(b.startupEndsAt, b.nextIdleAt)
	case len(b.phases) > 0:
		return min(b.phases[0].startsAt, b.nextIdleAt)
	}
	return b.nextIdleAt
}

// getGrowthLimit returns the bound on heldBytes for increases of existing grants.
func (b *Budget) getGrowthLimit() int64 {
	if b.isStarting {
		return b.spareBytes
	}
	return b.poolBytes - b.spareBytes
}

func (b *Budget) adjustGrant(account *Account) {
	target := b.policy.getTargetWindow(account)
	window := min(target, max(account.heldWindow+max(b.policy.getHeldLimit(b, account)-b.heldBytes, 0), b.policy.getAdvanceWindow(b, account)))
	window = min(window, b.reorderAllowances.getMaxWindow(account, b.heldBytes+b.getStandbyReserve()))
	if current := account.grant.Window; window < target && window < current+current/8 {
		window = current // A small partial increase is not worth a packet.
	}
	rate := b.reserveRate(account, window)
	flightLimit := b.chooseFlightLimit(account, window, rate)
	if window == account.grant.Window && rate == account.grant.BytesPerSecond && flightLimit == account.grant.FlightLimit {
		return
	}
	if window <= b.renewalWindow {
		b.releaseUnusableWindow(account)
	}
	if window > account.heldWindow {
		b.heldBytes += window - account.heldWindow
		account.heldWindow = window
	}
	if window != account.grant.Window {
		b.reorderAllowances.followWindow(account, window)
		// An account that was visited earlier may use what this has freed.
		b.isDirty = b.isDirty || window < account.grant.Window && b.reorderAllowances.limit > 0
	}
	b.recordRevocation(account)
	account.grant = Grant{Generation: account.grant.Generation + 1, Window: window, BytesPerSecond: rate, FlightLimit: flightLimit}
	account.isConfirmed = false
	b.holdFlight(account, false)
	account.handleChange()
}
