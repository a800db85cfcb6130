// Package hedge decides in which order a client tries its gateways, and when it repeats a
// request. It performs no I/O, so that the Go client and the simulator's client share it.
package hedge

import (
	"slices"
	"sync"
	"time"
)

// Policy is the state of one client. It is safe for concurrent use. Its times count from any fixed instant.
type Policy struct {
	gatewayCount int
	budgets      [classCount]retryBudget

	mutex          sync.Mutex
	preferredIndex int
	// isSlow describes the latest answer, and hedgeCount counts the hedged requests since the latest fast one.
	isSlow     bool
	hedgeCount int
	hedgedAt   time.Duration
}

// Plan is how one request tries the gateways.
type Plan struct {
	// Order has each gateway index once.
	Order []int
	// FirstDelay is how long the first gateway may be silent before the second is tried as well.
	FirstDelay time.Duration
	// isMeasured is false if the request is slow on every gateway.
	isMeasured bool
}

// NewPolicy returns a policy that prefers gateway 0.
func NewPolicy(gatewayCount int) *Policy {
	return &Policy{gatewayCount: gatewayCount, hedgedAt: -minInterval}
}

// PlanRequest plans a request for which a healthy gateway may need workTime more than for an ordinary one.
func (p *Policy) PlanRequest(now, failoverDelay, workTime time.Duration) Plan {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	plan := Plan{Order: make([]int, p.gatewayCount), FirstDelay: failoverDelay + workTime, isMeasured: workTime < slowLatency/4}
	for offset := range plan.Order {
		plan.Order[offset] = (p.preferredIndex + offset) % p.gatewayCount
	}
	otherCount := p.gatewayCount - 1
	if plan.isMeasured && p.isSlow && otherCount > 0 && now-p.hedgedAt >= minInterval<<min(p.hedgeCount/otherCount, maxDoublings) {
		slices.Reverse(plan.Order[1 : 2+p.hedgeCount%otherCount])
		plan.FirstDelay = min(plan.FirstDelay, slowLatency)
		p.hedgeCount, p.hedgedAt = p.hedgeCount+1, now
	}
	return plan
}

// RecordAnswer notes the gateway that answered first, and the latency of its own attempt.
func (p *Policy) RecordAnswer(plan Plan, gatewayIndex int, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A late answer of a former preferred gateway must not make it preferred again.
	if gatewayIndex != plan.Order[0] {
		p.preferredIndex = gatewayIndex
	}
	if plan.isMeasured && gatewayIndex == p.preferredIndex {
		p.isSlow = latency > slowLatency
		if !p.isSlow {
			p.hedgeCount = 0
		}
	}
}

// RecordBrokenStream stops preferring the gateway whose stream broke.
func (p *Policy) RecordBrokenStream(gatewayIndex int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.preferredIndex == gatewayIndex {
		p.preferredIndex = (gatewayIndex + 1) % p.gatewayCount
	}
}
