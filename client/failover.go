package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// rejectionWaitFactor times the failover delay is how long the other copies of a change may take to answer after one was rejected.
const rejectionWaitFactor = 4

// failover runs the attempts of one request, as its hedge.Call schedules them.
type failover struct {
	client  *Client
	request *request
	call    *hedge.Call
	replies chan *reply
	// cancels has, by gateway, the function that aborts the attempt in progress, or nil.
	cancels []context.CancelFunc
	// attempts has every attempt, in the order of their starts.
	attempts []attempt
	// abortCount counts the attempts that abortNewestAttempt has ended.
	abortCount int
	// progress is nil unless the request has a large body.
	progress     *uploadProgress
	deadline     time.Time
	wasConnected bool
	lastErr      error
}

type attempt struct {
	gatewayIndex int
	startedAt    time.Time
}

func (c *Client) newFailover(request *request) *failover {
	call := c.policy.StartCall(time.Since(c.createdAt), hedge.Request{
		Class: request.getClass(), FailoverDelay: c.failoverDelay, WorkTime: request.duration, IsSilent: c.isGatewaySilent, DrawDuration: rand.N[time.Duration],
	})
	return &failover{
		client: c, request: request, call: call, replies: make(chan *reply), cancels: make([]context.CancelFunc, len(c.routes)),
		deadline: time.Now().Add(c.retryTimeout + request.duration), progress: newUploadProgress(len(request.body)),
	}
}

// sendWithFailover returns the first definite answer, which the caller must close. With an
// error, isOutcomeUnknown reports that some gateway may have executed the change, or may yet.
func (c *Client) sendWithFailover(ctx context.Context, request *request) (answer *reply, isOutcomeUnknown bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, len(request.unknownCopies) > 0, err
	}
	answer, err = c.newFailover(request).waitForAnswer(ctx)
	if response, found := errors.AsType[*responseError](err); found && ctx.Err() == nil {
		err = response.cause
	}
	return answer, !isFinal(err) && len(request.unknownCopies) > 0, err
}

// openReplacement opens a stream at any gateway but a silent one.
func (c *Client) openReplacement(ctx context.Context, request *request, silentGatewayIndex int) (*reply, error) {
	state := c.newFailover(request)
	state.call.ExcludeSilentGateway(silentGatewayIndex)
	return state.waitForAnswer(ctx)
}

func (f *failover) waitForAnswer(ctx context.Context) (*reply, error) {
	defer f.abandonAttempts()
	timer := time.NewTimer(f.startNextAttempt(ctx))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			f.leaveSilentGateways(ctx.Err())
			return nil, errors.Join(ctx.Err(), f.lastErr)
		case <-timer.C:
			if delay := f.progress.takeExtension(f.client.failoverDelay + f.request.duration); delay > 0 && f.call.HasActiveAttempt() {
				f.deadline = f.deadline.Add(delay)
				timer.Reset(delay)
				continue
			}
			if !time.Now().Before(f.deadline) {
				return nil, f.explainFailure()
			}
			f.abortNewestAttempt()
			timer.Reset(min(f.startNextAttempt(ctx), time.Until(f.deadline)))
		case answer := <-f.replies:
			f.cancels[answer.gatewayIndex] = nil
			if isFinal(answer.err) || isTicketRequired(answer.err) || isGatewayRejection(answer.err) && !f.request.isChange() {
				f.call.RecordAnswer(answer.gatewayIndex, f.client.readClock().Sub(answer.sentAt))
			}
			if answer.err == nil {
				f.leaveSlowUpload(answer.gatewayIndex)
				if f.request.observeSuccess != nil {
					f.request.observeSuccess(answer.gatewayIndex, f.client.readClock().Sub(answer.sentAt))
				}
				return answer, nil
			}
			answer.closeStream()
			if isFinal(answer.err) || isTicketRequired(answer.err) {
				return nil, answer.err
			}
			f.recordFailure(answer)
			if !f.call.HasActiveAttempt() {
				f.progress.reset()
			}
			if f.hasFailed() || f.shouldYield(answer.err) {
				return nil, f.explainFailure()
			}
			timer.Reset(0)
		}
	}
}

// startNextAttempt tries the next gateway that may be tried, and returns the delay until it should be called again.
func (f *failover) startNextAttempt(ctx context.Context) time.Duration {
	gatewayIndex, isStarted, delay := f.call.StartNextAttempt(time.Since(f.client.createdAt))
	if isStarted {
		f.startAttempt(ctx, gatewayIndex)
	}
	return delay
}

