package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/admission"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	loadedRobotCount = 100
	// deliveryCapacity is the messages per second that the robots of a loadedSite confirm.
	deliveryCapacity = 250
)

// loadedSite is a cluster whose robots confirm messages in order of acceptance, whatever their priority, as on a saturated processor.
type loadedSite struct {
	*testCluster
	connected   memberset.Set
	answering   []memberset.Index
	unconfirmed []timedPublish
	results     loadResults
	// minLatency is how long the robots take even without a backlog.
	minLatency time.Duration
}

type timedPublish struct {
	status *protocol.Status
	sentAt monotonic.Time
}

// loadResults and publishRates are by priority.
type loadResults struct {
	acceptedCounts, refusedCounts [message.Bulk + 1]int
	maxLatencies                  [message.Bulk + 1]time.Duration
}

type publishRates [message.Bulk + 1]int

func newLoadedSite(t *testing.T, pausedCount int) *loadedSite {
	s := &loadedSite{testCluster: &testCluster{t: t, now: 1, random: rand.NewChaCha8([32]byte{}), rosters: []*roster.Roster{ledgertest.NewTestRoster("s00", loadedRobotCount)}}}
	s.rosters[0].Settings = roster.Settings{RobotClasses: []string{"robot"}}
	for _, name := range s.rosters[0].ListVoterNames(nil) {
		s.addNode(name)
	}
	s.startSite()
	for index := range memberset.Index(loadedRobotCount) {
		s.answering = append(s.answering, ledgertest.Robot0+index)
	}
	s.answering = s.answering[pausedCount:]
	s.connected = memberset.Of(s.answering...) // A relay reports no device that is unresponsive.
	return s
}

func newPrioritizedRequest(priority message.Priority, key, after string) *protocol.Request {
	return &protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Priority, p.IdempotencyKey, p.After = priority, key, after })}
}

func (s *loadedSite) startPublish(leader *testNode, priority message.Priority) {
	request := newPrioritizedRequest(priority, "", "")
	request.AsPublish().Sender = message.Sender("s00/" + priority.String())
	s.submitTimed(leader, request, &s.results.refusedCounts[priority])
}

// submitTimed queues an accepted message for the robots, and adds a refusal to refusedCount.
func (s *loadedSite) submitTimed(leader *testNode, request *protocol.Request, refusedCount *int) {
	priority, sentAt := request.AsPublish().Priority, s.now
	leader.deadline = 0
	leader.replica.Submit(leader.getTime(), request, func(response *protocol.Response) {
		if response.Err != nil {
			ledgertest.ExpectError(s.t, response.Err, protocol.Overloaded, "priority")
			*refusedCount++
			return
		}
		s.results.acceptedCounts[priority]++
		s.unconfirmed = append(s.unconfirmed, timedPublish{response.Status, sentAt})
	})
}

func (s *loadedSite) runLoad(duration time.Duration, rates publishRates) loadResults {
	const stepsPerSecond = int(time.Second / stepDuration)
	leader := s.waitForLeader()
	s.results = loadResults{}
	for step := range int(duration / stepDuration) {
		leader.replica.ObservePresence(leader.getTime(), Presence{Connected: s.connected})
		for priority, rate := range rates {
			for range (step+1)*rate/stepsPerSecond - step*rate/stepsPerSecond {
				s.startPublish(leader, message.Priority(priority))
			}
		}
		if step%(stepsPerSecond/deliveryCapacity) == 0 && len(s.unconfirmed) > 0 && s.now.Sub(s.unconfirmed[0].sentAt) >= s.minLatency {
			oldest := s.unconfirmed[0]
			s.confirmDelivery(oldest.status.ID, s.answering...)
			latency := &s.results.maxLatencies[oldest.status.Priority]
			*latency, s.unconfirmed = max(*latency, s.now.Sub(oldest.sentAt)), s.unconfirmed[1:]
		}
		s.runStep()
	}
	s.t.Logf("%v per second for %v: %+v", rates, duration, s.results)
	return s.results
}

