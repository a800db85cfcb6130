package clock

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestOnlyAMajorityOfDeviceClocksRevealsLostTime(t *testing.T) {
	const pause = time.Minute
	for name, test := range map[string]struct {
		deviceCount, aheadCount  memberset.Index
		tokenUnit                time.Duration
		incarnation              receipt.Incarnation
		ledgerTimeRuns, expected bool
	}{
		"stopped ledger":         {4, 3, time.Microsecond, 1, false, true},
		"half of the devices":    {4, 2, time.Microsecond, 1, false, false},
		"only device":            {1, 1, time.Microsecond, 1, false, false},
		"nanoseconds":            {4, 4, time.Nanosecond, 1, false, false},
		"restarted devices":      {4, 4, time.Microsecond, 2, false, false},
		"polls that have waited": {4, 4, time.Microsecond, 1, true, false},
	} {
		clocks, now, since, deviceTime := deviceClocks{}, monotonic.Time(1), protocol.Time{Timeline: 1}, time.Second
		sampleAll := func(incarnation receipt.Incarnation, aheadCount memberset.Index) {
			now, since, deviceTime = now.Add(time.Second), since.Add(time.Second), deviceTime+time.Second
			for member := range test.deviceCount {
				reading := deviceTime
				if member < aheadCount {
					reading += pause
				}
				clocks.recordSample(now, since, protocol.ClockSample{Member: member, Incarnation: incarnation, Token: uint64(reading / test.tokenUnit)})
			}
		}
		for range 600 {
			sampleAll(1, 0)
		}
		if test.ledgerTimeRuns {
			now, since = now.Add(pause), since.Add(pause)
			sampleAll(1, 0)
		}
		sampleAll(test.incarnation, test.aheadCount)
		if lead := time.Duration(clocks.findReachedTime(now) - since.Upper); (lead > 0) != test.expected || test.expected && (lead > pause || lead < pause-5*time.Second) {
			t.Errorf("%s: the lead is %v, expected a lead of about %v: %t", name, lead, pause, test.expected)
		}
	}
}
