package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const callTimePrefix = "unixms."

// newCallID includes the time, by which a ledger refuses a copy that is delayed beyond its memory of results, or beyond a later change.
func (c *Client) newCallID() string {
	callTime := uint64(max(time.Now().UnixMilli(), 0))
	if correction := c.clockCorrection.Load(); correction != nil {
		elapsed := c.readClock().Sub(correction.receivedAt)
		callTime = max(callTime, correction.callTime+uint64((elapsed-elapsed/maxClockDriftDivisor).Milliseconds()))
	}
	return newCallIDAt(callTime)
}

// clockCorrection is the Problem.CallTime of a call that was too old, by which a client whose wall clock is behind dates its later calls.
type clockCorrection struct {
	callTime   uint64
	receivedAt monotonic.Time
}

// maxClockDriftDivisor allows for a clock that runs 0.1% faster than the leader's.
const maxClockDriftDivisor = 1000

func newCallIDAt(callTime uint64) string {
	return fmt.Sprintf("%s%d.%s", callTimePrefix, callTime, rand.Text())
}

// ParseCallTime returns the Unix milliseconds in a call ID of the form unixms.MILLISECONDS.RANDOM, or 0 for any other ID.
func ParseCallTime(callID string) uint64 {
	rest, hasPrefix := strings.CutPrefix(callID, callTimePrefix)
	digits, _, _ := strings.Cut(rest, ".")
	if milliseconds, err := strconv.ParseUint(digits, 10, 64); hasPrefix && err == nil {
		return milliseconds
	}
	return 0
}

func isCallTooOld(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return found && problem.Status == http.StatusGone && problem.Parameter == CallIDHeader
}

// maxCallTimeRetryCount bounds the repetitions of a call that other changes keep overtaking. Each reading of the ledger's time counts as one.
// A reading at the limit is still used, so that the caller gets the ledger's refusal.
const maxCallTimeRetryCount = 512

// fetchChange is fetchBody for a change. isUnresolved means that a copy may yet take effect. If no copy has taken effect because
// of the time in its ID, this machine's clock is behind or another change has overtaken it, and it is repeated with the ledger's time.
func (c *Client) fetchChange(ctx context.Context, change *request) (body []byte, isUnresolved bool, err error) {
	hasEarlierCall := slices.Contains(change.unknownCopies, earlierCallIndex)
	for retryCount := 0; ; retryCount++ {
		body, isUnresolved, err = c.fetchBody(ctx, change)
		problem, isProblem := errors.AsType[*Problem](err)
		if isCallTooOld(err) && problem.CallTime != 0 && !hasEarlierCall {
			c.clockCorrection.Store(&clockCorrection{callTime: problem.CallTime, receivedAt: c.readClock()})
		}
		switch {
		case requiresLedgerTimes(err) && retryCount <= maxCallTimeRetryCount:
			// The call ID stays, because a gateway of an earlier release may execute a copy.
			change.ledgerTimes = fmt.Sprintf("%s;%dns", problem.LedgerTimes, c.readClock().Sub(change.startedAt))
			continue
		case isCallTooOld(err) && len(change.unknownCopies) > 0:
			return nil, false, change.wrapUnknownOutcome(err)
		case !isProblem || problem.CallTime == 0 || isUnresolved || hasEarlierCall || retryCount >= maxCallTimeRetryCount:
			return body, isUnresolved, err
		}
		change.callID, change.unknownCopies = newCallIDAt(problem.CallTime), nil
		if change.ledgerTimes != "" {
			change.ledgerTimes = NoLedgerTimes
		}
	}
}
