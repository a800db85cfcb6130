package transfer

import "time"

// For background.go.
const (
	rateInterval = 250 * time.Millisecond
)

// For deltas.go.
const (
	// deltaLifetime follows the last request for a delta.
	deltaLifetime = time.Minute
	// deltaTimeout is the wait for an answer, plus the encoding at minEncodedBytesPerSecond, and then for each further byte.
	deltaTimeout             = 3 * stallTimeout
	minEncodedBytesPerSecond = 16 << 20
	// deltaRetryDelay is how long "no delta" stands, unless this gateway has found the payloads too different.
	deltaRetryDelay = time.Second
)

// For payloads.go.
const (
	// stallTimeout is how long a pull may make no progress before it moves to the next source.
	stallTimeout = time.Second
)

// For referral.go.
const (
	// dialTimeout plus dialRoundTripCount round trips to the tracker is the time in which a referred gateway must answer.
	dialTimeout        = 300 * time.Millisecond
	dialRoundTripCount = 3
	// referralTimeout is the time without a byte after which a pull ignores referrals. The tracker repairs its tree much sooner.
	// It must outlast a congestion of the origin's uplink: that stalls all members, and their direct pulls would sustain it.
	referralTimeout = 30 * time.Second
	// linkIdleTimeout keeps the link to a referred gateway for the next payload, whose tree is usually the same.
	linkIdleTimeout = 5 * time.Second
)

// For throttled.go.
const (
	slowWANHold   = 10 * time.Second
	slowWANMargin = 300 * time.Millisecond
)

// For uploads.go.
const (
	// maxPullWait is the time after which a pull gets a block out of turn, so that its relay does not take it for stalled.
	maxPullWait = stallTimeout / 3
)
