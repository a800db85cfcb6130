package store

import "time"

// For compaction.go.
const (
	reclaimDuration = 10 * time.Second
)

// For index.go.
const (
	// Verification of the indexed segments starts after verificationDelay, and takes one in each verificationInterval.
	verificationDelay    = 30 * time.Second
	verificationInterval = time.Second
)

// For inventory.go. Two changes of a directory within these periods can have the same modification time.
const (
	fineTimestampResolution   = 20 * time.Millisecond
	coarseTimestampResolution = 2 * time.Second
)

// For log.go.
const (
	// backgroundDelay bounds the time for which data stays in memory when nobody calls Sync.
	backgroundDelay = time.Second
	minRetryDelay   = 50 * time.Millisecond
	maxRetryDelay   = time.Second
)

// For postponed.go.
const (
	spaceCheckInterval = 250 * time.Millisecond
)

// For reread.go.
const (
	// UnreadableTimeout is the least time for which reads of data must fail before it counts as lost.
	UnreadableTimeout = 10 * time.Second
)
