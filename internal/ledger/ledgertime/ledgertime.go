package ledgertime

import (
	"math"
	"time"
)

// NeverDue follows every Lower.
const NeverDue Lower = math.MaxInt64

// Ledger time is a pair of clocks, in nanoseconds. Within one period of leadership both
// follow the leader's monotonic clock, and the upper one adds what that clock loses (see peerClocks).
// A new leader cannot know exactly how much
// time has passed since the last command, so it rounds one down and the other up.
type (
	// Lower never advances more than real time. Expiry uses it and is never early.
	Lower int64
	// Upper never advances less than real time, except across a gap (see TakeOver). Clearance uses it.
	Upper int64
)

// Stamp is the leader's view at the instant at which it proposed a command.
type Stamp struct {
	_ struct{} `cbor:",toarray"`
	// ClockID is random for each period of leadership.
	ClockID uint64
	Lower   Lower
	Upper   Upper
	Wall    Wall
	// LastNumber is the last message that the leader had applied, and thus accepted.
	LastNumber uint64
	// FollowsGap means that an unknown time passed between the previous ClockID and this one.
	FollowsGap bool
}

// Wall is Unix time in nanoseconds. Zero means not set.
type Wall int64

// ToTime returns the time in UTC, or the zero Time if w is not set.
func (w Wall) ToTime() time.Time {
	if w == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(w)).UTC()
}

// UnknownPast precedes every ledger time, also after any permitted duration is added to it.
const UnknownPast Upper = math.MinInt64 / 2

// ClockRateDivisor gives a margin of 2%, for a robot's clock that is 1% slow and a voter's that is 0.98% fast: 1.02 x 0.99 = 1.0098.
const ClockRateDivisor = 50

// AddClockMargin returns a wait on a voter's clock that outlasts duration on a robot's clock.
func AddClockMargin(duration time.Duration) time.Duration {
	return duration + duration/ClockRateDivisor
}