func TestIdleSiteAdmitsItsFullBroadcastRateAtOnce(t *testing.T) {
	results := newLoadedSite(t, 0).runLoad(5*time.Second, publishRates{0, 190, 0})
	expectLatencyAtMost(t, results.maxLatencies[message.Normal], 30*time.Millisecond)
}

func TestBurstStartsSlowlyAndIsNotRefused(t *testing.T) {
	const burstSize = 80
	for _, closureRate := range []int{0, 20} {
		s, refusedCount := newLoadedSite(t, 0), 0
		s.runLoad(2*time.Second, publishRates{message.Safety: closureRate})
		s.runLoad(20*time.Millisecond, publishRates{})
		s.minLatency = time.Second
		for range burstSize {
			s.submitTimed(s.waitForLeader(), newPrioritizedRequest(message.Normal, "", ""), &refusedCount)
		}
		firstCount := s.runLoad(50*time.Millisecond, publishRates{}).acceptedCounts[message.Normal]
		laterCount := s.runLoad(800*time.Millisecond, publishRates{}).acceptedCounts[message.Normal]
		if firstCount > burstSize/2 || firstCount+laterCount != burstSize || refusedCount > 0 {
			t.Errorf("with %d closures a second, %d and then %d of %d publishes are accepted and %d refused; expected at most half, the rest and 0",
				closureRate, firstCount, laterCount, burstSize, refusedCount)
		}
	}
}

func TestTenfoldOverloadRefusesBulkThenNormalAndKeepsClosuresTimely(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, usualRates := newLoadedSite(t, 0), publishRates{10, 50, 1}
	s.runLoad(2*time.Second, usualRates)
	results := s.runLoad(10*time.Second, publishRates{10, 10 * deliveryCapacity, 50})
	ledgertest.ExpectEqual(t, "refused closures", 0, results.refusedCounts[message.Safety])
	expectLatencyAtMost(t, results.maxLatencies[message.Safety], 500*time.Millisecond)
	if normalCount, bulkCount := results.acceptedCounts[message.Normal], results.acceptedCounts[message.Bulk]; normalCount < 6*deliveryCapacity || bulkCount > 10 {
		t.Errorf("%d normal and %d bulk publishes are accepted, expected 60%% of the capacity and at most 10", normalCount, bulkCount)
	}
	s.runLoad(time.Second, usualRates)
	results = s.runLoad(3*time.Second, usualRates)
	ledgertest.ExpectEqual(t, "refusals after the overload", [3]int{}, results.refusedCounts)
	expectLatencyAtMost(t, results.maxLatencies[message.Normal], 30*time.Millisecond)
}

func TestBacklogOfDevicesLimitsPublishesWithoutAnyClosure(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s := newLoadedSite(t, 0)
	results := s.runLoad(30*time.Second, publishRates{message.Normal: 10 * deliveryCapacity})
	expectLatencyAtMost(t, results.maxLatencies[message.Normal], admission.MaxQueueingDelay+time.Second)
}

func TestPausedDevicesCauseNoRefusal(t *testing.T) {
	testtier.SkipUnlessLong(t)
	results := newLoadedSite(t, loadedRobotCount/20).runLoad(20*time.Second, publishRates{10, 200, 1})
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, results.refusedCounts)
}

func TestSilentTargetsCauseNoRefusal(t *testing.T) {
	testtier.SkipUnlessLong(t)
	results := newLoadedSite(t, loadedRobotCount).runLoad(10*time.Second, publishRates{10, 200, 1})
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, results.refusedCounts)
}

// The robots confirm only in order, so each admitted publish would delay the closures further.
func TestLateClosuresAdmitOnePublishAtATime(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, rates := newLoadedSite(t, 0), publishRates{2 * deliveryCapacity, 80, 1}
	s.runLoad(3*time.Second, rates)
	results := s.runLoad(7*time.Second, rates)
	if acceptedCount := results.acceptedCounts[message.Normal]; acceptedCount == 0 || acceptedCount > 7 {
		t.Errorf("%d normal publishes are accepted in 7 s beside closures that take over a second, expected 1 to 7", acceptedCount)
	}
}

