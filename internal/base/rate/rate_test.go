package rate

import (
	"math"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestMeterFollowsAChangedRate(t *testing.T) {
	var meter Meter
	var now monotonic.Time
	for _, expected := range []float64{5000, 200} {
		for range 1000 {
			meter.Add(now, expected/100)
			now = now.Add(10 * time.Millisecond)
		}
		if actual := meter.Get(now); math.Abs(actual-expected) > expected/100 {
			t.Errorf("the rate is %.0f, expected %.0f", actual, expected)
		}
	}
}
