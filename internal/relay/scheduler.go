package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// batchInterval is how long a message to a busy device waits for others to share its sync and receipt.
	batchInterval = 60 * time.Millisecond
	// Most of the cost of an offer is that of its burst. While closures or backlogs need the same radio, processors and disks, the interval
	// grows in proportion above fullLoadOfferRate normal offers a second, which keeps the relay's rate of bursts level.
	fullLoadOfferRate = 3000
	// maxBatchInterval bounds that growth beside closures, and maxCatchUpInterval beside a backlog.
	maxBatchInterval   = 3 * batchInterval
	maxCatchUpInterval = 7 * batchInterval
	// A broadcast is spread over time, or all devices would wake and sync at once. wideSpread bounds the
	// wait of any safety message. A normal message gets twice that beside closures, and otherwise narrowSpread.
	wideSpread   = 130 * time.Millisecond
	narrowSpread = wideSpread / 8
	// activityTimeout is how long a device counts as busy, and a site as having closures or backlogs.
	activityTimeout = 2 * time.Second
	// maxBurstTransmission bounds the time for which a burst occupies a device's link in front of a closure.
	maxBurstTransmission = 30 * time.Millisecond
	maxBurstLength       = maxUnresolvedOffers / 2

	// Bursts start at peakRateFactor times their mean rate, or faster for a deadline, in steps of pacingInterval.
	// Without closures a short queue is harmless, so the steps are half of narrowSpread, which saves wake-ups.
	peakRateFactor = 1.7
	pacingInterval = 2 * time.Millisecond
	// offerOverheadBytes approximates the headers of an offer.
	offerOverheadBytes = 128

	// A message to more than maxGroupSize devices is a broadcast.
	maxGroupSize = 64
	// A closure is wide if it requires at least minHighFanoutCount of one relay's devices.
	minHighFanoutCount = 32
)

// scheduler gives each live offer a release time and a deadline. Between a device's earliest of each, all its offers leave in one burst.
//
// A closure is as slow as the slowest device of its zone, so those devices should sync at the same time. Both times
// therefore count from a message's arrival, which is nearly the same instant at every relay. journal/decisions/closure-tail.md has the measurements.
type scheduler struct {
	congestion congestionEstimator
	// closureAt and highFanoutClosureAt are the arrivals of the last safety message that required a device and of the last wide one, or 0.
	closureAt, highFanoutClosureAt monotonic.Time
	// backlogAt is when a device was last offered a message of its backlog, or 0.
	backlogAt monotonic.Time
	// waiting has the bursts with a deadline. None starts before nextStartAt.
	waiting     []*burst
	nextStartAt monotonic.Time
	// needsSort means that waiting may not be in order of deadline and group.
	needsSort bool
	// pacedUntil is when the started bursts have used up their share of the time.
	pacedUntil   monotonic.Time
	startedBytes rate.Meter
	normalOffers rate.Meter
}

// holdRange is how long one message may wait.
type holdRange struct {
	// hold applies at a busy device. The burst then starts within spread.
	hold, spread time.Duration
	// isSpreadWhenIdle means that spread applies at an idle device too.
	isSpreadWhenIdle bool
	// isImmediate means that the message is sent outside any burst.
	isImmediate bool
	// isUnrequiredSafety marks a safety message that does not require the device.
	isUnrequiredSafety bool
}