func TestUsualLoadIsAdmittedSoonAfterDevicesWereFiveSecondsLate(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, rates := newLoadedSite(t, 0), publishRates{0, 80, 1}
	s.runLoad(time.Second, publishRates{10, 80, 1})
	for range 5 * deliveryCapacity {
		s.startPublish(s.waitForLeader(), message.Safety)
	}
	if latency := s.runLoad(8*time.Second, rates).maxLatencies[message.Safety]; latency < 4900*time.Millisecond {
		t.Errorf("the devices were only %v late", latency)
	}
	results := s.runLoad(2*time.Second, rates)
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, results.refusedCounts)
	expectLatencyAtMost(t, results.maxLatencies[message.Normal], 30*time.Millisecond)
}

// fillQueue leaves about a second of normal publishes waiting.
func (s *loadedSite) fillQueue() *testNode {
	leader := s.waitForLeader()
	for range 300 {
		request := newPrioritizedRequest(message.Normal, "", "")
		request.AsPublish().Sender = "s00/flood"
		leader.submitRequest(request)
	}
	return leader
}

func TestClosureLendsItsPriorityToItsPredecessors(t *testing.T) {
	s := newLoadedSite(t, 0)
	leader := s.fillQueue()
	leader.submitRequest(newPrioritizedRequest(message.Normal, "b", "a"))
	closure := leader.submitRequest(newPrioritizedRequest(message.Safety, "c", "b"))
	leader.submitRequest(newPrioritizedRequest(message.Bulk, "a", ""))
	s.runFor(50 * time.Millisecond)
	if status := closure.getLast().Status; status == nil || status.ID.Serial.Sequence != 3 {
		t.Errorf("response is %+v, expected sequence 3", closure.getLast())
	}
}

func TestLargePayloadWaitsForRoomOnlyBeforeItIsStaged(t *testing.T) {
	s := newLoadedSite(t, 0)
	request := newPrioritizedRequest(message.Bulk, "", "")
	request.AsPublish().Payload, request.AsPublish().Size = nil, protocol.MaxInlinePayload+1
	leader := s.fillQueue()
	ledgertest.ExpectEqual(t, "MustDelayStaging with a full window", true, leader.replica.MustDelayStaging(leader.getTime(), request))
	ledgertest.ExpectError(t, leader.submitRequest(request).getLast().Err, protocol.Overloaded, "priority")
	s.runLoad(4*time.Second, publishRates{})
	ledgertest.ExpectEqual(t, "MustDelayStaging with room", false, leader.replica.MustDelayStaging(leader.getTime(), request))
	s.mustCall(request)
}

func TestQueuedPublishEndsWithItsCallerOrItsLeader(t *testing.T) {
	s := newLoadedSite(t, 0)
	s.fillQueue().submitRequest(newPrioritizedRequest(message.Normal, "cancelled", "")).cancel()
	s.runFor(5 * time.Second)
	ledgertest.ExpectEqual(t, "sequence", 1, s.mustCall(newPrioritizedRequest(message.Normal, "", "")).Status.ID.Serial.Sequence)
	leader := s.fillQueue()
	queued := leader.submitRequest(newPrioritizedRequest(message.Normal, "", ""))
	ledgertest.ExpectEqual(t, "error of Close", nil, leader.replica.Close())
	ledgertest.ExpectError(t, queued.getLast().Err, protocol.NotLeader, "")
}

func expectLatencyAtMost(t *testing.T, actual, limit time.Duration) {
	t.Helper()
	if actual == 0 || actual > limit {
		t.Errorf("highest latency is %v, expected above 0 and at most %v", actual, limit)
	}
}

