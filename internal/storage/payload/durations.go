package payload

import "time"

// For paged.go.
const (
	// pagingRetryInterval follows a step that made no progress.
	pagingRetryInterval = time.Second
)

// For store.go.
const (
	// storeGracePeriod lets a restarted relay learn again which payloads its feeds refer to.
	storeGracePeriod = 60 * time.Second
	// From minWatchedBytes of unsynced data, the disk counts as hung if it takes hangTimeout longer than at minBytesPerSecond.
	minWatchedBytes   = 4 << 20
	minBytesPerSecond = 8 << 20
	hangTimeout       = 500 * time.Millisecond
)

// For table.go.
const (
	// expiryResolution lets one wake-up delete many blobs.
	expiryResolution = time.Second
	// flushInterval bounds how long an extent stays open, and so what a crash loses of a slow transfer.
	flushInterval = time.Second
)

// For unreadable.go. The delay between two passes over the unreadable extents doubles, since reading a bad sector can occupy the disk.
const (
	minRereadDelay = 250 * time.Millisecond
	maxRereadDelay = 4 * time.Second
)
