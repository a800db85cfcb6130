package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// runTraffic publishes header once per period, confirms each burst after receiptDelay, and returns the lengths of the bursts.
func (f *fixture) runTraffic(header message.Header, period, receiptDelay, duration time.Duration) (burstLengths []int) {
	receipts := map[time.Duration]uint64{}
	for elapsed := time.Duration(0); elapsed < duration || len(receipts) > 0; elapsed += time.Millisecond {
		f.now = f.now.Add(time.Millisecond)
		if elapsed%period == 0 && elapsed < duration {
			f.publish(header, testMember)
		}
		f.server.Advance(f.now)
		if length := len(f.takeSent()); length > 0 {
			burstLengths, receipts[elapsed+receiptDelay] = append(burstLengths, length), uint64(len(f.moreFlags))
		}
		if last, isDue := receipts[elapsed]; isDue {
			delete(receipts, elapsed)
			f.confirm(1, last)
		}
	}
	return burstLengths
}

// measureHold returns the time until the next offer is sent, when Advance is called only as it requests.
func (f *fixture) measureHold() time.Duration {
	f.t.Helper()
	startedAt := f.now
	for nextAt := f.server.Advance(f.now); len(f.takeSent()) == 0; nextAt = f.server.Advance(f.now) {
		f.now = nextAt
		if nextAt == monotonic.Never {
			f.t.Fatal("no offer has a deadline")
		}
	}
	return f.now.Sub(startedAt)
}

// attachOthers attaches count devices beside the fixture's own. Each has a fixture that is only its Connection.
func (f *fixture) attachOthers(count int) (members []memberset.Index, devices []*fixture) {
	for index := range memberset.Index(count) {
		device := &fixture{t: f.t, now: f.now, capabilities: f.capabilities}
		device.session = f.openSession(device, otherMember+1+index)
		device.attach(0)
		members, devices = append(members, device.session.member), append(devices, device)
	}
	return members, devices
}

// measureHolds returns, for each of devices, the time until its next offer.
func (f *fixture) measureHolds(devices []*fixture) []time.Duration {
	holds, startedAt := slices.Repeat([]time.Duration{time.Hour}, len(devices)), f.now
	for nextAt := f.now; nextAt != monotonic.Never; {
		f.now = nextAt
		nextAt = f.server.Advance(f.now)
		for index, device := range devices {
			device.now = f.now
			if len(device.takeSent()) > 0 {
				holds[index] = min(holds[index], f.now.Sub(startedAt))
			}
		}
	}
	return holds
}

var (
	smallNormal  = message.Header{Priority: message.Normal, Size: 10}
	smallClosure = message.Header{Priority: message.Safety, Size: 10}
)

func TestBurstLengthFollowsTheMessageRate(t *testing.T) {
	for _, test := range []struct {
		period   time.Duration
		size     uint32
		expected int
	}{
		{time.Millisecond, 10, 61},
		{6 * time.Millisecond, 10, 11},
		// Each receipt precedes the next message, as with a sender that waits for it.
		{11 * time.Millisecond, 10, 1},
		// The fifth message exceeds maxBurstTransmission.
		{6 * time.Millisecond, 8000, 5},
	} {
		f := newFixture(t)
		f.attach(0)
		lengths := f.runTraffic(message.Header{Priority: message.Normal, Size: test.size}, test.period, 10*time.Millisecond, 2*time.Second)
		if steady := lengths[len(lengths)/2 : len(lengths)-1]; slices.Min(steady) != test.expected || slices.Max(steady) != test.expected {
			t.Errorf("%d bytes per %v give bursts of %v, expected %d", test.size, test.period, steady, test.expected)
		}
	}
}

func TestIdleDevicesTakeTurnsOnlyForABroadcast(t *testing.T) {
	for targetCount, limit := range map[int]time.Duration{maxGroupSize: 0, 4 * maxGroupSize: narrowSpread} {
		f := newFixture(t)
		members, devices := f.attachOthers(targetCount)
		f.publish(smallNormal, members[0], members...)
		holds := f.measureHolds(devices)
		if first, last := slices.Min(holds), slices.Max(holds); last > limit || last-first < limit/2 {
			t.Errorf("%d targets wait from %v to %v, expected a spread over %v", targetCount, first, last, limit)
		}
	}
}

func TestBroadcastReachesOneGroupAfterTheOther(t *testing.T) {
	const groupCount = 8
	f := newFixture(t)
	members, devices := f.attachOthers(128)
	var groups [groupCount][]memberset.Index
	for index, member := range members {
		groups[index%groupCount] = append(groups[index%groupCount], member)
	}
	for _, group := range groups {
		f.publish(smallNormal, group[0], group...)
		f.publish(smallNormal, group[0])
	}
	f.measureHolds(devices)
	f.publish(smallClosure, otherMember, members...)
	holds := f.measureHolds(devices)
	for index, hold := range holds {
		if first := holds[index%groupCount]; (hold - first).Abs() > wideSpread/groupCount {
			t.Fatalf("device %d waits %v, and the first of its group %v", index, hold, first)
		}
	}
}

