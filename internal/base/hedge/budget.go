package hedge

import (
	"sync"
	"time"
)

// A client may repeat MaxRetryCount attempts of one class at once. It earns one more in each
// RetryInterval, and retriesPerAnswer for each answer, so that a backlog drains as fast as the gateways answer.
const (
	MaxRetryCount    = 100
	retriesPerAnswer = 2
)

// retryBudget bounds the rate of the additional attempts of many calls together.
type retryBudget struct {
	mutex sync.Mutex
	// fullAt is when the budget has all of its retries again.
	fullAt time.Duration
}

// takeRetry fails unless reservedCount retries remain afterwards.
func (b *retryBudget) takeRetry(now time.Duration, reservedCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.fullAt-now >= time.Duration(MaxRetryCount-reservedCount)*RetryInterval {
		return false
	}
	b.fullAt = max(b.fullAt, now) + RetryInterval
	return true
}

func (b *retryBudget) recordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.fullAt = max(b.fullAt-retriesPerAnswer*RetryInterval, 0)
}
