package ledger

import (
	"testing"
	"time"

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

func TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures(t *testing.T) {
	s, usualRates := newLoadedSite(t, 0), publishRates{message.Safety: 10}
	s.runLoad(5*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	s.runLoad(5*time.Second, usualRates)
	if latency := s.runLoad(time.Second, usualRates).maxLatencies[message.Safety]; latency > time.Second {
		t.Errorf("5 s after the flood, a closure was confirmed after %v", latency)
	}
}

func TestFloodOfClosuresRefusesNoOtherSender(t *testing.T) {
	s := newLoadedSite(t, 0)
	refusedCount := 0
	for range 30 {
		refusedCount += s.runLoad(100*time.Millisecond, publishRates{message.Safety: 3 * deliveryCapacity}).refusedCounts[message.Safety]
		s.mustCall(newPrioritizedRequest(message.Safety, "", ""))
	}
	if refusedCount == 0 {
		t.Error("no publish of the flooding sender was refused")
	}
}

func TestFailedTargetsCauseNoRefusalOfClosures(t *testing.T) {
	for answeringCount, rate := range map[int]int{0: minSafetyRate, 60: deliveryCapacity * 4 / 5} {
		s, rates := newLoadedSite(t, 0), publishRates{message.Safety: rate}
		s.runLoad(time.Second, rates)
		s.answering = s.answering[:answeringCount]
		expectEqual(t, "refusals", [3]int{}, s.runLoad(4*time.Second, rates).refusedCounts)
	}
}