func TestBacklogOfOneDeviceCausesNoRefusal(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s := newLoadedSite(t, loadedRobotCount-1)
	s.runLoad(2*time.Second, publishRates{message.Normal: 200})
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, s.runLoad(15*time.Second, publishRates{message.Normal: deliveryCapacity + 50}).refusedCounts)
}

func TestRefusalIncludesTheQueuedSuccessors(t *testing.T) {
	s := newLoadedSite(t, 0)
	s.mustCall(newPrioritizedRequest(message.Normal, "accepted", ""))
	s.runSaturated(200*time.Millisecond, publishRates{})
	leader := s.waitForLeader()
	first := leader.submitRequest(newPrioritizedRequest(message.Normal, "a", "accepted"))
	s.runSaturated(time.Second, publishRates{})
	second := leader.submitRequest(newPrioritizedRequest(message.Normal, "b", "a"))
	unrelated := leader.submitRequest(newPrioritizedRequest(message.Normal, "d", "c"))
	s.runSaturated(admission.MaxQueueingDelay-time.Second, publishRates{})
	s.runFor(10 * time.Millisecond)
	ledgertest.ExpectError(t, first.getLast().Err, protocol.Overloaded, "priority")
	ledgertest.ExpectError(t, second.getLast().Err, protocol.Overloaded, "priority")
	ledgertest.ExpectEqual(t, "error of another chain", nil, unrelated.getLast().Err)
}

// runWithDiskStalls stops every voter's disk for stall at the start of each period.
func (s *loadedSite) runWithDiskStalls(periodCount int, period, stall time.Duration, rates publishRates) (sum loadResults) {
	s.waitForLeader()
	for index := range 2 * periodCount {
		isStalled, duration := index%2 == 0, stall
		if !isStalled {
			duration = period - stall
		}
		for _, node := range s.nodes {
			node.isDiskStalled = isStalled
		}
		results := s.runLoad(duration, rates)
		for priority := range rates {
			sum.refusedCounts[priority] += results.refusedCounts[priority]
			sum.maxLatencies[priority] = max(sum.maxLatencies[priority], results.maxLatencies[priority])
		}
	}
	return sum
}

// Devices that share the voters' disk slow its syncs. A lower rate of publishes would not shorten them.
func TestSlowSyncsDelayPublishesOnlyByTheirLength(t *testing.T) {
	const syncTime = 50 * time.Millisecond
	s, rates := newLoadedSite(t, 0), publishRates{message.Normal: 220}
	s.runLoad(time.Second, rates)
	results := s.runWithDiskStalls(80, syncTime, syncTime-stepDuration, rates)
	ledgertest.ExpectEqual(t, "refusals", [3]int{}, results.refusedCounts)
	expectLatencyAtMost(t, results.maxLatencies[message.Normal], 4*syncTime)
}

func TestCopiesOfAProposedPublishTakeNoRoom(t *testing.T) {
	s := newLoadedSite(t, 0)
	leader := s.waitForLeader()
	for range 500 {
		leader.submitRequest(newPrioritizedRequest(message.Normal, "copied", ""))
	}
	other := leader.submitRequest(newPrioritizedRequest(message.Normal, "other", ""))
	ledgertest.ExpectEqual(t, "proposed keys", 2, len(leader.replica.leadership.order.proposedCounts))
	s.runFor(50 * time.Millisecond)
	ledgertest.ExpectEqual(t, "sequence", 2, other.getLast().Status.ID.Serial.Sequence)
}

func TestPipelinedFloodDoesNotStarveALightSender(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, floodRefusedCount, lightRefusedCount := newLoadedSite(t, 0), 0, 0
	leader, previousKey := s.waitForLeader(), ""
	for round := range 50 {
		for index := range 40 {
			key := fmt.Sprint(round, "-", index)
			request := newPrioritizedRequest(message.Normal, key, previousKey)
			request.AsPublish().Sender, previousKey = "s00/flood", key
			s.submitTimed(leader, request, &floodRefusedCount)
		}
		s.submitTimed(leader, newPrioritizedRequest(message.Normal, "", ""), &lightRefusedCount)
		s.runLoad(100*time.Millisecond, publishRates{})
	}
	ledgertest.ExpectEqual(t, "refusals of the light sender", 0, lightRefusedCount)
}

