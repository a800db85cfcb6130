package gossip

import "time"

// For digest.go.
const (
	// A round sends a digest to digestFanout neighbors, and lasts digestSpacing for each one, but at least minDigestInterval.
	digestFanout      = 6
	digestSpacing     = 200 * time.Millisecond
	minDigestInterval = 400 * time.Millisecond
	// pullDelay gives a push that is in flight time to arrive, so that a pull does not duplicate it.
	pullDelay = 300 * time.Millisecond
)

// For routes.go.
const (
	// detourDelay lets a change reach all neighbors before a relay acts on a difference between their routes.
	detourDelay = 150 * time.Millisecond
)

// For sampler.go.
const (
	// sampleInterval is the period at which unreachable neighbors are replaced, and a surplus one is dropped.
	sampleInterval = 3 * time.Second
	// A search replaces unanswered dials after minSearchInterval, or after its duration divided by searchBackoffDivisor.
	minSearchInterval    = 200 * time.Millisecond
	searchBackoffDivisor = 10
)
