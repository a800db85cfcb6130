package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// rejectionWaitFactor times the failover delay is how long the other copies of a change may take to answer after one was rejected.
const rejectionWaitFactor = 4

// failover is the state of one request across gateways. Each gateway has at
// most one attempt in progress, and a slow attempt continues beside later ones.
type failover struct {
	client   *Client
	request  *request
	replies  chan *reply
	gateways []gatewayState
	plan     hedge.Plan
	// nextPosition indexes plan.Order.
	nextPosition int
	deadline     time.Time
	lastErr      error
}

// gatewayState is what one request knows about one gateway.
type gatewayState struct {
	// cancel is not nil while an attempt is in progress.
	cancel       context.CancelFunc
	failureCount int
	retryAt      time.Time
	wasConnected bool
	// hasRejected means that a further attempt would get the same rejection.
	hasRejected bool
}

// sendWithFailover returns the first definite answer, which the caller must close. With an
// error, isOutcomeUnknown reports that some gateway may have executed the change, or may yet.
func (c *Client) sendWithFailover(ctx context.Context, request *request) (answer *reply, isOutcomeUnknown bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, len(request.unknownCopies) > 0, err
	}
	state := failover{
		client: c, request: request, plan: c.policy.PlanRequest(time.Since(c.createdAt), c.failoverDelay, request.duration),
		replies: make(chan *reply), gateways: make([]gatewayState, len(c.baseURLs)), deadline: time.Now().Add(c.retryTimeout + request.duration),
	}
	answer, err = state.waitForAnswer(ctx)
	state.abandonAttempts()
	if response, found := errors.AsType[*responseError](err); found && ctx.Err() == nil {
		err = response.Problem
	}
	return answer, !isFinal(err) && len(request.unknownCopies) > 0, err
}

func (f *failover) waitForAnswer(ctx context.Context) (*reply, error) {
	f.startNextAttempt(ctx)
	timer := time.NewTimer(f.plan.FirstDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), f.lastErr)
		case <-timer.C:
			if !time.Now().Before(f.deadline) {
				return nil, f.explainFailure()
			}
			timer.Reset(min(f.startNextAttempt(ctx), time.Until(f.deadline)))
		case answer := <-f.replies:
			f.gateways[answer.gatewayIndex].cancel = nil
			if answer.err == nil {
				f.client.policy.RecordAnswer(f.plan, answer.gatewayIndex, f.client.readClock().Sub(answer.sentAt))
				f.getRetryBudget().recordAnswer()
				return answer, nil
			}
			answer.closeStream()
			if isFinal(answer.err) {
				return nil, answer.err
			}
			if f.recordFailure(answer); f.hasFailed() || f.shouldYield(answer.err) {
				return nil, f.explainFailure()
			}
			timer.Reset(0)
		}
	}
}

func (f *failover) getRetryBudget() *retryBudget {
	if f.request.isBackground {
		return &f.client.backgroundRetries
	}
	return &f.client.retries
}

// startNextAttempt tries the next gateway that may be tried, and returns the delay until it should be called again.
func (f *failover) startNextAttempt(ctx context.Context) time.Duration {
	failoverDelay := f.client.failoverDelay + f.request.duration
	delay := failoverDelay
	for range f.gateways {
		index := f.plan.Order[f.nextPosition]
		f.nextPosition = (f.nextPosition + 1) % len(f.gateways)
		switch gateway := &f.gateways[index]; {
		case gateway.cancel != nil || gateway.hasRejected:
		case time.Now().Before(gateway.retryAt):
			delay = min(delay, time.Until(gateway.retryAt))
		case (gateway.failureCount > 0 || f.request.isBackground && f.hasActiveAttempt()) && !f.getRetryBudget().takeRetry(f.client.readClock()):
			delay = min(delay, drawBackoff(max(gateway.failureCount, 1), 0))
		default:
			f.startAttempt(ctx, index)
			return failoverDelay
		}
	}
	return delay
}

func (f *failover) startAttempt(ctx context.Context, gatewayIndex int) {
	ctx, cancel := context.WithCancel(ctx)
	f.gateways[gatewayIndex].cancel = cancel
	go func() {
		answer := &reply{gatewayIndex: gatewayIndex, cancel: cancel}
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
			answer.sentAt = f.client.readClock()
			answer.connectionCount++
		}}
		answer.body, answer.stream, answer.err = f.client.sendAttempt(httptrace.WithClientTrace(ctx, trace), gatewayIndex, f.request)
		f.replies <- answer
	}()
}

func (f *failover) abandonAttempts() {
	activeCount := 0
	for _, gateway := range f.gateways {
		if gateway.cancel != nil {
			gateway.cancel()
			activeCount++
		}
	}
	for range activeCount {
		abandoned := <-f.replies
		abandoned.closeStream()
		f.request.recordCopy(abandoned)
	}
}

func (f *failover) recordFailure(answer *reply) {
	f.request.recordCopy(answer)
	gateway := &f.gateways[answer.gatewayIndex]
	retryAt := time.Now().Add(drawBackoff(gateway.failureCount+1, getRetryAfter(answer.err)))
	for index := range f.gateways {
		if failed := &f.gateways[index]; failed == gateway || isSiteOverloaded(answer.err) {
			failed.failureCount, failed.retryAt = failed.failureCount+1, retryAt
		}
	}
	gateway.wasConnected = gateway.wasConnected || answer.connectionCount > 0
	gateway.hasRejected = !isTransient(answer.err)
	if deadline := time.Now().Add(rejectionWaitFactor*f.client.failoverDelay + f.request.duration); gateway.hasRejected && deadline.Before(f.deadline) {
		f.deadline = deadline
	}
	if rankExplanation(answer.err) >= rankExplanation(f.lastErr) {
		f.lastErr = answer.err
	}
}

// rankExplanation is higher for an error that tells the caller more.
func rankExplanation(err error) int {
	switch {
	case isGatewayRejection(err):
		return 2
	case GetStatusCode(err) != 0:
		return 1
	}
	return 0
}

func (f *failover) shouldYield(err error) bool {
	return f.request.yieldToOverload != nil && GetStatusCode(err) == http.StatusTooManyRequests &&
		!f.hasActiveAttempt() && len(f.request.unknownCopies) == 0 && f.request.yieldToOverload()
}

func (f *failover) hasActiveAttempt() bool {
	return slices.ContainsFunc(f.gateways, func(gateway gatewayState) bool { return gateway.cancel != nil })
}

// hasFailed reports that no further attempt or answer can change the result.
func (f *failover) hasFailed() bool {
	isActive := f.hasActiveAttempt()
	if isGatewayRejection(f.lastErr) && (!f.request.isChange() || !isActive && len(f.request.unknownCopies) == 0) {
		return true
	}
	isRejectedByAll := !slices.ContainsFunc(f.gateways, func(gateway gatewayState) bool { return !gateway.hasRejected })
	// That usually means a wrong address.
	isRefusedByAll := !slices.ContainsFunc(f.gateways, func(gateway gatewayState) bool { return gateway.wasConnected || gateway.failureCount == 0 })
	return isRejectedByAll || isRefusedByAll && !isActive
}

func (f *failover) explainFailure() error {
	switch {
	case f.lastErr == nil:
		return fmt.Errorf("%w within %s", ErrUnreachable, f.client.retryTimeout)
	case GetStatusCode(f.lastErr) == 0:
		return fmt.Errorf("%w: %w", ErrUnreachable, f.lastErr)
	}
	return f.lastErr
}
