package overlay

import "time"

// For mesh.go.
const (
	// meshStartUp is how long a new gateway assumes that the others are alive.
	meshStartUp = time.Second
	// meshPollInterval is the period at which a gateway polls those of its site that do not lead the ledger.
	meshPollInterval = 2 * pollInterval
	// lagHold is how long a gateway must be stale or congested, while another is fresh, to lose its WAN feeds.
	lagHold = 400 * time.Millisecond
	// maxOwnAge is the age beyond which this gateway counts itself as stale.
	maxOwnAge = 750 * time.Millisecond
)

// For overlay.go.
const (
	// pollInterval is the period at which a relay asks its upstream how current it is.
	pollInterval = 150 * time.Millisecond
)

// For repair.go.
const (
	// electionTimeout is how long a missing leader or a high age counts as an election, and not as a fault of the route.
	electionTimeout = time.Second
	// startUpTimeout is how long a new relay waits for its parents before it searches for other neighbors.
	startUpTimeout = 1500 * time.Millisecond
)
