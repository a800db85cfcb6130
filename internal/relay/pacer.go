package relay

import (
	"time"

	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/monotonic"
)

const (
	// The burst interval spaces the normal-priority messages to one device. A burst
	// costs the device one sync and one receipt, however many messages it has.
	// A device that was idle for the interval gets a message at once.
	minBurstInterval = 70 * time.Millisecond
	maxBurstInterval = 300 * time.Millisecond
	// burstPhaseCount spreads the bursts of different devices over the interval.
	burstPhaseCount = 14
	// A burst is late if its receipt takes longer than the device's best by minLateness, or by that best if it is more.
	minLateness = 30 * time.Millisecond
	// The interval is adjusted after each round of at least roundDuration and roundSampleCount bursts.
	roundDuration    = 250 * time.Millisecond
	roundSampleCount = 8
)

// burstPacer lengthens the burst interval while most devices confirm late. The
// radio or their disks are then congested, and closures need that capacity.
type burstPacer struct {
	interval               time.Duration
	roundStartedAt         monotonic.Time
	sampleCount, lateCount int
}

// burstTimer measures the time from the end of one device's burst to its receipt.
type burstTimer struct {
	sentAt monotonic.Time
	// transmission is the time that the burst needs at the device's rate. Without this
	// allowance, a longer interval would make larger bursts and so lengthen itself.
	transmission time.Duration
	// best is the shortest time seen. It drifts upward, so that it follows a lasting change.
	best time.Duration
}

// finishBurst starts timer, and returns the first time of member's phase that is at least half an interval away.
func (p *burstPacer) finishBurst(now monotonic.Time, member memberset.Index, timer *burstTimer) monotonic.Time {
	if timer.sentAt == 0 {
		timer.sentAt = now
	}
	interval := monotonic.Time(p.interval)
	phase := monotonic.Time(member%burstPhaseCount) * interval / burstPhaseCount
	earliest := now + interval/2
	return earliest + (interval+phase-earliest%interval)%interval
}

// handleReceipt stops timer, if it runs.
func (p *burstPacer) handleReceipt(now monotonic.Time, timer *burstTimer) {
	if timer.sentAt == 0 {
		return
	}
	elapsed, transmission := now.Sub(timer.sentAt), timer.transmission
	if timer.best == 0 {
		timer.best = elapsed
	}
	*timer = burstTimer{best: min(elapsed, timer.best+timer.best/256)}
	if p.sampleCount++; elapsed-transmission > timer.best+max(minLateness, timer.best) {
		p.lateCount++
	}
	if p.sampleCount < roundSampleCount || now.Sub(p.roundStartedAt) < roundDuration {
		return
	}
	if 2*p.lateCount > p.sampleCount {
		p.interval = min(p.interval*3/2, maxBurstInterval)
	} else if 4*p.lateCount < p.sampleCount {
		p.interval = max(p.interval*9/10, minBurstInterval)
	}
	p.roundStartedAt, p.sampleCount, p.lateCount = now, 0, 0
}