// newCongestedFixture returns a relay whose device has been confirming 100 ms late.
func newCongestedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.attach(0)
	f.runTraffic(smallNormal, 20*time.Millisecond, 30*time.Millisecond, time.Second)
	f.runTraffic(smallNormal, 20*time.Millisecond, 130*time.Millisecond, 40*time.Second)
	f.measureHolds([]*fixture{f})
	return f
}

func TestLateReceiptsLengthenTheHoldUntilTheyEnd(t *testing.T) {
	f := newCongestedFixture(t)
	f.publish(smallNormal, testMember)
	backoff := f.server.scheduler.congestion.getBackoff(f.now)
	if hold := f.measureHold(); backoff < 100*time.Millisecond || hold != batchInterval+backoff {
		t.Errorf("the backoff is %v and the hold %v, expected at least 100 ms and %v", backoff, hold, batchInterval+backoff)
	}
	f.runTraffic(smallNormal, 20*time.Millisecond, 30*time.Millisecond, 10*normalRule.maxHalfLife)
	f.measureHolds([]*fixture{f})
	f.publish(smallNormal, testMember)
	if hold := f.measureHold(); hold != batchInterval {
		t.Errorf("the hold after the congestion is %v, expected %v", hold, batchInterval)
	}
}

// addLateRound adds one round of samples with lateness.
func addLateRound(estimator *congestionEstimator, now monotonic.Time, lateness time.Duration) {
	for range roundSampleCount {
		estimator.addSample(now, lateness)
	}
}

func TestBackoffLastsAsLongAsItsCongestion(t *testing.T) {
	const stall = 200 * time.Millisecond
	for _, test := range []struct {
		name        string
		hasClosures bool
		// lateness recurs each second, roundCount times.
		lateness   time.Duration
		roundCount int
		// expected has the backoffs 0 and 3 s after the last round, in milliseconds.
		expected [2]int64
	}{
		{"short queue", false, 20 * time.Millisecond, 10, [2]int64{0, 0}},
		{"single stall", false, stall, 1, [2]int64{360, 0}},
		{"recurring stalls", false, stall, 20, [2]int64{360, 335}},
		{"short queue beside closures", true, 20 * time.Millisecond, 1, [2]int64{80, 40}},
		{"recurring stalls beside closures", true, stall, 20, [2]int64{720, 360}},
	} {
		estimator := congestionEstimator{hasClosures: test.hasClosures}
		now := monotonic.Time(time.Hour)
		// The second congestion inherits nothing from the first.
		for range 2 {
			now = now.Add(time.Hour)
			addLateRound(&estimator, now, 0)
			for range test.roundCount {
				now = now.Add(time.Second)
				addLateRound(&estimator, now, test.lateness)
			}
			if actual := [2]int64{estimator.getBackoff(now).Milliseconds(), estimator.getBackoff(now.Add(3 * time.Second)).Milliseconds()}; actual != test.expected {
				t.Errorf("%s: the backoffs are %v ms, expected %v", test.name, actual, test.expected)
			}
		}
	}
}

func TestCongestionHoldsNoSafetyMessageBeyond130Milliseconds(t *testing.T) {
	f := newCongestedFixture(t)
	members, devices := f.attachOthers(200)
	f.isOutsideZone = true
	for _, followsNormal := range []bool{false, true} {
		if followsNormal {
			f.publish(message.Header{Priority: message.Normal, Size: 8000}, testMember, members...)
		}
		f.publish(smallClosure, testMember, members...)
		if hold := slices.Max(f.measureHolds(append(devices, f))); hold > 130*time.Millisecond {
			t.Errorf("with followsNormal %t the longest hold is %v, expected at most 130 ms", followsNormal, hold)
		}
	}
}

func TestSafetyPeakLeavesNormalOffersToTheirOwnDeadline(t *testing.T) {
	f := newFixture(t)
	members, devices := f.attachOthers(100)
	for _, device := range devices {
		f.server.scheduler.addOffer(f.now, device.session, holdRange{spread: 16 * wideSpread, isSpreadWhenIdle: true}, 10)
	}
	f.isOutsideZone = true
	f.publish(smallClosure, members[0], members...)
	for end := f.now.Add(wideSpread); f.now <= end; {
		f.now = f.server.Advance(f.now)
	}
	for index, device := range devices {
		if plan := &device.session.nextBurst; plan.safety.length != 0 || plan.main.length != 1 {
			t.Fatalf("device %d waits for %d safety and %d normal offers, expected 0 and 1", index, plan.safety.length, plan.main.length)
		}
	}
}

