// Package monotonic defines the time that the protocol core receives as input.
package monotonic

import (
	"math"
	"time"
)

// Time is a reading of one node's monotonic clock, in nanoseconds. Readings of
// different nodes are not comparable. Every real reading is positive, so the
// zero value means "not yet".
type Time int64

// Never is later than every reading. It is the deadline of an idle component.
const Never Time = math.MaxInt64

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }
