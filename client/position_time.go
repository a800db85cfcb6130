package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"
)

// clockSource has no positions, so its empty batch renews none.
const clockSource = "kernwick.clock"

// fetchAsOf returns a Positions.AsOf that is no later than the start of this call.
// It is empty if the gateway or the ledger is of the first release, which has no ledger time.
func (c *Client) fetchAsOf(ctx context.Context, site string) (string, error) {
	startedAt := c.readClock()
	body, _, err := c.fetchBody(ctx, newJSONRequest(http.MethodPut, Positions{Source: clockSource}, "sites", site, "positions"))
	if GetStatusCode(err) == http.StatusBadRequest {
		return "", nil
	}
	result, err := decodeBody[PositionsResult](body, err)
	if err != nil || result.LedgerTime == "" {
		return "", err
	}
	return subtractFromLedgerTime(result.LedgerTime, c.readClock().Sub(startedAt))
}

// subtractFromLedgerTime depends on the form of ledger.Time: 8 bytes of timeline, and 8 of nanoseconds.
func subtractFromLedgerTime(ledgerTime string, duration time.Duration) (string, error) {
	data, err := base64.RawURLEncoding.DecodeString(ledgerTime)
	if err != nil || len(data) != 16 {
		return "", fmt.Errorf("ledger_time %.100q must be the base64 form of 16 bytes", ledgerTime)
	}
	binary.BigEndian.PutUint64(data[8:], binary.BigEndian.Uint64(data[8:])-uint64(duration))
	return base64.RawURLEncoding.EncodeToString(data), nil
}
