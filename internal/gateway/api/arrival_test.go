package api

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestRequestsAfterAStallAreDatedFromBeforeIt(t *testing.T) {
	var monitor stallMonitor
	now := monotonic.Time(time.Hour)
	runTicks := func(count int) {
		for range count {
			now = now.Add(stallTickInterval)
			monitor.recordTick(now)
		}
	}
	runTicks(2 * stallTickCount)
	stalledAt := now
	now = now.Add(8 * time.Second)
	for tickCount := range stallTickCount {
		if arrival := monitor.getEarliestArrival(t.Context(), now); arrival > stalledAt {
			t.Errorf("%d ticks after a stall, the arrival is %v after its start, expected no later than its start", tickCount, arrival.Sub(stalledAt))
		}
		runTicks(1)
	}
	if age := now.Sub(monitor.getEarliestArrival(t.Context(), now)); age != 0 {
		t.Errorf("%d ticks after a stall, a request has the age %v, expected 0", stallTickCount, age)
	}
}
