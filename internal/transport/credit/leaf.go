package credit

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// leafSpareCount is the number of minimum shares that a leaf keeps for new links.
	leafSpareCount = 3
	// While the large share is unavailable, the preferred link gets an advance from the spare shares: one that is
	// kept for this after a start, and failoverAdvanceCount until the window of a silent relay is reclaimed.
	failoverAdvanceCount = 2
	// renewalShareCount is the number of minimum shares that a sender may use after FullWindowLease.
	renewalShareCount = 2
	// minRenewalBufferBytes exempts smaller buffers from FullWindowLease: those shares would not carry a closure and its copy.
	minRenewalBufferBytes = 64 << 10
	// keepaliveBytesPerSecond is the rate that a standby relay needs to answer polls and renew its lease.
	keepaliveBytesPerSecond = 512
)

// leafPolicy gives each link a minimum and the preferred link the rest of the rate. That
// link gets the rest of the buffer only while it uses its steady window. The rate
// moves without a confirmation: a sender that has not seen its new grant gets no
// acknowledgement either, so it can send at most its window more.
type leafPolicy struct {
	poolRate                         int64
	minWindow, steadyWindow, minRate int64
	maxWindow                        int64
	extraWindow, preferredRate       int64
	// idleWindow bounds the window of a preferred link that is not busy.
	idleWindow int64
}

// NewLeafBudget returns the budget of a node that receives almost everything over one link at a time.
func NewLeafBudget(now monotonic.Time, bufferBytes, bytesPerSecond int64) *Budget {
	budget := newBudget(now, bufferBytes)
	minWindow := getLeafMinWindow(bufferBytes)
	budget.reorderAllowances = reorderAllowances{limit: budget.poolBytes, linkBytes: minWindow + GetReorderAllowance(minWindow) + 1}
	budget.spareBytes = (leafSpareCount + 1) * minWindow
	// Without FullWindowLease, the successor of a silent primary has only the remainder until ReclaimDelay.
	maxWindow := bufferBytes * 9 / 20
	if bufferBytes >= minRenewalBufferBytes {
		maxWindow = budget.poolBytes
		// Once the full windows of the previous run have left the network, its senders need about the spare shares.
		budget.startupEndsAt = now.Add(FullWindowReclaimDelay)
		budget.renewalWindow = renewalShareCount * minWindow
		budget.phases = []phase{
			{startsAt: budget.startupEndsAt, poolBytes: budget.poolBytes - budget.spareBytes, spareBytes: minWindow},
			{startsAt: now.Add(ReclaimDelay), poolBytes: budget.poolBytes, spareBytes: budget.spareBytes},
		}
	}
	// The pool holds at most 17 minimum windows, so their rates stay within the pool's 7/8.
	minRate := max(bytesPerSecond/128, min(keepaliveBytesPerSecond, bytesPerSecond/20), 1)
	budget.policy = &leafPolicy{
		poolRate: getPoolRate(bytesPerSecond), minWindow: minWindow, steadyWindow: budget.getSteadyWindow(), maxWindow: maxWindow, minRate: minRate,
	}
	return budget
}

// getLeafMinWindow gives 3.5 KiB of a 64 KiB buffer, which carries full v1 datagrams.
func getLeafMinWindow(bufferBytes int64) int64 { return max(bufferBytes*7/128, MinWindow) }

// GetRenewalLimit is Allowance.GetLimit for data to a leaf with a buffer of bufferBytes, from FullWindowLease until the lease is renewed.
func GetRenewalLimit(bufferBytes int64, tier Tier) int64 {
	if bufferBytes < minRenewalBufferBytes {
		return bufferBytes
	}
	allowance := Allowance{Grant: Grant{Window: renewalShareCount * getLeafMinWindow(bufferBytes)}}
	limit := allowance.GetLimit(Urgent)
	if tier == Ordinary {
		limit -= urgentReserveBytes / 2
	}
	return limit
}

func (p *leafPolicy) getInitialWindow(budget *Budget, _ Weight) int64 {
	if budget.isStarting && budget.heldBytes+p.minWindow > budget.spareBytes {
		return 0
	}
	return p.minWindow
}

func (p *leafPolicy) prepareShares(budget *Budget) {
	var preferredCount int64
	for _, account := range budget.accounts {
		if account.isPreferred {
			preferredCount++
		}
	}
	preferredCount = max(preferredCount, 1)
	accountCount := int64(len(budget.accounts))
	p.extraWindow = max(budget.getGrowthLimit()-accountCount*p.minWindow, 0) / preferredCount
	p.preferredRate = p.minRate + max(p.poolRate-accountCount*p.minRate, 0)/preferredCount
	p.extraWindow = min(p.extraWindow, p.maxWindow-p.minWindow)
	p.idleWindow = p.steadyWindow
	if budget.isStarting {
		p.idleWindow = p.minWindow + p.minWindow/preferredCount
	}
}

func (p *leafPolicy) getTargetWindow(account *Account) int64 {
	// A standby that has died with the primary would hold the window until its lease lapses.
	if !account.isPreferred || !account.isPreferenceConfirmed || account.isSilent {
		return p.minWindow
	}
	if account.IsBusy() {
		return p.minWindow + p.extraWindow
	}
	return min(p.minWindow+p.extraWindow, p.idleWindow)
}

func (*leafPolicy) getHeldLimit(budget *Budget, _ *Account) int64 { return budget.getGrowthLimit() }

func (p *leafPolicy) getAdvanceWindow(budget *Budget, account *Account) int64 {
	limit := budget.poolBytes - p.minWindow
	if budget.isStarting {
		limit = budget.spareBytes
	}
	maxWindow := (1 + failoverAdvanceCount) * p.minWindow
	if account.flight.isSupported {
		maxWindow = p.steadyWindow // A flight limit leaves that much at a revocation.
	}
	return min(account.heldWindow+max(limit-budget.heldBytes, 0), maxWindow)
}

func (p *leafPolicy) getRate(account *Account, _ int64) int64 {
	if account.isPreferred {
		return p.preferredRate
	}
	return p.minRate
}
