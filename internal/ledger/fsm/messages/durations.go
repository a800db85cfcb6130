package messages

import "time"

const (
	// minArchiveAge keeps a message recent while the receipts of healthy devices arrive, whatever the rate.
	minArchiveAge = 2 * time.Second

	// completionWindow is the period that the latencies of MessageStatistics describe.
	completionWindow = time.Minute
)
