package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const callTimePrefix = "unixms."

// newCallID includes the time, by which a ledger refuses a copy that is delayed beyond its memory of results.
func newCallID() string {
	return fmt.Sprintf("%s%d.%s", callTimePrefix, max(time.Now().UnixMilli(), 0), rand.Text())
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

// fetchChange is fetchBody for a change. isUnresolved means that a copy may yet take effect.
// If the only copy was too old, this machine's clock is behind, and an ID without a time is used instead.
func (c *Client) fetchChange(ctx context.Context, change *request) (body []byte, isUnresolved bool, err error) {
	body, isUnresolved, err = c.fetchBody(ctx, change)
	switch {
	case !isCallTooOld(err):
		return body, isUnresolved, err
	case len(change.unknownCopies) > 0:
		return nil, false, change.wrapUnknownOutcome(err)
	}
	change.callID = rand.Text()
	return c.fetchBody(ctx, change)
}
