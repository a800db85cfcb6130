package engine

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestReadDelayCoversTheShorterOfTheLastTwoBursts(t *testing.T) {
	const now, offerBytes = monotonic.Time(time.Hour), 1000
	for _, test := range []struct {
		burstLengths []int
		expected     time.Duration
	}{
		{[]int{10}, burstReadDelay},
		{[]int{10, 10}, 9*time.Millisecond + burstEndMargin},
		{[]int{10, 2}, burstReadDelay},
		{[]int{50, 50}, maxReadDelay},
	} {
		coalescer := readCoalescer{bytesPerSecond: 1000 * offerBytes}
		for _, length := range test.burstLengths {
			for index := range length {
				coalescer.noteOffer(offerBytes, index == length-1)
			}
		}
		coalescer.noteDatagram(offerBytes)
		coalescer.noteOffer(offerBytes, false)
		if actual := coalescer.chooseReadTime(now, false).Sub(now); actual != test.expected {
			t.Errorf("the read delay after bursts of %v is %s, expected %s", test.burstLengths, actual, test.expected)
		}
	}
}

func TestCopyOfAClosureDelaysNoReadAfterTheSync(t *testing.T) {
	const arrivedAt, closureBytes = monotonic.Time(time.Hour), 1100
	var coalescer readCoalescer
	coalescer.noteDatagram(closureBytes)
	coalescer.noteOffer(closureBytes, true)
	coalescer.chooseReadTime(arrivedAt, true)
	syncedAt := arrivedAt.Add(10 * time.Millisecond)
	coalescer.chooseReadTime(syncedAt, false)
	coalescer.noteDatagram(closureBytes)
	if readAt := coalescer.chooseReadTime(syncedAt, false); readAt != 0 {
		t.Errorf("the next read is delayed by %s, expected no delay", readAt.Sub(syncedAt))
	}
}
