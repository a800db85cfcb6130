package recovery

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestWindowRaisesItsBaseWhileItStillShrinks(t *testing.T) {
	const longerRTT = 80 * time.Millisecond
	now, rtt, window := monotonic.Time(time.Hour), NewRTT(0), NewDelayWindow(1000, 10, 1<<30)
	clock := ProbeClock{GetWallTime: func() time.Time { return time.Unix(0, int64(now)) }}
	rtt.AddSample(now, 50*time.Millisecond)
	for endsAt := now.Add(20 * longerRTT); now < endsAt; {
		if resumeAt, _ := window.AdvanceRouteProbe(now, &rtt, &clock, false); resumeAt > now {
			now = resumeAt
			continue
		}
		now = now.Add(longerRTT)
		rtt.AddSample(now, longerRTT)
		window.AddRouteSample(now, now.Add(-longerRTT), longerRTT, &rtt)
		window.Adjust(now, longerRTT, &rtt, 1000, Urgency{})
	}
	if base := window.GetBase(&rtt); base != longerRTT {
		t.Errorf("the base is %v, expected %v", base, longerRTT)
	}
}
