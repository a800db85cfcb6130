package credit

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Bucket is a token bucket. Its level may be negative after Take.
type Bucket struct {
	rate, capacity, level float64
	updatedAt             monotonic.Time
}

// NewBucket returns a full bucket. tokensPerSecond must be positive.
func NewBucket(now monotonic.Time, tokensPerSecond, capacity int64) Bucket {
	return Bucket{rate: float64(tokensPerSecond), capacity: float64(capacity), level: float64(capacity), updatedAt: now}
}

// Resize changes the rate and the capacity. It adds no tokens.
func (b *Bucket) Resize(now monotonic.Time, tokensPerSecond, capacity int64) {
	b.refillTokens(now)
	b.rate, b.capacity = float64(tokensPerSecond), float64(capacity)
	b.level = min(b.level, b.capacity)
}

// Capacity returns the highest level.
func (b *Bucket) Capacity() int64 { return int64(b.capacity) }

// Level returns the number of tokens at now.
func (b *Bucket) Level(now monotonic.Time) int64 {
	b.refillTokens(now)
	return int64(b.level)
}

// Take removes count tokens.
func (b *Bucket) Take(now monotonic.Time, count int64) {
	b.refillTokens(now)
	b.level -= float64(count)
}

// FindRefillTime returns when the level reaches count, or the capacity if that is lower.
func (b *Bucket) FindRefillTime(count int64) monotonic.Time {
	missing := min(float64(count), b.capacity) - b.level
	if missing <= 0 {
		return b.updatedAt
	}
	// The extra microsecond keeps rounding from leaving the level just below count.
	return b.updatedAt.Add(time.Duration(math.Ceil(missing/b.rate*float64(time.Second))) + time.Microsecond)
}

func (b *Bucket) refillTokens(now monotonic.Time) {
	if now > b.updatedAt {
		b.level = min(b.capacity, b.level+b.rate*float64(now-b.updatedAt)/float64(time.Second))
		b.updatedAt = now
	}
}