// planMessage returns the holds of a new message at the devices that it requires, and at the others.
// This relay has targetCount of its targets, and requiredCount of the required ones.
func (s *scheduler) planMessage(now monotonic.Time, record *feed.Record, targetCount, requiredCount int) (required, others holdRange) {
	isBroadcast := record.Targets.Len() > maxGroupSize
	backoff := s.congestion.getBackoff(now)
	s.congestion.hasClosures = s.hasClosures(now)
	switch record.Header.Priority {
	case message.Safety:
		if !record.Required.IsEmpty() {
			s.closureAt = now
		}
		required.isImmediate = requiredCount < minHighFanoutCount
		if !required.isImmediate {
			// Wide closures share a sync only if they come in quick succession to devices that confirm late.
			// The ledger has already merged and paced those that it publishes itself.
			if backoff > 0 && isRecent(now, s.highFanoutClosureAt, wideSpread) && !zonestate.IsReserved(record.Header.Sender) {
				required.hold = min(max(batchInterval, backoff), wideSpread)
			}
			s.highFanoutClosureAt = now
		}
		return required, holdRange{spread: wideSpread, isSpreadWhenIdle: true, isUnrequiredSafety: true}
	case message.Normal:
		load := s.normalOffers.Add(now, float64(targetCount)) / fullLoadOfferRate
		others = holdRange{hold: batchInterval + backoff, spread: narrowSpread, isSpreadWhenIdle: isBroadcast}
		loadInterval := time.Duration(load * float64(batchInterval))
		if s.hasClosures(now) {
			others.hold, others.spread = max(others.hold, min(loadInterval, maxBatchInterval)), 2*wideSpread
		}
		if isRecent(now, s.backlogAt, activityTimeout) {
			others.hold = max(others.hold, min(loadInterval, maxCatchUpInterval))
		}
	case message.Bulk:
		others.isImmediate = true
	}
	return others, others
}

func (s *scheduler) hasClosures(now monotonic.Time) bool {
	return isRecent(now, s.closureAt, activityTimeout)
}

func isRecent(now, eventAt monotonic.Time, maxAge time.Duration) bool {
	return eventAt != 0 && now.Sub(eventAt) <= maxAge
}

// addOffer arranges the burst for a new message of size bytes.
func (s *scheduler) addOffer(now monotonic.Time, session *Session, holds holdRange, size uint32) {
	plan := &session.nextBurst
	nextOfferAt := now.Add(now.Sub(plan.overlapAt))
	if plan.main.length+plan.safety.length > 0 || session.timer.isRunning() {
		plan.noteOverlap(now)
	}
	next, byteCount := &plan.main, int(size)+offerOverheadBytes
	if holds.isUnrequiredSafety {
		next, byteCount = &plan.safety, 2*byteCount // A lossy link sends it twice.
	}
	if next.length == 0 {
		s.waiting, *next = append(s.waiting, next), burst{session: session, releaseAt: monotonic.Never, deadline: monotonic.Never}
	}
	next.length++
	next.byteCount += byteCount
	busyDuration := plan.getBusyDuration(now)
	hold, spread := min(holds.hold, busyDuration), holds.spread
	isFull := next.length >= maxBurstLength || session.getTransmissionTime(next.byteCount) >= max(maxBurstTransmission, hold/4)
	// At the present spacing of offers, the rest of the hold would add none.
	if isFull || nextOfferAt > next.releaseAt {
		hold = 0
	}
	if !holds.isSpreadWhenIdle {
		spread = min(spread, busyDuration)
	}
	s.needsSort = s.needsSort || now.Add(hold+spread) < next.deadline || next.groupHash != plan.groupHash
	next.groupHash = plan.groupHash
	next.releaseAt, next.deadline = min(next.releaseAt, now.Add(max(hold, spread/8))), min(next.deadline, now.Add(hold+spread))
	s.nextStartAt = min(s.nextStartAt, s.getStartTime(next))
}

func (s *scheduler) getStartTime(next *burst) monotonic.Time {
	return min(max(next.releaseAt, s.pacedUntil), next.deadline)
}

