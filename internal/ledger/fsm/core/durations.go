package core

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

const (
	// TickDelay is how long a due change of ledger time waits for a command that would carry it anyway.
	TickDelay = 25 * time.Millisecond
	// idleTickInterval bounds the ledger time that a cold start loses while messages exist.
	idleTickInterval    = 30 * time.Second
	minIdleTickInterval = time.Second
)

// A node that has just started may store a message and withhold its receipt for 5 s, until its application presents a cursor.
// A retention that ends meanwhile would refuse that message, so it runs on. Clearance still ends at ClearableUntil.
const (
	// WithheldReceiptTimeout is the time from a registration until such a receipt is committed, with the 2 s of a failover.
	WithheldReceiptTimeout = 7 * time.Second
	// MaxExpiryPostponement bounds the effect of a node that keeps restarting.
	MaxExpiryPostponement = 2 * WithheldReceiptTimeout
	// ExpiryRecheckInterval is the time by which one command postpones an expiry.
	ExpiryRecheckInterval = 500 * time.Millisecond

	// WitnessTimeout is how long after a resumption clearance waits for evidence. It outlasts one repetition of the claims.
	WitnessTimeout = receipt.ReplayInterval + time.Second
)
