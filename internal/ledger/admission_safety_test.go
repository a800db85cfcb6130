package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/message"
)

// No gateway reports this flood, as if it filled the radio or the gateways of another site.
func TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, usualRates := newLoadedSite(t, 0), publishRates{message.Safety: 10}
	flood := s.runLoad(5*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	expectLatencyAtMost(t, flood.maxLatencies[message.Safety], 2*time.Second)
	s.runLoad(5*time.Second, usualRates)
	results := s.runLoad(time.Second, usualRates)
	expectLatencyAtMost(t, results.maxLatencies[message.Safety], 30*time.Millisecond)
	ledgertest.ExpectEqual(t, "refusals after the flood", [3]int{}, results.refusedCounts)
}

// startClosure publishes for sender, and adds a refusal to refusedCount.
func (s *loadedSite) startClosure(sender message.Sender, refusedCount *int) {
	request := newPrioritizedRequest(message.Safety, "", "")
	request.AsPublish().Sender = sender
	s.submitTimed(s.waitForLeader(), request, refusedCount)
}

func TestFloodOfClosuresRefusesNoLightSender(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, floodRefusedCount, lightRefusedCount := newLoadedSite(t, 0), 0, 0
	for range 60 {
		floodRefusedCount += s.runLoad(100*time.Millisecond, publishRates{message.Safety: 3 * deliveryCapacity}).refusedCounts[message.Safety]
		s.startClosure("s00/closures", &lightRefusedCount)
	}
	if floodRefusedCount == 0 || lightRefusedCount != 0 {
		t.Errorf("%d publishes of the flood and %d of the light sender were refused, expected some and 0", floodRefusedCount, lightRefusedCount)
	}
}

func TestFloodOfManySendersHasABoundedBacklog(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const senderCount = 20
	s, refusedCount := newLoadedSite(t, 0), 0
	for range 400 {
		for index := range senderCount {
			s.startClosure(message.Sender(fmt.Sprint("s00/flood", index)), &refusedCount)
		}
		s.runLoad(20*time.Millisecond, publishRates{})
	}
	if backlogTime := time.Duration(len(s.unconfirmed)) * time.Second / deliveryCapacity; backlogTime > 3*time.Second {
		t.Errorf("the backlog takes %v after %d refusals, expected at most 3s", backlogTime, refusedCount)
	}
}

func TestFailedTargetsCauseNoRefusalOfClosures(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{message.Safety: 200}
	s.runLoad(time.Second, rates)
	s.answering = s.answering[:10]
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runLoad(4*time.Second, rates).refusedCounts)
}

func TestSaturatedGatewayRefusesNoClosure(t *testing.T) {
	s := newLoadedSite(t, 0)
	for range 10 {
		ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runSaturated(200*time.Millisecond, publishRates{message.Safety: 200}).refusedCounts)
	}
}

func TestLatenessAloneRefusesNoClosure(t *testing.T) {
	s, rates := newLoadedSite(t, 0), publishRates{message.Safety: 40}
	s.runLoad(time.Second, rates)
	s.minLatency = 900 * time.Millisecond
	results := s.runLoad(5*time.Second, rates)
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, results.refusedCounts)
}

func TestFloodOfClosuresToThreeDevicesHasABoundedBacklog(t *testing.T) {
	s := newLoadedSite(t, loadedRobotCount-3)
	s.runLoad(3*time.Second, publishRates{message.Safety: 3 * deliveryCapacity})
	if backlogTime := time.Duration(len(s.unconfirmed)) * time.Second / deliveryCapacity; backlogTime > 5*time.Second {
		t.Errorf("the backlog takes %v, expected at most 5s", backlogTime)
	}
}
