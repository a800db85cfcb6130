package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/kernwick/kernwick/internal/hedge"
)

// retryDelay is the mean pause after each gateway has failed once more.
const retryDelay = 100 * time.Millisecond

// failover is the state of one request across gateways. Each gateway has at
// most one attempt in progress, and a slow attempt continues beside later ones.
type failover struct {
	client  *Client
	request *request
	replies chan *reply
	// cancels is indexed by gateway, and is not nil while an attempt is in progress.
	cancels     []context.CancelFunc
	activeCount int
	plan        hedge.Plan
	// nextPosition indexes plan.Order.
	nextPosition int
	// failureCount counts the failed attempts, and refusalCount those that could not connect.
	failureCount, refusalCount int
	// mayHaveEffect records a failed attempt that a gateway may have executed.
	mayHaveEffect bool
	lastErr       error
}

// sendWithFailover returns the first definite answer, which the caller must close. With an
// error, isOutcomeUnknown reports that some gateway may yet execute the request.
func (c *Client) sendWithFailover(ctx context.Context, request *request) (answer *reply, isOutcomeUnknown bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	state := failover{
		client: c, request: request, plan: c.policy.PlanRequest(time.Since(c.createdAt), c.failoverDelay, request.duration),
		replies: make(chan *reply), cancels: make([]context.CancelFunc, len(c.baseURLs)),
	}
	defer state.abandonAttempts()
	deadline := time.Now().Add(c.retryTimeout + request.duration)
	state.startAttempt(ctx)
	timer := time.NewTimer(state.plan.FirstDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, state.isOutcomeUnknown(), errors.Join(ctx.Err(), state.lastErr)
		case <-timer.C:
			if time.Now().After(deadline) {
				return nil, state.isOutcomeUnknown(), state.explainFailure()
			}
			state.startAttempt(ctx)
			timer.Reset(c.failoverDelay + request.duration)
		case answer := <-state.replies:
			state.cancels[answer.gatewayIndex] = nil
			state.activeCount--
			if answer.err == nil {
				c.policy.RecordAnswer(state.plan, answer.gatewayIndex, time.Since(answer.sentAt))
				return answer, false, nil
			}
			answer.closeStream()
			if !isTransient(answer.err) {
				return nil, !isFinal(answer.err) && state.isOutcomeUnknown(), answer.err
			}
			if state.recordFailure(answer.err); state.isRefusedByAll() {
				return nil, false, state.explainFailure()
			}
			timer.Reset(state.getRetryDelay())
		}
	}
}

// startAttempt tries the next idle gateway.
func (f *failover) startAttempt(ctx context.Context) {
	for range f.cancels {
		index := f.plan.Order[f.nextPosition]
		f.nextPosition = (f.nextPosition + 1) % len(f.cancels)
		if f.cancels[index] != nil {
			continue
		}
		attemptCtx, cancel := context.WithCancel(ctx)
		f.cancels[index] = cancel
		f.activeCount++
		go func() {
			sentAt := time.Now()
			trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sentAt = time.Now() }}
			body, stream, err := f.client.sendAttempt(httptrace.WithClientTrace(attemptCtx, trace), index, f.request)
			f.replies <- &reply{sentAt: sentAt, gatewayIndex: index, body: body, stream: stream, cancel: cancel, err: err}
		}()
		return
	}
}

func (f *failover) abandonAttempts() {
	for _, cancel := range f.cancels {
		if cancel != nil {
			cancel()
		}
	}
	for range f.activeCount {
		(<-f.replies).closeStream()
	}
}

func (f *failover) isOutcomeUnknown() bool { return f.mayHaveEffect || f.activeCount > 0 }

// isRefusedByAll reports that no gateway accepted a connection, which usually means a wrong address.
func (f *failover) isRefusedByAll() bool {
	return f.refusalCount == len(f.cancels) && f.failureCount == f.refusalCount && f.activeCount == 0
}

func (f *failover) recordFailure(err error) {
	f.failureCount++
	status := GetStatusCode(err)
	switch {
	case isConnectError(err):
		f.refusalCount++
	case status != http.StatusTooManyRequests:
		f.mayHaveEffect = true
	}
	// A gateway's own explanation says more than a connection error.
	if status != 0 || GetStatusCode(f.lastErr) == 0 {
		f.lastErr = err
	}
}

func (f *failover) getRetryDelay() time.Duration {
	if f.failureCount < len(f.cancels) {
		return 0
	}
	return retryDelay/2 + rand.N(retryDelay)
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

func isTransient(err error) bool {
	switch GetStatusCode(err) {
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// isFinal reports whether every other copy of the request has the same result, as it has with a
// call ID. A token that is refused now may have been valid when an earlier copy arrived.
func isFinal(err error) bool {
	status := GetStatusCode(err)
	return err == nil || !isTransient(err) && status != http.StatusUnauthorized && status != http.StatusForbidden
}

// isConnectError reports a failure before any byte of the request was sent.
func isConnectError(err error) bool {
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	return isOperationErr && operationErr.Op == "dial" || isUntrusted || isNotTLS
}
