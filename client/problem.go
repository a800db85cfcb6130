package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// maxProblemBytes bounds the error body that the client reads.
const maxProblemBytes = 64 << 10

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

// ErrOutcomeUnknown marks a publish or another change that ended without a
// definite answer. It may take effect nevertheless.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// ErrUnreachable marks a request that no gateway answered.
var ErrUnreachable = errors.New("no gateway answered")

// Problem is an error response of the API (RFC 9457).
type Problem struct {
	Title string `json:"title"`
	// Status is the HTTP status code.
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Parameter and Value identify the input at fault, if there is one.
	Parameter string `json:"parameter,omitempty"`
	Value     string `json:"value,omitempty"`
	// Final means that every copy of the request with the same call ID gets this rejection, through any gateway.
	Final bool `json:"final,omitempty" doc:"Every copy of the request with the same call ID gets this rejection. Otherwise another copy may take effect."`
	// Ticket is set if the call is refused for its ticket, with status 410, 412 or 428. See TicketHeader.
	Ticket string `json:"ticket,omitempty" doc:"Set if the call is refused for its ticket: the value of the header Kernwick-Ticket for a new call."`
	// RememberedForMillis is set in the 410 of a publish. A call that is younger has no copy that was accepted and forgotten.
	RememberedForMillis int64 `json:"remembered_for_ms,omitempty" doc:"Set in the 410 of a publish. A younger call has no forgotten message, and may be repeated with the new ticket."`
	// LedgerTime is set in the refusal of a position report. It is the Positions.AsOf for the next measurement.
	LedgerTime string `json:"ledger_time,omitempty" doc:"Set in the refusal of a position report: the as_of for the next measurement."`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Title) }

// GetStatusCode returns the HTTP status code of the Problem in err's chain, or 0. A ForeignAnswerError has none.
func GetStatusCode(err error) int {
	if problem, found := errors.AsType[*Problem](err); found {
		return problem.Status
	}
	return 0
}

// responseError is a *Problem or a *ForeignAnswerError, with what the response says about a repetition.
type responseError struct {
	cause      error
	statusCode int
	retryAfter time.Duration
}

func (e *responseError) Error() string { return e.cause.Error() }
func (e *responseError) Unwrap() error { return e.cause }

func getRetryAfter(err error) time.Duration {
	if response, found := errors.AsType[*responseError](err); found {
		return response.retryAfter
	}
	return 0
}

// readProblem converts the error response of a gateway.
func readProblem(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
	var problem Problem
	if json.Unmarshal(body, &problem) != nil || problem.Detail == "" {
		problem = Problem{Detail: fmt.Sprintf("%s answered %.200q", response.Request.URL.Host, body)}
	}
	problem.Status, problem.Title = response.StatusCode, http.StatusText(response.StatusCode)
	return &responseError{cause: &problem, statusCode: response.StatusCode, retryAfter: parseRetryAfter(response)}
}

func parseRetryAfter(response *http.Response) time.Duration {
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return time.Duration(seconds) * time.Second
}
