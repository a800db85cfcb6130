package engine

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

// For coalescer.go.
const (
	// burstReadDelay lets the next datagrams of a burst share one wake-up. The delay is longer only while
	// the rest of a burst is expected to occupy the link, when a closure would queue behind it anyway.
	burstReadDelay = 4 * time.Millisecond
	// burstEndMargin covers packet headers and a burst that is slightly longer than expected.
	burstEndMargin = 2 * time.Millisecond
	// idleLateness is what a wake-up and a read take on an idle processor.
	idleLateness = 300 * time.Microsecond
	// maxReadDelay is below the link's delay for acknowledgements.
	maxReadDelay = 15 * time.Millisecond
	// closureActivityTimeout is how long a device expects further closures after one.
	closureActivityTimeout = 2 * time.Second
	// Chunks that take saturationPercent of the rate in one saturationPeriod need the whole window, which a read delay would waste.
	saturationPeriod  = 40 * time.Millisecond
	saturationPercent = 65
)

// For engine.go.
const (
	// minRemovalStaleness keeps one peer's rejection from disabling, or counting as the problem of, a node that its own ledger still serves.
	minRemovalStaleness = time.Second
)

// For leaf.go.
const (
	// leafPollInterval is how long a leaf goes without a status from its primary relay before it asks for one.
	leafPollInterval = 580 * time.Millisecond
)

// For owner.go.
const (
	// adoptionRetryDelay is the time between two attempts to write that file to a directory that has data.
	adoptionRetryDelay = time.Second
)

// For restart.go.
const (
	// HandoverTimeout is how long a node that stops calls HandOver at most. An election without it would take no longer.
	HandoverTimeout = health.ElectionTimeout
)
