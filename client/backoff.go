package client

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// The mean delay before a gateway is tried again starts at retryDelay, and doubles maxRetryDoublings times.
	retryDelay        = 100 * time.Millisecond
	maxRetryDoublings = 3
	// A client may repeat maxRetryCount attempts at once. It earns one more in each
	// retryInterval, and retriesPerAnswer for each answer, so that a backlog drains as fast as the gateways answer.
	maxRetryCount    = 100
	retryInterval    = 20 * time.Millisecond
	retriesPerAnswer = 2
)

// drawBackoff returns the delay after the failureCount-th failure of one gateway, whose Retry-After was retryAfter.
func drawBackoff(failureCount int, retryAfter time.Duration) time.Duration {
	mean := retryDelay << min(failureCount-1, maxRetryDoublings)
	return max(mean/2, retryAfter) + rand.N(mean)
}

// retryBudget bounds the rate at which all requests of a client together go again to a gateway that has failed them.
type retryBudget struct {
	mutex sync.Mutex
	// fullAt is when the budget has all of its retries again.
	fullAt monotonic.Time
}

func (b *retryBudget) takeRetry(now monotonic.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.fullAt.Sub(now) >= maxRetryCount*retryInterval {
		return false
	}
	b.fullAt = max(b.fullAt, now).Add(retryInterval)
	return true
}

func (b *retryBudget) recordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.fullAt = max(b.fullAt.Add(-retriesPerAnswer*retryInterval), 0)
}
