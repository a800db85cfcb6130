package link

import "testing"

func TestOnlySteadyHeavyLossMakesALinkLossy(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount, deliveredCount int
		expected                  bool
	}{"50% loss": {1, 1, true}, "20% loss": {1, 4, false}, "outages": {100, 10, false}} {
		var l Link
		wasLossy := false
		for range 20 {
			l.flight.lossScore.addPackets(test.lostCount, 0)
			wasLossy = wasLossy || l.IsLossy()
			l.flight.lossScore.addPackets(0, test.deliveredCount)
		}
		if wasLossy != test.expected {
			t.Errorf("%s: IsLossy was %t, expected %t", name, wasLossy, test.expected)
		}
	}
}
