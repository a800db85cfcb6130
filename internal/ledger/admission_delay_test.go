package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The robots are connected, and have never sent a receipt.
func TestFirstClosureOfAStalledSiteLimitsPublishes(t *testing.T) {
	s := newLoadedSite(t, 0)
	s.runLoad(2*time.Second, publishRates{})
	s.minLatency = time.Minute
	s.startPublish(s.waitForLeader(), message.Safety)
	s.runLoad(2*time.Second, publishRates{})
	if acceptedCount := s.runLoad(2*time.Second, publishRates{message.Normal: 100}).acceptedCounts[message.Normal]; acceptedCount > 6 {
		t.Errorf("%d publishes are accepted behind a late closure, expected at most 6", acceptedCount)
	}
}

// The robots of z1 stay connected, as behind a throttle, and are the only targets of closures.
func TestClosuresThatLaterMessagesOvertakeCauseNoRefusal(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, refusedCount := newLoadedSite(t, 0), 0
	s.answering = nil
	for index := memberset.Index(0); index < loadedRobotCount; index += 2 {
		s.answering = append(s.answering, ledgertest.Robot0+index)
	}
	s.minLatency = 250 * time.Millisecond
	for range 50 {
		s.waitForLeader().submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("class=robot,zone=z1", func(p *protocol.Publish) {
			p.Sender, p.Priority = "s00/closures", message.Safety
		})})
		refusedCount += s.runLoad(100*time.Millisecond, publishRates{message.Normal: 150}).refusedCounts[message.Normal]
	}
	ledgertest.ExpectEqual(t, "refusals", 0, refusedCount)
	expectLatencyAtMost(t, s.results.maxLatencies[message.Normal], s.minLatency+50*time.Millisecond)
}

func TestHeldChainDoesNotPassTheWindowWithItsFirstPublish(t *testing.T) {
	const chainLength = 200
	s, refusedCount := newLoadedSite(t, 0), 0
	leader := s.waitForLeader()
	for index := 1; index < chainLength; index++ {
		s.submitTimed(leader, newPrioritizedRequest(message.Normal, fmt.Sprint(index), fmt.Sprint(index-1)), &refusedCount)
	}
	s.submitTimed(leader, newPrioritizedRequest(message.Normal, "0", ""), &refusedCount)
	firstCount := s.runLoad(20*time.Millisecond, publishRates{}).acceptedCounts[message.Normal]
	laterCount := s.runLoad(time.Second, publishRates{}).acceptedCounts[message.Normal]
	if firstCount > chainLength/4 || firstCount+laterCount != chainLength {
		t.Errorf("%d and then %d of %d publishes are accepted, expected at most a quarter and the rest", firstCount, laterCount, chainLength)
	}
}

func TestFloodOfLargeClosuresIsRefused(t *testing.T) {
	s, refusedCount := newLoadedSite(t, 0), 0
	s.minLatency = 700 * time.Millisecond
	for range 100 {
		request := newPrioritizedRequest(message.Safety, "", "")
		request.AsPublish().Payload, request.AsPublish().Size = nil, protocol.MaxInlinePayload+1
		s.submitTimed(s.waitForLeader(), request, &refusedCount)
		s.confirmFirstMessage()
		s.runLoad(10*time.Millisecond, publishRates{})
	}
	if refusedCount == 0 {
		t.Error("no publish is refused")
	}
}

// confirmFirstMessage makes the robots count as responding.
func (s *loadedSite) confirmFirstMessage() {
	if len(s.unconfirmed) > 0 {
		s.confirmDelivery(s.unconfirmed[0].status.ID, s.answering...)
	}
}

func TestOnlySaturatedGatewaysOfHalfOfTheMembersSuspendAdmission(t *testing.T) {
	for servedCount, expected := range map[int]int{loadedRobotCount / 4: 5, 3 * loadedRobotCount / 4: 0} {
		s := newLoadedSite(t, 0)
		leader := s.waitForLeader()
		s.runLoad(10*time.Millisecond, publishRates{})
		leader.replica.ObservePresence(leader.getTime(), Presence{Relay: "saturated", Connected: memberset.Of(s.answering[:servedCount]...)})
		leader.replica.ObserveSaturation(leader.getTime(), "saturated")
		acceptedCount := s.runLoad(110*time.Millisecond, publishRates{message.Normal: 50}).acceptedCounts[message.Normal]
		ledgertest.ExpectEqual(t, fmt.Sprintf("accepted publishes if the gateway serves %d robots", servedCount), expected, acceptedCount)
	}
}

// The robots confirm 20 messages a second, which is a sixth of the minimum rate, and there is no closure.
func TestMinimumRateDoesNotExceedTheCapacityOfAllTargets(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const confirmationInterval, confirmationCount = 50 * time.Millisecond, 200
	s := newLoadedSite(t, 0)
	s.minLatency = time.Hour
	for range confirmationCount {
		s.runLoad(confirmationInterval, publishRates{message.Normal: 200})
		if len(s.unconfirmed) > 0 {
			s.confirmFirstMessage()
			s.unconfirmed = s.unconfirmed[1:]
		}
	}
	if backlogTime := time.Duration(len(s.unconfirmed)) * confirmationInterval; backlogTime > 10*time.Second {
		t.Errorf("the backlog takes %v, expected at most 10s", backlogTime)
	}
}
