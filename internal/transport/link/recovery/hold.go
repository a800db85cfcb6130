package recovery

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A radio in power save holds datagrams until its next beacon. A window sends when an acknowledgement arrives, which is just
// after a beacon, so each of its datagrams waits a whole interval, as if behind a standing queue. A hold probe tells the two apart:
// it is one additional datagram, sent when half of that delay has passed. A hold releases it together with the first, so it has
// half the delay. Behind a queue it has all of it, and on a slow link more. journal/decisions/power-save.md has the measurements.
const (
	// holdProbeCount consecutive probes exclude jitter and a queue that happens to drain.
	holdProbeCount = 4
	// Two periods are the same if they differ by at most a tenth.
	periodToleranceDivisor = 10
)

// holdEstimate finds the round-trip time of datagrams that the path holds without a queue.
type holdEstimate struct {
	// rtt counts as the base until expiresAt.
	rtt       time.Duration
	expiresAt monotonic.Time

	// delay is that of the last datagram that a small window has sent without a probe. It is 0 while no probe may be sent.
	// period is the time from sending that datagram to its acknowledgement.
	delay, period time.Duration
	// admittedAt is the time of the last datagram that the window has admitted. probeSentAt is 0 unless a probe is in flight.
	admittedAt, probeSentAt monotonic.Time
	// predecessorSentAt is admittedAt at the time of the probe.
	predecessorSentAt monotonic.Time
	// hasTurn allows the first probe of a series.
	hasTurn bool
	// successCount is the number of consecutive probes that were held.
	successCount int
	firstPeriod  time.Duration
}

// getProbeTime returns Never unless a probe is planned.
func (h *holdEstimate) getProbeTime() monotonic.Time {
	if h.delay == 0 || h.probeSentAt != 0 {
		return monotonic.Never
	}
	return h.admittedAt.Add(h.delay / 2)
}

// AddHoldSample takes the round-trip sample of an acknowledgement that covered data of this window, after Adjust.
func (w *DelayWindow) AddHoldSample(now, sentAt monotonic.Time, sample time.Duration, rtt *RTT, clock *ProbeClock) {
	h, delay := &w.hold, sample-w.GetBase(rtt)
	if h.probeSentAt == 0 {
		// Only a period that repeats can be that of a beacon. A pause or a loss shifts the phase of one round.
		period := now.Sub(sentAt)
		isRepeated := isSamePeriod(period, h.period)
		h.delay, h.period = 0, period
		// A window that shares a full radio keeps the delay near its target, and needs no probe.
		isFarAboveTarget := delay >= targetQueueDelay+w.transmissionTime+w.getTarget(rtt)
		isReduced := w.size < w.initialBytes || h.successCount > 0
		if isReduced && isFarAboveTarget && isRepeated && h.takeTurn(now, clock) {
			h.delay = delay
		}
	} else if sentAt >= h.probeSentAt && h.finishProbe(now, delay) {
		h.rtt, h.expiresAt = rtt.Base()+h.period, now.Add(max(minHoldLifetime, holdLifetimePeriods*h.period))
		clock.heldUntil = h.expiresAt.Add(minHoldLifetime)
		w.isSlowStart, w.round = true, delayRound{startedAt: now}
	}
}

// expireHold is called with every sample, because normal data leaves the window once it has found a hold.
func (w *DelayWindow) expireHold(now monotonic.Time) {
	if h := &w.hold; h.rtt != 0 && now >= h.expiresAt {
		// Half a series at the same period renews the hold.
		h.rtt, h.successCount, w.size = 0, holdProbeCount/2, min(w.size, w.initialBytes)
	}
}

// takeTurn lets one of the windows that share clock begin a series in each routeProbeInterval, since probes add to a queue.
// The limit does not apply while one of them has a hold, or has just had one.
func (h *holdEstimate) takeTurn(now monotonic.Time, clock *ProbeClock) bool {
	if h.successCount == 0 && !h.hasTurn && now >= clock.nextHoldProbeAt {
		h.hasTurn, clock.nextHoldProbeAt = true, now.Add(routeProbeInterval)
	}
	return h.successCount > 0 || h.hasTurn || now < clock.heldUntil
}

func isSamePeriod(actual, expected time.Duration) bool {
	return (actual - expected).Abs() <= expected/periodToleranceDivisor
}

// finishProbe takes the delay of the probe, and reports whether it completes the evidence of a hold.
// Beacons are regular, so the probe must be acknowledged one period after its predecessor was sent, and every period must be the same.
func (h *holdEstimate) finishProbe(now monotonic.Time, delay time.Duration) bool {
	if h.successCount == 0 {
		h.firstPeriod = h.period
	}
	if delay <= h.delay*2/3 && isSamePeriod(h.period, h.firstPeriod) && isSamePeriod(now.Sub(h.predecessorSentAt), h.firstPeriod) {
		h.successCount++
	} else {
		h.successCount = 0
	}
	h.delay, h.probeSentAt, h.hasTurn = 0, 0, false
	if h.successCount < holdProbeCount {
		return false
	}
	h.successCount = 0
	return true
}

// GetHeldBase is GetBase without the result of route probes.
func (w *DelayWindow) GetHeldBase(rtt *RTT) time.Duration { return max(rtt.Base(), w.hold.rtt) }

// GetHoldProbeTime returns when Admit must be called again although it has just refused a packet, or Never.
func (w *DelayWindow) GetHoldProbeTime() monotonic.Time { return w.hold.getProbeTime() }
