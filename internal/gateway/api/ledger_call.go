package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

var errLedgerTimeout = errors.New("the ledger did not answer")

// callLedger sends a request that has one response.
func (x *exchange) callLedger(site string, request *protocol.Request, timeout time.Duration) (response *protocol.Response, err error) {
	request.TokenID = x.claims.ID // A watch may be shared with other tokens.
	if request.IsMutation() && !x.isCancellation {
		if err := x.attachTicket(site, request); err != nil {
			return nil, err
		}
	}
	err = x.watchLedger(x.request.Context(), site, request, timeout, func(first *protocol.Response) bool {
		response = first
		return false
	})
	if problem, _ := errors.AsType[*client.Problem](err); problem != nil && problem.Parameter == protocol.TokenParameter && !request.IsMutation() {
		return nil, newTokenProblem(http.StatusUnauthorized, "%s", problem.Detail)
	}
	return response, err
}

// watchLedger passes each successful response to handle. It fails with status
// 503 if the first takes longer than timeout, or when ctx is done.
func (x *exchange) watchLedger(
	ctx context.Context, site string, request *protocol.Request, timeout time.Duration, handle func(*protocol.Response) (keepGoing bool),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errLedgerTimeout) })
	defer timer.Stop()
	request.Caller = x.claims.Name
	if callID := x.request.Header.Get(client.CallIDHeader); callID != "" {
		request.Nonce = protocol.ComputeNonce(callID, request)
	}
	if x.isCancellation && request.IsMutation() {
		return x.cancelCall(ctx, site, request)
	}
	var rejection *client.Problem
	err := x.gateway.Call(ctx, site, request, func(response *protocol.Response) bool {
		timer.Stop()
		x.answerTicket.recordTicket(site, response.Ticket, request.IsMutation())
		if request.AsPublish() != nil {
			x.publishWindows.recordAnswer(time.Now(), x.windowKey, response.Err.IsPriorityRefusal())
		}
		if response.Err != nil {
			rejection = markFinal(x.convertLedgerError(response.Err), response)
			if response.Err.Parameter == protocol.TicketParameter {
				rejection.Ticket = response.Ticket.Format(site)
			}
		}
		return rejection == nil && handle(response)
	})
	switch {
	case rejection != nil:
		return rejection
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		explanation := "its ledger has no quorum or is cut off from this gateway; GET /v1/sites shows which"
		// A request about several sites has a shorter timeout, and no time for a survey.
		if timeout >= ledgerTimeout && errors.Is(context.Cause(ctx), errLedgerTimeout) {
			explanation = cmp.Or(x.fetchAdvice(site), explanation)
		}
		return newProblem(http.StatusServiceUnavailable, "site", site, "did not answer within %s: %s", timeout.Round(time.Millisecond), explanation)
	case err != nil:
		return errors.Join(newGeneralProblem(http.StatusServiceUnavailable, "request to site %s: %v", site, err), err)
	}
	return nil
}

func (x *exchange) convertLedgerError(err *protocol.Error) *client.Problem {
	problem := newGeneralProblem(convertErrorCode(err.Code), "%.1000s", err.Detail)
	problem.Parameter = err.Parameter
	problem.RememberedForMillis = err.RememberedFor.Milliseconds() / 2 // The margin covers the clocks' rates.
	if err.Parameter != "" && err.Parameter != protocol.TokenParameter {
		problem.Value = truncateValue(cmp.Or(x.query.values.Get(err.Parameter), x.request.PathValue(err.Parameter), x.request.Header.Get(err.Parameter)))
	}
	return problem
}

func convertErrorCode(code protocol.Code) int {
	switch code {
	case protocol.Invalid:
		return http.StatusUnprocessableEntity
	case protocol.NotFound:
		return http.StatusNotFound
	case protocol.Gone:
		return http.StatusGone
	case protocol.Conflict:
		return http.StatusConflict
	case protocol.PreconditionFailed:
		return http.StatusPreconditionFailed
	case protocol.TicketRequired:
		return http.StatusPreconditionRequired
	case protocol.TooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.NoCapacity:
		return http.StatusInsufficientStorage
	case protocol.Overloaded:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

func isUnavailable(err error) bool { return client.GetStatusCode(err) == http.StatusServiceUnavailable }

// siteResult is the answer of one site to a request about several.
type siteResult[T any] struct {
	value T
	err   error
}

// fanOut calls fetch concurrently for each input, so that the slowest site alone sets the duration.
func fanOut[Input, T any](inputs []Input, fetch func(Input) (T, error)) []siteResult[T] {
	results := make([]siteResult[T], len(inputs))
	var group sync.WaitGroup
	for i, input := range inputs {
		group.Go(func() { results[i].value, results[i].err = fetch(input) })
	}
	group.Wait()
	return results
}

// waitForRosters returns the gateway's rosters once they satisfy isCurrent, or after rosterTimeout.
func (x *exchange) waitForRosters(isCurrent func([]*roster.Roster) bool) []*roster.Roster {
	for deadline := time.Now().Add(rosterTimeout); ; time.Sleep(rosterPollInterval) {
		if rosters := x.gateway.GetRosters(); isCurrent(rosters) || time.Now().After(deadline) || x.request.Context().Err() != nil {
			return rosters
		}
	}
}

// commitRosterChange answers once the change is committed and, if gossip is
// timely, visible to the next request through this gateway.
func (x *exchange) commitRosterChange(site string, request *protocol.Request, isVisible func([]*roster.Roster) bool) error {
	if _, err := x.callLedger(site, request, ledgerTimeout); err != nil {
		return err
	}
	x.waitForRosters(isVisible)
	return writeJSON(x, http.StatusOK, struct{}{})
}