func TestWideClosuresShareASyncOnlyUnderCongestion(t *testing.T) {
	for isCongested, f := range map[bool]*fixture{false: newFixture(t), true: newCongestedFixture(t)} {
		record := &feed.Record{Header: feed.NewHeader(&smallClosure), Audience: &feed.Audience{Required: memberset.Of(testMember)}}
		for index, test := range []struct {
			requiredCount int
			mayWait       bool
		}{{minHighFanoutCount, false}, {minHighFanoutCount, isCongested}, {minHighFanoutCount - 1, false}} {
			f.now = f.now.Add(50 * time.Millisecond)
			if holds, _ := f.server.scheduler.planMessage(f.now, record, test.requiredCount, test.requiredCount); holds.hold+holds.spread > 0 != test.mayWait || holds.hold+holds.spread > wideSpread {
				t.Errorf("closure %d with isCongested %t may wait %v", index, isCongested, holds.hold)
			}
		}
	}
}

func TestHoldEndsWithTheLastOfferThatItCanExpect(t *testing.T) {
	f := newCongestedFixture(t)
	for index := range 4 {
		f.now = f.now.Add(batchInterval * 2 / 3)
		f.server.scheduler.addOffer(f.now, f.session, holdRange{hold: batchInterval}, 10)
		if isWaiting := f.server.Advance(f.now) != monotonic.Never; isWaiting != (index%2 == 0) {
			t.Errorf("isWaiting is %t after offer %d, expected a burst for every second offer", isWaiting, index)
		}
	}
}

func TestClosureThatRequiresTheDeviceNeverWaitsForABurst(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	if lengths := f.runTraffic(smallClosure, time.Millisecond, 10*time.Millisecond, time.Second); len(lengths) != 1000 {
		t.Errorf("1000 closures were sent at %d instants, expected 1000", len(lengths))
	}
}

func TestClosureOfAnotherZoneWaitsForABurstOrARequiredClosure(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.isOutsideZone = true
	f.publishClosures(testMember)
	f.expectSent()
	f.now = f.now.Add(wideSpread)
	f.server.Advance(f.now)
	f.expectSent("safety offer 1 after 0")

	f.publishClosures(testMember)
	f.expectSent()
	f.isOutsideZone = false
	f.publishClosures(testMember)
	f.expectSent("safety offer 2 after 1", "safety offer 3 after 2")
}

// The device delays its sync after an offer with More.
func TestRequiredClosureDoesNotDelayItsSyncForLaterOffers(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.isOutsideZone = true
	f.publishClosures(testMember)
	f.isOutsideZone = false
	f.publishClosures(testMember)
	f.isOutsideZone = true
	f.publishClosures(testMember, testMember)
	f.expectSent("safety offer 1 after 0", "safety offer 2 after 1", "safety offer 3 after 2", "safety offer 4 after 3")
	if expected := []bool{false, false, true, false}; !slices.Equal(f.moreFlags, expected) {
		t.Errorf("More flags %v, expected %v", f.moreFlags, expected)
	}
}

// A held offer would set More on the last offer of the burst, and the device would wait for it.
func TestOfferJoinsABurstInProgress(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publish(smallNormal, testMember)
	f.isOutsideZone = true
	f.publishClosures(testMember)
	f.expectSent("promoted offer 1 after 0", "safety offer 2 after 1")
}

func TestHoldFollowsTheLoadOnlyBesideClosuresOrABacklog(t *testing.T) {
	const messagesPerSecond = 150
	var targets memberset.Set
	for member := range memberset.Index(2 * maxGroupSize) {
		targets.Add(member)
	}
	record := &feed.Record{Header: feed.NewHeader(&smallNormal), Audience: &feed.Audience{Targets: targets}}
	for _, test := range []struct {
		offerRate               int
		hasClosures, hasBacklog bool
		expected                time.Duration
	}{
		{10 * fullLoadOfferRate, false, false, batchInterval},
		{fullLoadOfferRate / 2, true, true, batchInterval},
		{2 * fullLoadOfferRate, true, false, 2 * batchInterval},
		{10 * fullLoadOfferRate, true, false, maxBatchInterval},
		{2 * fullLoadOfferRate, false, true, 2 * batchInterval},
		{10 * fullLoadOfferRate, false, true, maxCatchUpInterval},
	} {
		var planner scheduler
		var holds holdRange
		now := monotonic.Time(time.Hour)
		for range 10 * messagesPerSecond {
			now = now.Add(time.Second / messagesPerSecond)
			if test.hasClosures {
				planner.closureAt = now
			}
			if test.hasBacklog {
				planner.backlogAt = now
			}
			holds, _ = planner.planMessage(now, record, test.offerRate/messagesPerSecond, 0)
		}
		if (holds.hold - test.expected).Abs() > test.expected/50 {
			t.Errorf("the hold is %v for %+v", holds.hold, test)
		}
	}
}

func TestOnlyAnOfferOfABacklogMarksACatchUp(t *testing.T) {
	for absence, expected := range map[time.Duration]bool{time.Second: false, 2 * catchUpAge: true} {
		f := newFixture(t)
		f.publish(smallNormal, testMember)
		f.now = f.now.Add(absence)
		f.attach(0)
		offerCount := len(f.takeSent())
		if isMarked := f.server.scheduler.backlogAt == f.now; offerCount != 1 || isMarked != expected {
			t.Errorf("isMarked is %t after an absence of %v, expected %t and one offer", isMarked, absence, expected)
		}
	}
}
