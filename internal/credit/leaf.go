package credit

import "github.com/kernwick/kernwick/internal/monotonic"

const (
	// leafSpareCount is the number of minimum shares that a leaf keeps for new links.
	leafSpareCount = 3
	// While the large share is unavailable, the preferred link gets an advance from the spare shares: one that is
	// kept for this after a start, and failoverAdvanceCount until the lease of a silent relay has lapsed.
	failoverAdvanceCount = 2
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
	extraWindow, preferredRate       int64
}

// NewLeafBudget returns the budget of a node that receives almost everything over one link at a time.
func NewLeafBudget(now monotonic.Time, bufferBytes, bytesPerSecond int64) *Budget {
	budget := newBudget(now, bufferBytes)
	// A 64 KiB buffer gives 3.5 KiB, which carries full v1 datagrams.
	minWindow := max(bufferBytes*7/128, MinWindow)
	budget.spareBytes = (leafSpareCount + 1) * minWindow
	// The pool holds at most 17 minimum windows, so their rates stay within the pool's 7/8.
	minRate := max(bytesPerSecond/128, min(keepaliveBytesPerSecond, bytesPerSecond/20), 1)
	budget.policy = &leafPolicy{poolRate: getPoolRate(bytesPerSecond), minWindow: minWindow, steadyWindow: budget.getSteadyWindow(), minRate: minRate}
	return budget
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
	if budget.isStarting {
		p.extraWindow = p.minWindow / preferredCount
	}
}

func (p *leafPolicy) getTargetWindow(account *Account) int64 {
	// A standby that has died with the primary would hold the window until its lease lapses.
	if !account.isPreferred || !account.isPreferenceConfirmed {
		return p.minWindow
	}
	if account.IsBusy() {
		return p.minWindow + p.extraWindow
	}
	return min(p.minWindow+p.extraWindow, p.steadyWindow)
}

func (p *leafPolicy) getAdvanceWindow(budget *Budget, account *Account) int64 {
	limit := budget.poolBytes - p.minWindow
	if budget.isStarting {
		limit = budget.spareBytes
	}
	return min(account.heldWindow+max(limit-budget.heldBytes, 0), (1+failoverAdvanceCount)*p.minWindow)
}

func (p *leafPolicy) getRate(account *Account, _ int64) int64 {
	if account.isPreferred {
		return p.preferredRate
	}
	return p.minRate
}
