package main

import (
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
)

// fetchAsOf returns a client.Positions.AsOf that is no later than statedAt, or "" if the ledger has no time.
func (c *connection) fetchAsOf(site string, statedAt monotonic.Time) (string, error) {
	// The gateway answers an empty batch of this source without a commit.
	result, err := c.ReportPositions(c.command.Context(), site, client.Positions{Source: "kernwick.clock"})
	if err != nil || result.LedgerTime == "" {
		return "", err
	}
	reading, err := ledger.ParseTime(result.LedgerTime)
	return reading.Add(-boottime.Since(statedAt)).AsEstimate().String(), err
}
