package hedge

import (
	"slices"
	"time"
)

const (
	// uploadBytesPerSecond is the rate that a gateway must sustain to avoid a second upload to another one.
	uploadBytesPerSecond = 4 << 20
)

// ComputeUploadTime returns the Request.WorkTime of a publish.
func ComputeUploadTime(payloadBytes int) time.Duration {
	return time.Duration(payloadBytes) * time.Second / uploadBytesPerSecond
}

// ComputeSilenceTimeout returns the time without a byte, pings included, after which a connection counts as silent.
func ComputeSilenceTimeout(failoverDelay time.Duration) time.Duration {
	return PingInterval + failoverDelay/4
}

// Class selects a request's failover delay and its retry budget. Each class has a budget of its own.
type Class int

const (
	// Query may wait for another site, and so gets the whole failover delay.
	Query Class = iota
	// Urgent is a stream, or a change that is not Background. It gets half of the failover delay, and so fails over during an election.
	Urgent
	// Background is a publish below the priority safety. Its parallel attempts take from the budget too.
	Background
	// replacement is a stream that opens beside a silent one. All of its attempts take from the budget.
	replacement
	classCount
)

// Request describes a call to a Policy.
type Request struct {
	Class         Class
	FailoverDelay time.Duration
	// WorkTime is how long a healthy gateway may need, beyond an ordinary request.
	WorkTime time.Duration
	// IsSilent reports whether the client has a silent connection to a gateway.
	IsSilent func(gatewayIndex int) bool
	// DrawDuration returns a random duration below limit.
	DrawDuration func(limit time.Duration) time.Duration
}

// Failure describes an attempt that ended without a definite answer.
type Failure struct {
	RetryAfter time.Duration
	// IsOverload means status 429. Otherwise only a Query or Background request waits for RetryAfter, which outlasts an election.
	IsOverload bool
	// IsSiteWide means that every other gateway would refuse too.
	IsSiteWide bool
	// IsRejection means that a further attempt at this gateway would get the same answer.
	IsRejection bool
	// IsUnreachable means that there was no connection. Such attempts load no gateway, so their repetition takes nothing from the budget.
	IsUnreachable bool
}

// Call schedules the attempts of one request. Each gateway has at most one attempt in
// progress, and a slow attempt continues beside later ones. It is not safe for concurrent use.
type Call struct {
	policy   *Policy
	request  Request
	plan     Plan
	gateways []gatewayState
	// nextPosition indexes plan.Order.
	nextPosition int
	hasStarted   bool
}

type gatewayState struct {
	isActive, hasRejected, wasUnreachable bool
	failureCount                          int
	retryAt                               time.Duration
}

// StartCall plans a request.
func (p *Policy) StartCall(now time.Duration, request Request) *Call {
	if request.Class == Urgent {
		request.FailoverDelay /= 2
	}
	plan := p.PlanRequest(now, request.FailoverDelay, request.WorkTime)
	if request.IsSilent(plan.Order[0]) {
		plan.FirstDelay = 0
	}
	return &Call{policy: p, request: request, plan: plan, gateways: make([]gatewayState, p.gatewayCount)}
}

// ExcludeSilentGateway makes a new call open a stream beside the one at gatewayIndex. The caller abandons
// the call if that gateway sends again. A gateway that is only busy thus loses its streams at a bounded rate.
func (c *Call) ExcludeSilentGateway(gatewayIndex int) {
	c.request.Class, c.gateways[gatewayIndex].isActive, c.hasStarted = replacement, true, true
}

// StartNextAttempt selects the next gateway, if one may be tried. Call it again after delay, and after each RecordFailure.
func (c *Call) StartNextAttempt(now time.Duration) (gatewayIndex int, isStarted bool, delay time.Duration) {
	failoverDelay := c.request.FailoverDelay + c.request.WorkTime
	if !c.hasStarted {
		failoverDelay, c.hasStarted = c.plan.FirstDelay, true
	}
	delay = failoverDelay
	for range c.gateways {
		index := c.plan.Order[c.nextPosition]
		c.nextPosition = (c.nextPosition + 1) % len(c.gateways)
		switch gateway := &c.gateways[index]; {
		case gateway.isActive || gateway.hasRejected:
		case now < gateway.retryAt:
			delay = min(delay, gateway.retryAt-now)
		case !c.chargeBudget(now, gateway):
			delay = min(delay, c.drawBackoff(max(gateway.failureCount, 1), 0))
		default:
			gateway.isActive = true
			return index, true, failoverDelay
		}
	}
	return 0, false, delay
}

// chargeBudget reports whether the budget allows an attempt at gateway.
func (c *Call) chargeBudget(now time.Duration, gateway *gatewayState) bool {
	budget := &c.policy.budgets[c.request.Class]
	switch {
	case c.request.Class == Background && c.HasActiveAttempt():
		// Publishes that wait at a gateway must leave retries for their predecessor.
		return budget.takeRetry(now, MaxRetryCount/2)
	case c.request.Class == replacement || gateway.failureCount > 0 && !gateway.wasUnreachable:
		return budget.takeRetry(now, 0)
	}
	return true
}

// RecordAnswer notes the definite answer, and the latency of its own attempt.
func (c *Call) RecordAnswer(gatewayIndex int, latency time.Duration) {
	c.gateways[gatewayIndex].isActive = false
	c.policy.RecordAnswer(c.plan, gatewayIndex, latency)
	c.policy.budgets[c.request.Class].recordAnswer()
}

// RecordFailure ends the attempt at gatewayIndex.
func (c *Call) RecordFailure(now time.Duration, gatewayIndex int, failure Failure) {
	gateway := &c.gateways[gatewayIndex]
	gateway.isActive, gateway.hasRejected, gateway.wasUnreachable = false, failure.IsRejection, failure.IsUnreachable
	if class := c.request.Class; !failure.IsOverload && (class == Urgent || class == replacement) {
		failure.RetryAfter = 0
	}
	retryAt := now + c.drawBackoff(gateway.failureCount+1, failure.RetryAfter)
	for index := range c.gateways {
		if failed := &c.gateways[index]; failed == gateway || failure.IsSiteWide {
			failed.failureCount, failed.retryAt = failed.failureCount+1, retryAt
		}
	}
}

// HasActiveAttempt reports whether an attempt is in progress.
func (c *Call) HasActiveAttempt() bool {
	return slices.ContainsFunc(c.gateways, func(gateway gatewayState) bool { return gateway.isActive })
}

// IsRejectedByAll reports whether no gateway may be tried again.
func (c *Call) IsRejectedByAll() bool {
	return !slices.ContainsFunc(c.gateways, func(gateway gatewayState) bool { return !gateway.hasRejected })
}

// HasEveryGatewayFailed reports whether an attempt has failed at each gateway.
func (c *Call) HasEveryGatewayFailed() bool {
	return !slices.ContainsFunc(c.gateways, func(gateway gatewayState) bool { return gateway.failureCount == 0 })
}

// drawBackoff returns the delay after the failureCount-th failure of one gateway.
func (c *Call) drawBackoff(failureCount int, retryAfter time.Duration) time.Duration {
	mean := RetryDelay << min(failureCount-1, maxRetryDoublings)
	return max(mean/2, retryAfter) + c.request.DrawDuration(mean)
}
