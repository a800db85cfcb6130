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

func TestOnlyOffersDelayAReadBesideClosures(t *testing.T) {
	const confirmedAt, datagramBytes = monotonic.Time(time.Hour), 1100
	for name, test := range map[string]struct {
		elapsed            time.Duration
		isOffer, isDelayed bool
	}{
		"chunk":             {time.Millisecond, false, false},
		"offer of a burst":  {time.Millisecond, true, true},
		"chunk, much later": {closureActivityTimeout, false, true},
	} {
		var coalescer readCoalescer
		coalescer.noteUrgentReceipt(confirmedAt)
		coalescer.noteDatagram(datagramBytes)
		if test.isOffer {
			coalescer.noteOffer(datagramBytes, false)
		}
		if isDelayed := coalescer.chooseReadTime(confirmedAt.Add(test.elapsed), false) != 0; isDelayed != test.isDelayed {
			t.Errorf("%s: isDelayed is %t, expected %t", name, isDelayed, test.isDelayed)
		}
	}
}

func TestBurstThatArrivesInOneWakeUpDelaysNoRead(t *testing.T) {
	for _, followsDelay := range []bool{false, true} {
		now, coalescer := monotonic.Time(time.Hour), readCoalescer{}
		if followsDelay {
			coalescer.noteDatagram(burstDatagramBytes)
			now = coalescer.chooseReadTime(now, false)
		}
		for range minWholeBurstCount {
			coalescer.noteDatagram(burstDatagramBytes)
		}
		if readAt := coalescer.chooseReadTime(now, false); (readAt > now) != followsDelay {
			t.Errorf("with followsDelay %t, the next read is at %v and now is %v", followsDelay, readAt, now)
		}
	}
}
