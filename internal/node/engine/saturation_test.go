package engine

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestReadsAreDelayedUnlessChunksSaturateTheLink(t *testing.T) {
	for interval, expectsDelay := range map[time.Duration]bool{time.Millisecond: false, 2 * time.Millisecond: true} {
		coalescer := readCoalescer{bytesPerSecond: 1_250_000}
		var readAt monotonic.Time
		for now := monotonic.Time(time.Hour); now < monotonic.Time(time.Hour+time.Second); now = now.Add(interval) {
			coalescer.noteDatagram(1200)
			coalescer.noteChunk(now, 1165, 1165)
			readAt = coalescer.chooseReadTime(now, false)
		}
		if isDelayed := readAt != 0; isDelayed != expectsDelay {
			t.Errorf("with a chunk every %v, isDelayed is %t, expected %t", interval, isDelayed, expectsDelay)
		}
	}
}

func TestReadsOfASlowBacklogAreNotDelayed(t *testing.T) {
	coalescer, start := readCoalescer{bytesPerSecond: 1_250_000}, monotonic.Time(time.Hour)
	for now := start; now < start.Add(time.Second); now = now.Add(4 * time.Millisecond) {
		coalescer.noteDatagram(1100)
		coalescer.noteChunk(now, 0, 1024)
		if readAt := coalescer.chooseReadTime(now, false); readAt != 0 && now.Sub(start) >= saturationPeriod {
			t.Fatalf("the read after %v is delayed by %v, expected 0", now.Sub(start), readAt.Sub(now))
		}
	}
}
