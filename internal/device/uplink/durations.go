package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

// For choice.go.
const (
	// staleHold replaces health.SwitchHold for a primary that answers promptly but is stale.
	// After a ledger election all relays recover within it, and nobody moves.
	staleHold = 2 * health.HeartbeatInterval
	// When no connected relay is fresh, the node tries the next one after a
	// timeout that doubles each time, because the ledger itself may be down.
	minRotationTimeout     = time.Second
	initialRotationTimeout = 5 * time.Second
	maxRotationTimeout     = 30 * time.Second
)

// For demotion.go.
const (
	demotionPeriod = 30 * time.Second
)

// For dialing.go.
const (
	// dialGrace is how long a dial may take before further relays are dialed in parallel.
	dialGrace = 150 * time.Millisecond
	// maxParallelDials bounds the unanswered dials. At the bound, dials older than
	// dialTimeout are suspended for dialCoolDown to make room for other relays.
	maxParallelDials = 6
	dialTimeout      = 450 * time.Millisecond
	dialCoolDown     = 5 * time.Second
)

// For lease.go.
const (
	// minRenewalInterval bounds the polls while the relay's ages are old, as during an election or a catch-up.
	minRenewalInterval = health.IdlePollInterval / 2
	// urgentPollInterval exceeds a radio's round trip.
	urgentPollInterval = 40 * time.Millisecond
)

// For monitor.go.
const (
	// staleMargin is how far a relay's age may exceed its usual age.
	staleMargin = 500 * time.Millisecond
	// maxUsualAge bounds the usual age, so that a relay that was always far behind is stale too.
	maxUsualAge = 2 * time.Second
)

// For polls.go.
const (
	// Tokens are not microseconds if maxImplausibleCount intervals of at least minCheckedInterval contradict that, and none agrees.
	maxImplausibleCount = 5
	minCheckedInterval  = 50 * time.Millisecond
)

// For probe.go.
const (
	// fallbackProbeExtension is added for a fallback, whose round-trip time is unknown.
	fallbackProbeExtension = dialTimeout
)

// For selector.go.
const (
	// busyPollInterval applies to a primary whose grant limits it. Its backlog would grow fastest if it failed.
	busyPollInterval = 150 * time.Millisecond
)