// startDueBursts returns when to call it again.
func (s *scheduler) startDueBursts(now monotonic.Time) monotonic.Time {
	if now < s.nextStartAt {
		return s.nextStartAt
	}
	if s.needsSort {
		slices.SortFunc(s.waiting, func(a, b *burst) int {
			return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.groupHash, b.groupHash))
		})
		s.needsSort = false
	}
	peakRate, neededRate := peakRateFactor*s.startedBytes.Get(now), s.computeNeededRate(now)
	s.pacedUntil = max(s.pacedUntil, now)
	step := narrowSpread / 2
	if s.hasClosures(now) {
		step = pacingInterval
	}
	for _, next := range s.waiting {
		if next.length == 0 || now < next.deadline && now < next.releaseAt {
			continue
		}
		if now < next.deadline && s.pacedUntil.Sub(now) >= step {
			break
		}
		isOverdue := now >= next.deadline
		byteCount := float64(next.start(neededRate > peakRate))
		s.startedBytes.Add(now, byteCount)
		if !isOverdue {
			s.pacedUntil = s.pacedUntil.Add(time.Duration(byteCount / max(peakRate, neededRate) * float64(time.Second)))
		}
	}
	s.nextStartAt = monotonic.Never
	s.waiting = slices.DeleteFunc(s.waiting, func(next *burst) bool {
		if next.length > 0 {
			s.nextStartAt = min(s.nextStartAt, s.getStartTime(next))
		}
		return next.length == 0
	})
	return s.nextStartAt
}

// computeNeededRate returns the bytes per second that meet every deadline after now. waiting must be sorted.
func (s *scheduler) computeNeededRate(now monotonic.Time) (bytesPerSecond float64) {
	byteCount := 0
	for _, next := range s.waiting {
		if now < next.deadline {
			byteCount += next.byteCount
			bytesPerSecond = max(bytesPerSecond, float64(byteCount)/next.deadline.Sub(now).Seconds())
		}
	}
	return bytesPerSecond
}

func (s *scheduler) removeSession(closed *Session) {
	s.waiting = slices.DeleteFunc(s.waiting, func(next *burst) bool { return next.session == closed })
}

// burst is length offers of byteCount bytes, which start between releaseAt and deadline.
type burst struct {
	session             *Session
	length, byteCount   int
	releaseAt, deadline monotonic.Time
	// groupHash is that of the session's plan at the last offer.
	groupHash uint64
}

// start sends the offers, with the device's others so that they share a sync, and returns their bytes.
// While the relay is behind, a safety burst leaves alone: its early deadline would make the peak higher.
func (b *burst) start(isBehind bool) (byteCount int) {
	session, plan := b.session, &b.session.nextBurst
	byteCount, plan.safety = plan.safety.byteCount, burst{}
	if b == &plan.safety && isBehind && plan.main.length > 0 {
		session.wakeClasses(link.Promoted)
		return byteCount
	}
	byteCount, plan.main = byteCount+plan.main.byteCount, burst{}
	session.startBurst()
	return byteCount
}

// burstPlan is the scheduler's state for one device.
type burstPlan struct {
	// safety has the safety messages that do not require the device, and main the rest.
	main, safety burst
	// From busySince to overlapAt, messages kept arriving before the previous one was confirmed.
	// That never happens with a sender that waits for each receipt, which a hold would only slow down.
	busySince, overlapAt monotonic.Time
	// group has the devices that get the same messages, such as a zone. A broadcast reaches one group after the other.
	group     memberset.Set
	groupHash uint64
}

func (b *burstPlan) noteOverlap(now monotonic.Time) {
	if !isRecent(now, b.overlapAt, activityTimeout) {
		b.busySince = now
	}
	b.overlapAt = now
}

func (b *burstPlan) getBusyDuration(now monotonic.Time) time.Duration {
	if !isRecent(now, b.overlapAt, activityTimeout) {
		return 0
	}
	return b.overlapAt.Sub(b.busySince)
}

// joinGroup makes targets the device's group, unless they are a broadcast's or part of its present group.
func (b *burstPlan) joinGroup(targets memberset.Set) {
	if !targets.Equal(b.group) && targets.Len() <= maxGroupSize && !isSubset(targets, b.group) {
		b.group, b.groupHash = targets, targets.Hash(0)
	}
}

func isSubset(part, whole memberset.Set) bool {
	for member := range part.All() {
		if !whole.Contains(member) {
			return false
		}
	}
	return true
}
