package backlog

import "time"

const (
	// MaxDelay is the time that the backlog of an overloaded site takes. It exceeds the longest hold of a relay
	// plus a delivery, or the window would limit a site that only works in large batches.
	MaxDelay = 1500 * time.Millisecond
	// RoundDuration is the resolution of a Window's history.
	RoundDuration = 100 * time.Millisecond
	// maxMinRateBurst is how much of the minimum rate may start at once.
	maxMinRateBurst = 500 * time.Millisecond
	// maxStallDuration is how long work may wait without interruption before the site counts as overloaded.
	maxStallDuration = time.Second
	// overloadMemory spans the second after which refused clients return. It must not outlast the confirmations
	// that set the limit. Each burst after a pause would otherwise find no room, and its wait would prolong the overload.
	overloadMemory = MaxDelay
)
