package backlog

import "time"

const (
	// TargetDelay is the queueing delay of a closure's third quartile of targets at which the limit is steady.
	// The last target, for which a door waits, then takes several times as long.
	TargetDelay = 60 * time.Millisecond
	// maxTargetDelay replaces it below the usual load of a site, which seldom is the cause of a smaller delay.
	maxTargetDelay = 200 * time.Millisecond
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
