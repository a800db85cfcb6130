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

// ledgerReading is a decoded ledger_time. It depends on the form of ledger.Time: 8 bytes of timeline, and 8 of nanoseconds, which are odd for an estimate.
type ledgerReading struct {
	timeline    uint64
	nanoseconds int64
}

func parseLedgerReading(text string) (ledgerReading, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != 16 {
		return ledgerReading{}, fmt.Errorf("ledger_time %.100q must be the base64 form of 16 bytes", text)
	}
	return ledgerReading{binary.BigEndian.Uint64(data), int64(binary.BigEndian.Uint64(data[8:]))}, nil
}

// recordReportAnswerTime stores ledgerTime, unless it is invalid or a concurrent call has stored a later time.
func (c *Client) recordReportAnswerTime(site, ledgerTime string) {
	reading, err := parseLedgerReading(ledgerTime)
	if err != nil {
		return
	}
	for {
		stored, _ := c.reportAnswerTimes.LoadOrStore(site, reading)
		previous := stored.(ledgerReading)
		if previous.timeline == reading.timeline && previous.nanoseconds >= reading.nanoseconds || c.reportAnswerTimes.CompareAndSwap(site, stored, reading) {
			return
		}
	}
}

// fetchAsOf returns a Positions.AsOf that is no later than the start of this call. An estimate is early by the delay of an answer,
// so the time of a report's answer from before this call is its lower limit. Sequential reports therefore never overlap.
// It is empty if the gateway or the ledger is of the first release, which has no ledger time.
func (c *Client) fetchAsOf(ctx context.Context, site string) (string, error) {
	answerTime, _ := c.reportAnswerTimes.Load(site)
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
		reading, err := parseLedgerReading(result.LedgerTime)
		if err != nil {
			return "", err
		}
		if reading.timeline != timeline {
			timeline, best = reading.timeline, math.MinInt64
		}
		best = max(best, reading.nanoseconds-int64(receivedAt.Sub(startedAt)))
		if earlier, isKnown := answerTime.(ledgerReading); isKnown && earlier.timeline == timeline && earlier.nanoseconds <= reading.nanoseconds {
			best = max(best, earlier.nanoseconds)
		}
		roundTrip := receivedAt.Sub(sentAt)
		stored, _ := c.clockRoundTrips.Swap(site, roundTrip)
		previousRoundTrip, _ := stored.(time.Duration)
		if roundTrip-previousRoundTrip <= maxClockRoundTrip || readingCount == maxClockReadingCount {
			return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, timeline), uint64((best-1)|1))), nil
		}
	}
}
