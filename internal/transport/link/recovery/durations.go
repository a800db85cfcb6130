package recovery

import "time"

// For hold.go.
const (
	// A hold counts for minHoldLifetime, or for holdLifetimePeriods if that is longer, since finding it again takes about a tenth of those.
	// That bounds how long a window can keep a queue after the hold has ended.
	minHoldLifetime     = 10 * time.Second
	holdLifetimePeriods = 150
)

// For minimum.go.
const (
	// minimumSpacing separates two samples that count as independent. It covers the time to read a full socket.
	minimumSpacing = 20 * time.Millisecond
)

// For route.go.
const (
	// A window pauses once a delay has lasted for minStandingDuration, so that it does so before any other raises its base after routeChangeTimeout.
	minStandingDuration = 250 * time.Millisecond
	routeChangeTimeout  = 2 * minStandingDuration
	routeProbeInterval  = time.Second
	// smallDelayProbeInterval applies to a delay between half of the target and the target, which every full path has,
	// and to one that the last probe has shown to be a queue.
	smallDelayProbeInterval = 4 * routeProbeInterval
	// maxDrainDuration bounds the pause, which is twice the delay.
	maxDrainDuration = 100 * time.Millisecond
	// pingCount pings, pingSpacing apart, tolerate a loss and a small difference between the clocks.
	pingCount   = 2
	pingSpacing = 5 * time.Millisecond
)

// For rtt.go.
const (
	// MaxAckDelay is the longest time for which a receiver holds an acknowledgement.
	MaxAckDelay = 25 * time.Millisecond
	initialRTT  = 100 * time.Millisecond
	// timerGranularity is the least margin of a timeout.
	timerGranularity = 2 * time.Millisecond
	// basePeriod is how long the lowest sample is remembered, at least.
	basePeriod = time.Minute
	// inheritedBasePeriod is short, because the path may have become slower since the earlier link.
	inheritedBasePeriod = 3 * time.Second
)

// For size.go.
const (
	// sizeRetryInterval is the time after which the negotiated size is tried again.
	sizeRetryInterval = time.Minute
)

// For window.go.
const (
	targetQueueDelay = 5 * time.Millisecond
	// maxJitterAllowance bounds the part of a delay that counts as jitter, because a queue also causes jitter.
	maxJitterAllowance = 20 * time.Millisecond
	// idleTimeout is the time without data after which the window restarts: other links may now use the path.
	idleTimeout = 500 * time.Millisecond
)
