package uplink

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestSearchBacksOffOnlyWhenEveryRelayIsSlow(t *testing.T) {
	for _, test := range []struct{ firstRTT, secondRTT, expected time.Duration }{
		{time.Second, radioRTT, 0},
		{time.Second, 200 * time.Millisecond, 400 * time.Millisecond},
		{time.Second, time.Second, health.IdlePollInterval},
	} {
		s := startChoiceScript()
		s.first.latestRTT, s.second.latestRTT = test.firstRTT, test.secondRTT
		if actual := s.computeSearchBackoff(s.now); actual != test.expected {
			t.Errorf("round trips of %s and %s give a backoff of %s, expected %s", test.firstRTT, test.secondRTT, actual, test.expected)
		}
	}
}
