package ratelimit

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

var testConfig = Config{MinRate: 1000, IdleRate: 2000, Growth: 0.05}

// offerWork starts as much work as the limiter admits for duration, and completes every completionStride-th unit.
func offerWork(limiter *Limiter, now *monotonic.Time, duration time.Duration, completionStride int) {
	for index, end := 0, now.Add(duration); *now < end; index++ {
		*now = limiter.RequestStart(*now)
		limiter.RecordStart(1)
		if index%completionStride == 0 {
			limiter.RecordCompletion(1, 1)
		}
	}
}

func TestRateGrowsOnlyWhileTheAdmittedWorkCompletes(t *testing.T) {
	for completionStride, shouldGrow := range map[int]bool{1: true, 4: false} {
		now := monotonic.Time(time.Hour)
		limiter := NewLimiter(now, testConfig)
		offerWork(&limiter, &now, 2*time.Second, completionStride)
		if (limiter.rate > 2*testConfig.IdleRate) != shouldGrow {
			t.Errorf("rate is %.0f with completionStride %d; shouldGrow is %t", limiter.rate, completionStride, shouldGrow)
		}
	}
}

func TestOverloadLastsUntilNoWorkWaits(t *testing.T) {
	now := monotonic.Time(time.Hour)
	limiter := NewLimiter(now, testConfig)
	limiter.ReportCongestion()
	offerWork(&limiter, &now, 2*congestionMemory, 1)
	if !limiter.IsCongested(now) || limiter.rate > 2*testConfig.IdleRate || limiter.IsCongested(now.Add(congestionMemory)) {
		t.Errorf("limiter is %+v at %d, expected slow growth and congestion until congestionMemory has passed", limiter, now)
	}
}