func TestFloodWithoutPredecessorsDoesNotStarveAPipelinedSender(t *testing.T) {
	testtier.SkipUnlessLong(t)
	s, floodRates := newLoadedSite(t, 0), publishRates{message.Normal: 2 * deliveryCapacity}
	s.mustCall(newPrioritizedRequest(message.Normal, "0", ""))
	s.runLoad(1500*time.Millisecond, floodRates)
	refusedCount := 0
	for index := range 20 {
		s.submitTimed(s.waitForLeader(), newPrioritizedRequest(message.Normal, fmt.Sprint(index+1), fmt.Sprint(index)), &refusedCount)
	}
	floodRefusedCount := s.runLoad(admission.MaxQueueingDelay+100*time.Millisecond, floodRates).refusedCounts[message.Normal]
	if floodRefusedCount == 0 || refusedCount != 0 {
		t.Errorf("%d publishes of the flood and %d of the pipeline were refused, expected some and 0", floodRefusedCount, refusedCount)
	}
}

// The bursts need at most a third of the capacity, and an idle site refuses none of them.
func TestPeriodicBurstsDoNotProlongAnOverload(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, period := range []time.Duration{1600 * time.Millisecond, 2800 * time.Millisecond} {
		s, refusedCount := newLoadedSite(t, 0), 0
		s.minLatency = 300 * time.Millisecond
		s.runLoad(2*time.Second, publishRates{message.Normal: 3 * deliveryCapacity})
		for range 4 {
			s.runLoad(period, publishRates{})
			refusedCount = 0
			for range 130 {
				s.submitTimed(s.waitForLeader(), newPrioritizedRequest(message.Normal, "", ""), &refusedCount)
			}
		}
		s.runLoad(period, publishRates{})
		ledgertest.ExpectEqual(t, fmt.Sprint("refusals in the fourth burst with a period of ", period), 0, refusedCount)
	}
}

// The robots of z1 confirm two messages a second, and those of z0 confirm each at once.
func TestBacklogOfSlowTargetsRefusesNoPublishToOthers(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, slowSender := range []message.Sender{"s00/slow", ledgertest.NewPublish("").Sender} {
		ledgertest.ExpectEqual(t, fmt.Sprint("refusals among the 1500 publishes to the fast robots beside ", slowSender), 0, countRefusalsBesideSlowTargets(t, slowSender))
	}
}

func countRefusalsBesideSlowTargets(t *testing.T, slowSender message.Sender) int {
	s, refusedCount := newLoadedSite(t, 0), 0
	var slowMessages []message.ID
	var slowRobots, fastRobots []memberset.Index
	for index := 0; index < loadedRobotCount; index += 2 {
		fastRobots, slowRobots = append(fastRobots, s.answering[index]), append(slowRobots, s.answering[index+1])
	}
	s.answering = fastRobots
	leader, payload := s.waitForLeader(), make([]byte, 15_000)
	for step := range 300 {
		if step%2 == 0 {
			publish := ledgertest.NewPublish("class=robot,zone=z1")
			publish.Sender, publish.Payload, publish.Size, publish.Digest = slowSender, payload, uint32(len(payload)), message.ComputeDigest(payload)
			leader.replica.Submit(leader.getTime(), &protocol.Request{Operation: publish}, func(response *protocol.Response) {
				if response.Status != nil {
					slowMessages = append(slowMessages, response.Status.ID)
				}
			})
		}
		if step%25 == 24 {
			s.confirmDelivery(slowMessages[step/25], slowRobots...)
		}
		for range 5 {
			s.submitTimed(leader, &protocol.Request{Operation: ledgertest.NewPublish("class=robot,zone=z0")}, &refusedCount)
		}
		s.runLoad(20*time.Millisecond, publishRates{})
	}
	return refusedCount
}
