package health

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestLongPauseAfterABriefRunIsStarvation(t *testing.T) {
	const pauseDuration = 5 * time.Second
	for runningTime, expected := range map[time.Duration]bool{10 * time.Millisecond: true, 2 * time.Second: false} {
		var lag LocalLag
		now := monotonic.Time(time.Hour)
		lag.RecordLateness(now, pauseDuration)
		if lag.IsStarved(now) {
			t.Fatal("the node is starved after one pause")
		}
		now = now.Add(runningTime + pauseDuration)
		lag.RecordLateness(now, pauseDuration)
		if actual := lag.IsStarved(now); actual != expected {
			t.Errorf("IsStarved is %t after a run of %v between two pauses, expected %t", actual, runningTime, expected)
		}
	}
}
