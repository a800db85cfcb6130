package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (s *loadedSite) runSaturated(duration time.Duration, rates publishRates) (last loadResults) {
	const reportInterval = 200 * time.Millisecond
	leader := s.waitForLeader()
	for range duration / reportInterval {
		leader.replica.ObserveSaturation(leader.getTime())
		last = s.runLoad(reportInterval, rates)
	}
	return last
}

func TestSaturatedGatewayCausesRefusalsBelowTheMinimumRate(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{10, 50, 5}
	results := s.runSaturated(2*time.Second, rates)
	expectEqual(t, "accepted publishes", [3]int{message.Safety: 2}, results.acceptedCounts)
	expectEqual(t, "refused publishes", [3]int{0, 10, 1}, results.refusedCounts)
	s.runLoad(time.Second, rates)
	expectEqual(t, "refusals after the saturation", [3]int{}, s.runLoad(time.Second, rates).refusedCounts)
}

func TestShortSaturationOnlyDelaysPublishes(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{10, 50, 5}
	expectEqual(t, "refusals", [3]int{}, s.runSaturated(400*time.Millisecond, rates).refusedCounts)
	expectEqual(t, "later refusals", [3]int{}, s.runLoad(2*time.Second, rates).refusedCounts)
}

// Safety publishes are never refused, so nothing bounds their backlog.
func TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures(t *testing.T) {
	s, usualRates := newLoadedSite(t, 0), publishRates{message.Safety: 10}
	s.runLoad(5*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	s.runLoad(5*time.Second, usualRates)
	var symptom error
	if latency := s.runLoad(time.Second, usualRates).maxLatencies[message.Safety]; latency > time.Second {
		symptom = fmt.Errorf("5 s after the flood, a closure was confirmed after %v", latency)
	}
	knownbug.ExpectFailure(t, "K18", symptom)
}
