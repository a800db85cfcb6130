package scenario

import "time"

// For decode.go.
const (
	// maxDuration bounds every duration, so that sums of them cannot overflow.
	maxDuration = 100_000 * time.Hour
)

// For parse.go.
const (
	// minHistory leaves the load driver time to read each status again.
	minHistory = 10 * time.Second
)

// For positions.go. The limits of the API for a position report, and the least ttl that a feed can renew in time.
const (
	minPositionTTL = 100 * time.Millisecond
	maxPositionTTL = time.Minute
	maxLookahead   = 2 * time.Minute
)
