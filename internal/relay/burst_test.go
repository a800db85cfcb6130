package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// runTraffic publishes one message per period, confirms each burst at once, and returns the lengths of the bursts.
func (f *fixture) runTraffic(priority message.Priority, period, duration time.Duration) (burstLengths []int) {
	var sentCount uint64
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		if f.now = f.now.Add(time.Millisecond); elapsed%period == 0 {
			f.publish(message.Header{Priority: priority, Size: 10}, testMember)
		}
		f.server.Advance(f.now)
		if length := len(f.takeSent()); length > 0 {
			burstLengths, sentCount = append(burstLengths, length), sentCount+uint64(length)
			f.confirm(1, sentCount)
		}
	}
	return burstLengths
}

func TestBurstLengthFollowsTheMessageRate(t *testing.T) {
	for _, test := range []struct {
		period            time.Duration
		shortest, longest int
	}{
		{time.Millisecond, 33, 33},
		{6 * time.Millisecond, 11, 11},
		{20 * time.Millisecond, 13, 14},
		{100 * time.Millisecond, 1, 1},
	} {
		f := newFixture(t)
		f.attach(0)
		lengths := f.runTraffic(message.Normal, test.period, 4*time.Second)
		if steady := lengths[len(lengths)/2:]; slices.Min(steady) != test.shortest || slices.Max(steady) != test.longest {
			t.Errorf("one message per %v gives bursts of %v, expected %d to %d", test.period, steady, test.shortest, test.longest)
		}
	}
}

func TestIdleDeviceWaitsForItsPhaseOnlyForAMessageWithManyTargets(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publish(message.Header{Priority: message.Normal, Size: 10}, testMember)
	f.expectSent("normal offer 1 after 0")

	var others []memberset.Index
	for index := range memberset.Index(minPhasedTargetCount) {
		others = append(others, index)
	}
	f.now = findPhaseTime(f.now.Add(time.Second), testMember, minBurstInterval).Add(time.Millisecond)
	f.publish(message.Header{Priority: message.Normal, Size: 10}, testMember, others...)
	f.expectSent()
	f.now = f.now.Add(minBurstInterval)
	f.server.Advance(f.now)
	f.expectSent("normal offer 2 after 1")
}

func TestClosureThatRequiresTheDeviceNeverWaitsForABurst(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	if lengths := f.runTraffic(message.Safety, time.Millisecond, time.Second); len(lengths) != 1000 {
		t.Errorf("1000 closures were sent at %d instants, expected 1000", len(lengths))
	}
}

func TestClosureOfAnotherZoneWaitsForABurstOrARequiredClosure(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.isOutsideZone = true
	f.publishClosures(testMember)
	f.expectSent()
	f.now = f.now.Add(sharedBurstInterval)
	f.server.Advance(f.now)
	f.expectSent("safety offer 1 after 0")

	f.publishClosures(testMember)
	f.expectSent()
	f.isOutsideZone = false
	f.publishClosures(testMember)
	f.expectSent("safety offer 2 after 1", "safety offer 3 after 2")

	f.isOutsideZone = true
	f.publishClosures(testMember, testMember)
	f.expectSent()
	f.publishClosures(testMember)
	f.expectSent("safety offer 4 after 3", "safety offer 5 after 4", "safety offer 6 after 5")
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
