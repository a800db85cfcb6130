package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (s *loadedSite) runSaturated(duration time.Duration, rates publishRates) (last loadResults) {
	const reportInterval = 200 * time.Millisecond
	leader := s.waitForLeader()
	for range duration / reportInterval {
		leader.replica.ObserveSaturation(leader.getTime(), leader.name)
		last = s.runLoad(reportInterval, rates)
	}
	return last
}

func TestSaturatedGatewayCausesRefusalsAtTheUsualLoad(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{10, 50, 5}
	results := s.runSaturated(2*time.Second, rates)
	ledgertest.ExpectEqual(t, "accepted publishes", [3]int{message.Safety: 2}, results.acceptedCounts)
	ledgertest.ExpectEqual(t, "refused publishes", [3]int{0, 10, 1}, results.refusedCounts)
	s.runLoad(time.Second, rates)
	ledgertest.ExpectEqual(t, "refusals after the saturation", [3]int{}, s.runLoad(time.Second, rates).refusedCounts)
}

func TestShortSaturationOnlyDelaysPublishes(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{10, 50, 5}
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runSaturated(400*time.Millisecond, rates).refusedCounts)
	ledgertest.ExpectEqual(t, "later refusals", [3]int{}, s.runLoad(2*time.Second, rates).refusedCounts)
}
