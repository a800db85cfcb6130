package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"time"
)

const (
	// The gateway answers an empty batch of clockSource with the ledger's time, and commits nothing.
	clockSource = "kernwick.clock"
	// A reading whose round trip exceeds the previous one by more than maxClockRoundTrip can date a report before its predecessor, which lapses the position.
	maxClockRoundTrip    = 200 * time.Millisecond
	maxClockReadingCount = 3
)

// fetchAsOf returns a Positions.AsOf that is no later than the start of this call. It depends on the form of ledger.Time: 8 bytes
// of timeline, and 8 of nanoseconds, which are odd for an estimate.
// It is empty if the gateway or the ledger is of the first release, which has no ledger time.
func (c *Client) fetchAsOf(ctx context.Context, site string) (string, error) {
	startedAt, timeline, best := c.readClock(), uint64(0), int64(math.MinInt64)
	for readingCount := 1; ; readingCount++ {
		sentAt := c.readClock()
		body, _, err := c.fetchBody(ctx, newJSONRequest(http.MethodPut, Positions{Source: clockSource}, "sites", site, "positions"))
		receivedAt := c.readClock()
		if GetStatusCode(err) == http.StatusBadRequest {
			return "", nil
		}
		result, err := decodeBody[PositionsResult](body, err)
		if err != nil || result.LedgerTime == "" {
			return "", err
		}
		data, err := base64.RawURLEncoding.DecodeString(result.LedgerTime)
		if err != nil || len(data) != 16 {
			return "", fmt.Errorf("ledger_time %.100q must be the base64 form of 16 bytes", result.LedgerTime)
		}
		if current := binary.BigEndian.Uint64(data); current != timeline {
			timeline, best = current, math.MinInt64
		}
		best = max(best, int64(binary.BigEndian.Uint64(data[8:]))-int64(receivedAt.Sub(startedAt)))
		roundTrip := receivedAt.Sub(sentAt)
		stored, _ := c.clockRoundTrips.Swap(site, roundTrip)
		previousRoundTrip, _ := stored.(time.Duration)
		if roundTrip-previousRoundTrip <= maxClockRoundTrip || readingCount == maxClockReadingCount {
			return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(data[:8], uint64((best-1)|1))), nil
		}
	}
}
