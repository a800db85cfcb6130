package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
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

// runWithSafetyReports reports a saturation whenever the backlog needs 300 ms, as a gateway does whose CPU is the bottleneck.
func (s *loadedSite) runWithSafetyReports(duration time.Duration, rates publishRates) (refusedCount int) {
	const reportInterval = 100 * time.Millisecond
	leader := s.waitForLeader()
	for range duration / reportInterval {
		if len(s.unconfirmed) >= deliveryCapacity*3/10 {
			leader.replica.ObserveSafetySaturation(leader.getTime())
		}
		refusedCount += s.runLoad(reportInterval, rates).refusedCounts[message.Safety]
	}
	return refusedCount
}

func TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures(t *testing.T) {
	s, usualRates := newLoadedSite(t, 0), publishRates{message.Safety: 10}
	s.runWithSafetyReports(5*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	s.runWithSafetyReports(5*time.Second, usualRates)
	results := s.runLoad(time.Second, usualRates)
	expectLatencyAtMost(t, results.maxLatencies[message.Safety], time.Second)
	ledgertest.ExpectEqual(t, "refusals after the flood", [3]int{}, results.refusedCounts)
}

func TestFloodOfClosuresRefusesNoOtherSender(t *testing.T) {
	s, refusedCount := newLoadedSite(t, 0), 0
	for range 30 {
		refusedCount += s.runWithSafetyReports(100*time.Millisecond, publishRates{message.Safety: 3 * deliveryCapacity})
		s.mustCall(newPrioritizedRequest(message.Safety, "", ""))
	}
	if refusedCount == 0 {
		t.Error("no publish of the flooding sender was refused")
	}
}

func TestFailedTargetsCauseNoRefusalOfClosures(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{message.Safety: 200}
	s.runLoad(time.Second, rates)
	s.answering = s.answering[:10]
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runLoad(4*time.Second, rates).refusedCounts)
}

func TestSaturatedGatewayRefusesNoClosureWhileMostTargetsAreTimely(t *testing.T) {
	s := newLoadedSite(t, 0)
	leader := s.waitForLeader()
	for range 20 {
		leader.replica.ObserveSafetySaturation(leader.getTime())
		ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runLoad(100*time.Millisecond, publishRates{message.Safety: 200}).refusedCounts)
	}
}

// The bottleneck is then the radio, or the gateways of another site.
func TestSiteRecoversFromAFloodOfClosuresThatNoGatewayReports(t *testing.T) {
	s, usualRates := newLoadedSite(t, 0), publishRates{message.Safety: 10}
	s.runLoad(5*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	s.runLoad(5*time.Second, usualRates)
	var symptom error
	if latency := s.runLoad(time.Second, usualRates).maxLatencies[message.Safety]; latency > time.Second {
		symptom = fmt.Errorf("5 s after the flood, a closure was confirmed after %v", latency)
	}
	knownbug.ExpectFailure(t, "K18", symptom)
}
