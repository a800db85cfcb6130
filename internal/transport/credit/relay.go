package credit

import "github.com/kernwick/kernwick/internal/base/monotonic"

const (
	// minWeightCapacity bounds the default windows of a relay with few links.
	minWeightCapacity = 256
	// maxLeafSurplusFactor bounds a blocked leaf's surplus, as a multiple of its default window.
	maxLeafSurplusFactor = 7
	// steadySurplusDivisor leaves room for several successors of a silent upstream.
	steadySurplusDivisor = 6
	// leafReserveDivisor keeps those successors from taking the last bytes, which blocked leaves need.
	leafReserveDivisor = 32
)

// relayPolicy divides half of the budget by weight, and the rest among senders
// that reported being blocked. A sender keeps its surplus until another needs it.
// Each rate is proportional to its window.
type relayPolicy struct {
	ratePerWindowByte float64
	// weightCapacity is a power of two that is at least the sum of the weights.
	// It changes rarely, and with it every default window.
	weightCapacity  Weight
	windowPerWeight int64
	// steadySurplus bounds the surplus of a relay that is not busy.
	steadySurplus int64
	// Leaves and relays compete separately, so that a leaf's report takes nothing from a relay.
	leaves, relays surplusGroup
}

// surplusGroup is a set of senders that share surplus equally.
type surplusGroup struct {
	lastBlockedAt monotonic.Time
	blockedCount  int64
	// window is the surplus of each blocked sender.
	window int64
}

func (g *surplusGroup) isBlocked(account *Account) bool {
	return account.blockedAt > 0 && g.lastBlockedAt.Sub(account.blockedAt) <= blockedPeriod
}

// divideSurplus shares surplus. A quarter share stays free for the next blocked sender, even if the others are paused.
func (g *surplusGroup) divideSurplus(surplus, maxWindow int64) {
	share := min(max(surplus, 0)*4/(4*g.blockedCount+1), maxWindow)
	if share < g.window || share > g.window+g.window/4 {
		g.window = share - share/16 // The margin absorbs new links without changing these grants.
	}
}

// NewRelayBudget returns the budget of a node that receives over many links at once.
func NewRelayBudget(now monotonic.Time, bufferBytes, bytesPerSecond int64) *Budget {
	budget := newBudget(now, bufferBytes)
	budget.spareBytes = budget.poolBytes / 8
	budget.rateLimit = getPoolRate(bytesPerSecond)
	budget.policy = &relayPolicy{weightCapacity: minWeightCapacity}
	budget.policy.prepareShares(budget)
	return budget
}

// getInitialWindow leaves room for a burst of further handshakes before the next rebalancing.
func (p *relayPolicy) getInitialWindow(budget *Budget, weight Weight) int64 {
	limit := budget.poolBytes
	if budget.isStarting {
		limit = budget.spareBytes
	}
	return max(min(p.getDefaultWindow(weight), (limit-budget.heldBytes)/32), MinWindow)
}

func (p *relayPolicy) getGroup(account *Account) *surplusGroup {
	if account.weight == LeafWeight {
		return &p.leaves
	}
	return &p.relays
}

func (p *relayPolicy) prepareShares(budget *Budget) {
	// Senders of the previous run get no acknowledgement, so they hold window but no rate.
	// The few bytes that a starting relay may grant can therefore carry a larger share of its rate.
	ratedBytes := budget.poolBytes
	if budget.isStarting && budget.heldBytes <= budget.spareBytes*3/2 {
		ratedBytes = 2 * budget.spareBytes
	}
	p.ratePerWindowByte = float64(budget.rateLimit) / float64(ratedBytes)
	var totalWeight Weight
	for _, account := range budget.accounts {
		totalWeight += account.weight
		group := p.getGroup(account)
		group.lastBlockedAt = max(group.lastBlockedAt, account.blockedAt)
	}
	for p.weightCapacity < totalWeight {
		p.weightCapacity *= 2
	}
	for p.weightCapacity > max(4*totalWeight, minWeightCapacity) {
		p.weightCapacity /= 2
	}
	p.windowPerWeight = budget.getGrowthLimit() / 2 / int64(p.weightCapacity)
	p.steadySurplus = budget.getGrowthLimit() / steadySurplusDivisor
	p.divideSurplus(budget)
}

func (p *relayPolicy) divideSurplus(budget *Budget) {
	surplus := budget.getGrowthLimit()
	p.leaves.blockedCount, p.relays.blockedCount = 0, 0
	for _, account := range budget.accounts {
		surplus -= p.getDefaultWindow(account.weight)
		if group := p.getGroup(account); group.isBlocked(account) {
			group.blockedCount++
		}
	}
	p.leaves.divideSurplus(surplus/2, maxLeafSurplusFactor*p.getDefaultWindow(LeafWeight))
	p.relays.divideSurplus(surplus-p.leaves.blockedCount*p.leaves.window, budget.poolBytes)
}

func (p *relayPolicy) getDefaultWindow(weight Weight) int64 {
	return max(p.windowPerWeight*int64(weight), MinWindow)
}

func (p *relayPolicy) getTargetWindow(account *Account) int64 {
	window := p.getDefaultWindow(account.weight)
	switch group := p.getGroup(account); {
	case !group.isBlocked(account):
		return window
	case account.IsBusy() || account.weight == LeafWeight:
		return window + group.window
	default:
		return window + min(group.window, p.steadySurplus)
	}
}

func (*relayPolicy) getHeldLimit(budget *Budget, account *Account) int64 {
	limit := budget.getGrowthLimit()
	if account.weight != LeafWeight {
		limit -= limit / leafReserveDivisor
	}
	return limit
}

func (*relayPolicy) getAdvanceWindow(*Budget, *Account) int64 { return 0 }

func (p *relayPolicy) getRate(_ *Account, window int64) int64 {
	return max(int64(float64(window)*p.ratePerWindowByte), 1)
}
