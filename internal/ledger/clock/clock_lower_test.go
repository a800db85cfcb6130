package clock

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
)

func TestStampThatIsAppliedLateDoesNotSetTheLowerClockBack(t *testing.T) {
	const second = int64(time.Second)
	first := ledgertime.Stamp{ClockID: 1, Lower: ledgertime.Lower(100 * second)}
	for _, test := range []struct {
		name     string
		next     ledgertime.Stamp
		expected time.Duration
	}{
		{"same leader", ledgertime.Stamp{ClockID: 1, Lower: first.Lower + ledgertime.Lower(second), Upper: ledgertime.Upper(second)}, 120 * time.Second},
		{"leader whose clock stood still for 15 s", ledgertime.Stamp{ClockID: 1, Lower: first.Lower + ledgertime.Lower(second), Upper: ledgertime.Upper(16 * second)}, 105 * time.Second},
		{"other leader", ledgertime.Stamp{ClockID: 2, Lower: first.Lower + ledgertime.Lower(second)}, 101 * time.Second},
	} {
		var follower Clock
		follower.ObserveStamp(0, &ledgertime.Stamp{}, &first)
		now := monotonic.Time(20 * second)
		follower.ObserveStamp(now, &first, &test.next)
		if actual := time.Duration(follower.GetLower(now)); actual > test.expected || actual < test.expected-time.Second/10 {
			t.Errorf("%s: the lower clock is %v, expected at most 100 ms below %v", test.name, actual, test.expected)
		}
	}
}
