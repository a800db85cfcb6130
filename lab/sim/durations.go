package sim

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// For api_zones.go.
const (
	// clearanceSilenceTimeout is how long a clearance watch stays on a gateway that sends no response.
	clearanceSilenceTimeout = 750 * time.Millisecond
)

// For application.go.
const (
	// commitDelay is the time from the first uncommitted entry until the cursor is committed.
	commitDelay = time.Second
)

// For call.go.
const (
	// connectionTimeout is when the real client's HTTP/2 transport closes a connection whose ping has no answer.
	connectionTimeout = hedge.PingInterval + hedge.DefaultFailoverDelay
)

// For call.go. The timing of the real HTTP server, which an attempt imitates.
const (
	// attemptTimeout is when a gateway gives up on a ledger.
	attemptTimeout = 5 * time.Second
	// retryAfter accompanies each 429 and 503.
	retryAfter = time.Second
)

// For clock.go. The default and the largest Options.Tick.
const (
	DefaultTick = 100 * time.Microsecond
	MaxTick     = 2 * time.Millisecond
)

// For freshness.go.
const (
	// freshnessResolution is the least gain in freshness that is recorded.
	freshnessResolution = time.Millisecond
)

// For operator.go.
const (
	// startRetryDelay is the pause before the operator repeats a start, and inspectionInterval that between two looks at a site.
	startRetryDelay    = 50 * time.Millisecond
	inspectionInterval = time.Second
)

// For random_quorum.go.
const (
	// recoveryTime is how long a voter still counts as failed after its fault, because it has to catch up.
	recoveryTime = 3 * time.Second
)

// For random_scenario.go.
const (
	// randomDuration is the publish phase of a random run. randomDrain outlasts every retention.
	randomDuration = 10 * time.Second
	randomDrain    = 40 * time.Second
	// randomCatchUpTime lets the slowest robot reconnect and fetch the traffic of a whole run.
	randomCatchUpTime = 8 * time.Second
)

// For sim.go.
const (
	// bootTime is when the first node starts. The others follow within bootSpread.
	bootTime   = monotonic.Time(time.Hour)
	bootSpread = 200 * time.Millisecond
	// startTimeout bounds the virtual time until every node is ready.
	startTimeout = time.Minute
	// readinessInterval is how often readiness is polled, and the context too.
	readinessInterval = 50 * time.Millisecond
)
