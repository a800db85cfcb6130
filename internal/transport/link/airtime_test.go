package link

import (
	"math"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestPatchClockFillsTheGapsOfLiveTraffic(t *testing.T) {
	const meanBytesPerMillisecond = 2000
	for factor, expected := range map[int64]float64{0: 1, 1: 1 - liveShare, 2: 1 - 2*liveShare, 3: 0} {
		var clock patchClock
		var now monotonic.Time
		measureSpeed := func(bytesPerMillisecond int64, duration time.Duration) float64 {
			start := clock.getPatchTime(now)
			for end := now.Add(duration); now < end; now = now.Add(time.Millisecond) {
				clock.addLiveBytes(now, bytesPerMillisecond)
			}
			return float64(clock.getPatchTime(now).Sub(start)) / float64(duration)
		}
		measureSpeed(meanBytesPerMillisecond, 10*time.Second)
		if speed := measureSpeed(factor*meanBytesPerMillisecond, 10*time.Millisecond); math.Abs(speed-expected) > 0.02 {
			t.Errorf("the speed at %d times the mean rate is %.2f, expected %.2f", factor, speed, expected)
		}
	}
}
