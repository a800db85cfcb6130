package relay

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// The burst interval spaces the messages to one device that are not urgent. A burst costs the device one sync
	// and one receipt, however many messages it has. Each interval is minBurstInterval times a power of two.
	minBurstInterval = 33 * time.Millisecond
	maxBurstInterval = 8 * minBurstInterval
	// Longer intervals apply only while most devices confirm late.
	congestedBurstInterval = 4 * maxBurstInterval
	// maxSafetyDelay bounds the wait of a safety message that does not require the device.
	maxSafetyDelay = 2 * maxBurstInterval
	// For closureMemory after a closure, the interval is at least sharedBurstInterval. A broadcast would otherwise
	// fill the radio at once, or start a sync on every device at once, in front of the next closure.
	sharedBurstInterval = 4 * minBurstInterval
	closureMemory       = 2 * time.Second
	// A message to minPhasedTargetCount devices of a site reaches idle ones in their phases too. All
	// of them would otherwise wake and sync at once, and delay the ledger's commit of the next message.
	minPhasedTargetCount = 128
	// A device's interval grows until a burst has targetBurstLength offers.
	targetBurstLength = 8
	// It shrinks after maxSingleCount consecutive bursts of one offer.
	maxSingleCount = 3
	// burstPhaseCount spreads the bursts of different devices over the interval.
	burstPhaseCount = 16
	// A burst is late if its receipt takes longer than the device's best by minLateness, or by half of that best if it is more.
	minLateness = 15 * time.Millisecond
	// The least interval is adjusted after each round of at least roundDuration and roundSampleCount bursts.
	roundDuration    = 250 * time.Millisecond
	roundSampleCount = 8
	// It shrinks only after minUncongestedRoundCount rounds. Otherwise it would hold the site at the edge of congestion.
	minUncongestedRoundCount = 12
)

// burstSchedule decides when one device gets its next burst. journal/bursts.md has the measurements.
type burstSchedule struct {
	interval time.Duration
	// nextAt is the earliest start of the next burst. A device that was idle until then gets a message at once.
	nextAt, finishedAt monotonic.Time
	// length counts the offers of the current burst, and singleCount the consecutive bursts of one offer.
	length, singleCount int
	timer               burstTimer
}

// finishBurst adapts the interval to the traffic. Single offers show that waiting saves nothing,
// as with a sender that waits for each receipt.
func (b *burstSchedule) finishBurst(now monotonic.Time, member memberset.Index, leastInterval time.Duration) {
	// The wait differs from the interval after a change or an idle time, so the length is scaled.
	expectedLength := int(time.Duration(b.length) * b.interval / max(now.Sub(b.finishedAt), 1))
	if b.singleCount++; b.length > 1 {
		b.singleCount = 0
	}
	if b.singleCount >= maxSingleCount || expectedLength >= 5*targetBurstLength/2 {
		b.interval /= 2
	} else if b.length > 1 && expectedLength < targetBurstLength {
		b.interval *= 2
	}
	b.interval, b.length, b.finishedAt = max(min(b.interval, maxBurstInterval), leastInterval), 0, now
	b.nextAt, b.timer.isOpen = findPhaseTime(now.Add(b.interval/8), member, b.interval), false
}

// noteOffer counts the offer that progress has just sent in a burst, and times it unless an earlier burst is unconfirmed.
func (b *burstSchedule) noteOffer(now monotonic.Time, progress *cursor, transmission time.Duration) {
	if b.length++; b.length == 1 && b.timer.progress == nil {
		b.timer.isOpen = true
	}
	if b.timer.isOpen {
		b.timer.sentAt, b.timer.progress, b.timer.serial = now, progress, progress.sent
		b.timer.transmission += transmission
	}
}

// findPhaseTime returns the first time of member's phase that is not before earliest.
func findPhaseTime(earliest monotonic.Time, member memberset.Index, period time.Duration) monotonic.Time {
	// Zones are assigned by member index too. The multiplier keeps the devices of one zone in different phases.
	const goldenRatio = 0x9e3779b1
	interval := monotonic.Time(period)
	phase := monotonic.Time(uint32(member)*goldenRatio/(1<<32/burstPhaseCount)) * interval / burstPhaseCount
	return earliest + (interval+phase-earliest%interval)%interval
}

// burstTimer measures the time from the end of one device's burst to its receipt.
type burstTimer struct {
	// progress is nil unless the timer runs. It sent the burst's last offer, serial, at sentAt.
	progress *cursor
	serial   message.Serial
	sentAt   monotonic.Time
	// isOpen means that the burst has more offers.
	isOpen bool
	// transmission is the time that the burst needs at the device's rate. Without this
	// allowance, a longer interval would make larger bursts and so lengthen itself.
	transmission time.Duration
	// best is the shortest time seen. It drifts upward, so that it follows a lasting change.
	best time.Duration
}

// isLate reports whether a burst is unconfirmed, and has taken much longer than the device needs.
func (t *burstTimer) isLate(now monotonic.Time) bool {
	return t.progress != nil && t.best != 0 && now.Sub(t.sentAt)-t.transmission > t.best+max(minLateness, t.best/2)
}

// burstPacer lengthens every device's interval while most of them confirm late. The
// radio or their disks are then congested, and closures need that capacity.
type burstPacer struct {
	// closureAt is when the last safety message for the site arrived, or 0.
	closureAt                                     monotonic.Time
	leastInterval                                 time.Duration
	roundStartedAt                                monotonic.Time
	sampleCount, lateCount, uncongestedRoundCount int
}

// getLeastInterval returns the lower bound of every device's interval.
func (p *burstPacer) getLeastInterval(now monotonic.Time) time.Duration {
	if p.closureAt != 0 && now.Sub(p.closureAt) < closureMemory {
		return max(p.leastInterval, sharedBurstInterval)
	}
	return p.leastInterval
}

// handleReceipt stops timer, if its burst is confirmed.
func (p *burstPacer) handleReceipt(now monotonic.Time, timer *burstTimer) {
	if timer.progress == nil || timer.isOpen || timer.serial.After(timer.progress.resolved) {
		return
	}
	elapsed := now.Sub(timer.sentAt)
	if timer.best == 0 {
		timer.best = elapsed
	}
	if p.sampleCount++; timer.isLate(now) {
		p.lateCount++
	}
	*timer = burstTimer{best: min(elapsed, timer.best+timer.best/256)}
	if p.sampleCount < roundSampleCount || now.Sub(p.roundStartedAt) < roundDuration {
		return
	}
	if p.uncongestedRoundCount++; 3*p.lateCount > p.sampleCount {
		p.uncongestedRoundCount = 0
	}
	if 2*p.lateCount > p.sampleCount {
		p.leastInterval = min(2*p.getLeastInterval(now), congestedBurstInterval)
	} else if p.uncongestedRoundCount >= minUncongestedRoundCount {
		p.leastInterval, p.uncongestedRoundCount = max(p.leastInterval/2, minBurstInterval), 0
	}
	p.roundStartedAt, p.sampleCount, p.lateCount = now, 0, 0
}
