package replication

import "time"

// For barrier.go.
const (
	// barrierTimeout bounds the wait after the first receipt of a message. It covers radio jitter and half of a device's sync.
	barrierTimeout = 15 * time.Millisecond
	// A barrier tracks the latest maxBarrierMessageCount messages, each for barrierLifetime.
	maxBarrierMessageCount = 64
	barrierLifetime        = 500 * time.Millisecond
)

// For checkpoint.go.
const (
	// checkpointInterval is far below the default history, since a checkpoint is useless once the ledger has purged beyond its head.
	checkpointInterval = 2 * time.Minute
	// checkpointTimeout is how long a start waits for the ledger to reach the checkpoint, before it also begins a copy.
	checkpointTimeout = 10 * time.Second
)

// For confirmations.go.
const (
	// minConfirmationInterval bounds the extra confirmations that one relay causes when many devices connect.
	minConfirmationInterval = 20 * time.Millisecond
	// minConfirmationDelay exceeds the resolution of a token: only a confirmation that begins after a poll gives that poll an age.
	minConfirmationDelay = 2 * time.Microsecond
)

// For freshness.go.
const (
	// A new view reports itself current only after minWarmUp, and once it has the feed of every
	// site. It counts the remaining sites as unreachable when no feed has made progress for loadTimeout.
	minWarmUp   = time.Second
	loadTimeout = 5 * time.Second
)

// For pages.go.
const (
	// collectionInterval is the least time between two deletions of obsolete pages.
	collectionInterval = 10 * time.Second
)

// For receipts.go.
const (
	// urgentReportSpacing is the least time between two urgent reports on one feed. The first is not delayed.
	urgentReportSpacing = time.Millisecond
	// A gateway reports other receipts of its own site's feed within localReportInterval. For urgentActivityTimeout after an urgent report,
	// they wait to join the next one until localReportSpacing after the last ones. All the rest wait for mergeInterval.
	urgentActivityTimeout = time.Second
	localReportInterval   = 10 * time.Millisecond
	localReportSpacing    = 30 * time.Millisecond
	mergeInterval         = 40 * time.Millisecond
	// wanReportSpacing times the number of sites is the least interval over the WAN, so a ledger gets at most 1,000 such reports/s.
	wanReportSpacing = time.Millisecond
)

// For replica.go.
const (
	// laggingUpstreamDelay is the wait before a copy subscribes again at an upstream that has purged less than the copy's Base.
	laggingUpstreamDelay = 400 * time.Millisecond
)

// For summary.go.
const (
	// summaryWriteTimeout is the duration from which a write counts as failed. Other relays are then asked to store a copy.
	summaryWriteTimeout = time.Second
)

// For view.go.
const (
	// viewIdleTimeout is how long the view of another site outlives its last device.
	viewIdleTimeout = 10 * time.Second
)
