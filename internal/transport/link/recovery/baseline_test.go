package recovery

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A link is replaced every 10 s on a radio that has a standing queue from 1 s on.
func TestHeldBaseLastsAsLongAsOnOneLink(t *testing.T) {
	const base, queued = 20 * time.Millisecond, 60 * time.Millisecond
	start := monotonic.Time(time.Hour)
	rtt := NewRTT(0)
	for elapsed := time.Duration(0); elapsed < 3*basePeriod; elapsed += 100 * time.Millisecond {
		if elapsed%(10*time.Second) == 5*time.Second {
			earlier := rtt.GetBaseline()
			rtt = NewRTT(0)
			rtt.InheritBase(earlier)
		}
		sample := queued
		if elapsed < time.Second {
			sample = base
		}
		rtt.HoldInheritedBase(start.Add(elapsed))
		rtt.AddSample(start.Add(elapsed), sample)
		if elapsed < basePeriod && rtt.Base() != base {
			t.Fatalf("the base is %v after %v, expected %v", rtt.Base(), elapsed, base)
		}
	}
	if rtt.Base() != queued {
		t.Errorf("the base is still %v after three periods, expected %v", rtt.Base(), queued)
	}
}
