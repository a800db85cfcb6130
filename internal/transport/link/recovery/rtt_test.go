package recovery

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestBaseIgnoresOneRoundTripOfLowSamplesAndFollowsTwo(t *testing.T) {
	const usual, low = 30 * time.Millisecond, time.Millisecond
	rtt, now := NewRTT(0), monotonic.Time(time.Hour)
	for _, round := range []struct{ sample, expectedBase time.Duration }{{usual, usual}, {usual, usual}, {low, usual}, {usual, usual}, {low, low}} {
		now = now.Add(2 * usual)
		for range 3 {
			rtt.AddSample(now, round.sample)
		}
		if rtt.Base() != round.expectedBase {
			t.Fatalf("the base is %v after samples of %v, expected %v", rtt.Base(), round.sample, round.expectedBase)
		}
	}
}

func TestDiscardedSamplesDoNotLowerTheBase(t *testing.T) {
	const usual = 30 * time.Millisecond
	rtt, now := NewRTT(0), monotonic.Time(time.Hour)
	for range 3 {
		now = now.Add(time.Second)
		rtt.AddSample(now, usual)
		now = now.Add(time.Second)
		rtt.AddSample(now, time.Millisecond)
		rtt.DiscardRecentSamples(now)
	}
	if rtt.Base() != usual {
		t.Errorf("the base is %v, expected %v", rtt.Base(), usual)
	}
}