// abortNewestAttempt frees a route if all routes are silent and share addresses. A load balancer may have sent each
// attempt to the same paused gateway, and selects again for the next. The older attempts continue, in case they are only slow.
func (f *failover) abortNewestAttempt() {
	hasIdleRoute := slices.ContainsFunc(f.cancels, func(cancel context.CancelFunc) bool { return cancel == nil })
	if hasIdleRoute || !f.client.hasSharedAddresses() {
		return
	}
	// The timeout doubles, so that a gateway that is slow on every route finally gets its time.
	newest := f.attempts[len(f.attempts)-1]
	if time.Since(newest.startedAt) >= (f.client.failoverDelay+f.request.duration)<<f.abortCount {
		f.cancels[newest.gatewayIndex]()
		f.abortCount++
	}
}

func (f *failover) startAttempt(ctx context.Context, gatewayIndex int) {
	ctx, cancel := context.WithCancel(ctx)
	f.cancels[gatewayIndex], f.attempts = cancel, append(f.attempts, attempt{gatewayIndex: gatewayIndex, startedAt: time.Now()})
	go func() {
		answer := &reply{gatewayIndex: gatewayIndex, cancel: cancel}
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			answer.connection = unwrapStreamConnection(info.Conn)
			if answer.connection != nil {
				f.client.routes[gatewayIndex].streamConnection.Store(answer.connection)
			}
			answer.sentAt = f.client.readClock()
			answer.connectionCount++
		}}
		answer.err = f.client.sendAttempt(httptrace.WithClientTrace(ctx, trace), answer, f.request, f.progress)
		f.replies <- answer
	}()
}

// leaveSilentGateways makes the next call start behind the gateways that this one, which has ended for cause, has
// waited for in vain. A caller with a short timeout would otherwise never reach the others.
func (f *failover) leaveSilentGateways(cause error) {
	for _, started := range f.attempts {
		if errors.Is(cause, context.DeadlineExceeded) || time.Since(started.startedAt) >= f.client.failoverDelay+f.request.duration {
			f.client.policy.RecordBrokenStream(started.gatewayIndex)
		}
	}
}

// leaveSlowUpload makes the next call start at another gateway if only its progress has saved the upload from a second attempt.
func (f *failover) leaveSlowUpload(gatewayIndex int) {
	if len(f.attempts) == 1 && f.progress.hasReadAfter(f.attempts[0].startedAt.Add(f.client.failoverDelay+f.request.duration)) {
		f.client.policy.RecordBrokenStream(gatewayIndex)
	}
}

func (f *failover) abandonAttempts() {
	activeCount := 0
	for _, cancel := range f.cancels {
		if cancel != nil {
			cancel()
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
	failure := hedge.Failure{
		RetryAfter: getRetryAfter(answer.err), IsOverload: isOverload(answer.err),
		IsSiteWide:  isSiteOverloaded(answer.err) || isOverload(answer.err) && f.client.hasOneAddress(),
		IsRejection: isRouteRejection(answer.err), IsUnreachable: answer.connectionCount == 0,
	}
	f.call.RecordFailure(time.Since(f.client.createdAt), answer.gatewayIndex, failure)
	f.wasConnected = f.wasConnected || answer.connectionCount > 0
	if deadline := time.Now().Add(rejectionWaitFactor*f.client.failoverDelay + f.request.duration); !isTransient(answer.err) && deadline.Before(f.deadline) {
		f.deadline = deadline
	}
	if !errors.Is(answer.err, context.Canceled) && rankExplanation(answer.err) >= rankExplanation(f.lastErr) {
		f.lastErr = answer.err
	}
}

// rankExplanation is higher for an error that tells the caller more.
func rankExplanation(err error) int {
	_, isForeign := errors.AsType[*ForeignAnswerError](err)
	switch {
	case isGatewayRejection(err):
		return 3
	case GetStatusCode(err) != 0:
		return 2
	case isForeign:
		return 1
	}
	return 0
}

func (f *failover) shouldYield(err error) bool {
	return f.request.yieldToOverload != nil && GetStatusCode(err) == http.StatusTooManyRequests &&
		!f.call.HasActiveAttempt() && len(f.request.unknownCopies) == 0 && f.request.yieldToOverload()
}

// hasFailed reports that no further attempt or answer can change the result.
func (f *failover) hasFailed() bool {
	isActive := f.call.HasActiveAttempt()
	if isGatewayRejection(f.lastErr) && (!f.request.isChange() || !isActive && len(f.request.unknownCopies) == 0) {
		return true
	}
	// That usually means a wrong address.
	isRefusedByAll := !f.wasConnected && f.call.HasEveryGatewayFailed()
	return f.call.IsRejectedByAll() || isRefusedByAll && !isActive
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
