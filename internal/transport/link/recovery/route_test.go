package recovery

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestWindowThatIgnoresOthersRaisesItsBaseWhileItStillShrinks(t *testing.T) {
	const longerRTT = 80 * time.Millisecond
	now, rtt, window := monotonic.Time(time.Hour), NewRTT(0), NewDelayWindow(1000, 10, 1<<30)
	rtt.AddSample(now, 50*time.Millisecond)
	for range 20 {
		now = now.Add(longerRTT)
		window.Adjust(now, longerRTT, &rtt, 1000, Urgency{MayRaiseBase: true, IgnoresOtherWindows: true})
	}
	if base := window.route.getBase(rtt.Base()); base != longerRTT {
		t.Errorf("the base is %v, expected %v", base, longerRTT)
	}
}
