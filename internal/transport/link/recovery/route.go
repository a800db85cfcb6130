package recovery

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A lasting delay is either a queue or a longer route, which RTT needs up to twice basePeriod to accept. To tell them apart,
// every window that sees one pauses until the same wall-clock time, and then sends a route probe over the drained path.
// Each pause removes at least the node's own queue, so the queue stays bounded if the clocks disagree.
// journal/bugs/relays3-4-longer-route.md has the measurements.

// ProbeClock aligns the route probes of the windows that may share a path with each other, and with the wall clock.
type ProbeClock struct {
	GetWallTime func() time.Time
	// periodEndsAt is a multiple of smallDelayProbeInterval on the wall clock.
	periodEndsAt monotonic.Time
	// requestedAt is the time of the latest probe that a window is about to pause for.
	requestedAt monotonic.Time
	// nextHoldProbeAt is the earliest time at which a window may begin a series of hold probes, unless it is before heldUntil.
	nextHoldProbeAt, heldUntil monotonic.Time
}

// FindNextPause returns the next interval in which a route probe of any node may need a path that has drained queueDelay. It ends after now.
func (c *ProbeClock) FindNextPause(now monotonic.Time, queueDelay time.Duration) (startsAt, endsAt monotonic.Time) {
	const pingTime = (pingCount - 1) * pingSpacing
	dueAt := c.findNextMultiple(now, routeProbeInterval)
	if previous := dueAt.Add(-routeProbeInterval); now < previous.Add(pingTime) {
		dueAt = previous
	}
	return dueAt.Add(-min(2*queueDelay, maxDrainDuration)), dueAt.Add(pingTime)
}

// findNextMultiple needs an interval that divides smallDelayProbeInterval.
func (c *ProbeClock) findNextMultiple(now monotonic.Time, interval time.Duration) monotonic.Time {
	if now >= c.periodEndsAt {
		wallTime := c.GetWallTime()
		c.periodEndsAt = now.Add(wallTime.Truncate(smallDelayProbeInterval).Add(smallDelayProbeInterval).Sub(wallTime))
	}
	return now.Add((c.periodEndsAt.Sub(now)-1)%interval + 1)
}

// routeEstimate finds the base of a route that has become longer.
type routeEstimate struct {
	// base is 0 unless the route seems longer.
	base time.Duration
	// Every sample has exceeded the link's base by the target since largeDelaySince, and by half of it since smallDelaySince. Otherwise they are 0.
	largeDelaySince, smallDelaySince monotonic.Time
	// minSample is the lowest sample since the last probe or, if that is later, since the delay began.
	minSample time.Duration
	// confirmedUntil is smallDelayProbeInterval after the last probe that has measured the link's base.
	confirmedUntil monotonic.Time
	probe          routeProbe
}

// routeProbe is a pause from pausesAt to dueAt, and the packets that follow it. All times are 0 while none is planned.
type routeProbe struct {
	pausesAt, dueAt monotonic.Time
	// initialRTT is the highest round-trip time of the packets just before the pause.
	initialRTT time.Duration
	sentCount  int
	// The samples of the packets that were sent from firstSentAt through lastSentAt measure the drained path.
	firstSentAt, lastSentAt monotonic.Time
	// minSample is 0 before the first of those samples.
	minSample time.Duration
}

func (r *routeEstimate) getBase(linkBase time.Duration) time.Duration { return max(linkBase, r.base) }

// AddRouteSample takes every round-trip sample of the link, whose packet was sent at sentAt.
func (w *DelayWindow) AddRouteSample(now, sentAt monotonic.Time, sample time.Duration, rtt *RTT) {
	w.expireHold(now)
	r, target := &w.route, w.getTarget(rtt)
	r.base, r.minSample = min(r.base, sample), min(r.minSample, sample)
	updateStart := func(since *monotonic.Time, minDelay time.Duration) {
		if sample-rtt.Base() < minDelay {
			*since = 0
		} else if *since == 0 {
			*since, r.minSample = now, sample
		}
	}
	updateStart(&r.smallDelaySince, target/2)
	updateStart(&r.largeDelaySince, target)
	switch probe := &r.probe; {
	case probe.sentCount == 0 || sentAt < probe.firstSentAt:
		probe.initialRTT = max(probe.initialRTT, sample)
	case sentAt <= probe.lastSentAt:
		if probe.minSample == 0 || sample < probe.minSample {
			probe.minSample = sample
		}
	default:
		// The few samples of a probe include jitter, which the base must not.
		base := min(r.minSample, probe.minSample-min(2*rtt.variation, maxJitterAllowance))
		isLonger := base >= max(r.getBase(rtt.Base())+targetQueueDelay/2, rtt.Base()+target/2)
		// A queue that has shrunk for most of the pause may not be empty yet.
		isDrained := probe.initialRTT-probe.minSample <= probe.dueAt.Sub(probe.pausesAt)/2
		if isLonger && isDrained && hasLasted(r.smallDelaySince, probe.dueAt, routeChangeTimeout) {
			r.base, w.isSlowStart, w.round = base, true, delayRound{startedAt: now}
		}
		if probe.minSample != 0 && base < rtt.Base()+target/2 {
			r.confirmedUntil = probe.dueAt.Add(smallDelayProbeInterval)
		}
		r.probe, r.minSample = routeProbe{}, sample
	}
}

func hasLasted(since, now monotonic.Time, duration time.Duration) bool {
	return since != 0 && now.Sub(since) >= duration
}

// AdvanceRouteProbe is called before each packet of the window, which must wait if resumeAt is after now. needsPing asks for a PING at once.
// With usesPings the probe has no data, because one full datagram from each of many links would be a queue again.
func (w *DelayWindow) AdvanceRouteProbe(now monotonic.Time, rtt *RTT, clock *ProbeClock, usesPings bool) (resumeAt monotonic.Time, needsPing bool) {
	probe := &w.route.probe
	if probe.sentCount == 0 && now.Sub(probe.dueAt) > maxDrainDuration {
		*probe = routeProbe{} // The window was idle at dueAt.
	}
	if probe.dueAt == 0 || now < probe.pausesAt {
		w.planProbe(now, rtt, clock)
	}
	switch nextPingAt := probe.lastSentAt.Add(pingSpacing); {
	case probe.dueAt == 0 || now < probe.pausesAt:
	case now < probe.dueAt:
		return probe.dueAt, false
	case probe.sentCount == 0 && !usesPings:
		probe.sentCount, probe.firstSentAt, probe.lastSentAt = 1, now, now.Add(pingSpacing)
		return now, true
	case !usesPings:
	case probe.sentCount > 0 && now < nextPingAt:
		return nextPingAt, false
	case probe.sentCount < pingCount:
		if probe.sentCount == 0 {
			probe.firstSentAt = now
		}
		probe.sentCount, probe.lastSentAt = probe.sentCount+1, now
		return now.Add(pingSpacing), true
	}
	return now, false
}

// getProbeInterval returns 0 if no delay has lasted.
func (r *routeEstimate) getProbeInterval(now monotonic.Time) time.Duration {
	switch {
	case hasLasted(r.largeDelaySince, now, minStandingDuration) && now >= r.confirmedUntil:
		return routeProbeInterval
	case hasLasted(r.smallDelaySince, now, minStandingDuration):
		return smallDelayProbeInterval
	}
	return 0
}

// planProbe is repeated until the pause begins, so that a delay which has ended causes none.
// A window whose delay has not lasted joins the probe of another, since its data may be that window's queue.
func (w *DelayWindow) planProbe(now monotonic.Time, rtt *RTT, clock *ProbeClock) {
	queueDelay, dueAt := rtt.smoothed-rtt.Base(), monotonic.Never
	if interval := w.route.getProbeInterval(now); interval != 0 {
		if dueAt = clock.findNextMultiple(now, interval); dueAt.Sub(now) <= 2*maxDrainDuration {
			clock.requestedAt = dueAt
		}
	}
	if now < clock.requestedAt && queueDelay >= w.getTarget(rtt)/2 {
		dueAt = clock.requestedAt
	}
	if dueAt == monotonic.Never {
		w.route.probe = routeProbe{}
		return
	}
	w.route.probe = routeProbe{pausesAt: dueAt.Add(-min(2*queueDelay, maxDrainDuration)), dueAt: dueAt, initialRTT: max(rtt.smoothed, rtt.latest)}
}

// GetRouteProbeTime returns when AdvanceRouteProbe must be called although the window is full, or Never.
func (w *DelayWindow) GetRouteProbeTime(now monotonic.Time) monotonic.Time {
	if now < w.route.probe.dueAt {
		return w.route.probe.dueAt
	}
	return monotonic.Never
}

// GetBase returns the round-trip time with empty queues, which exceeds that of rtt on a route that has become longer or holds datagrams.
func (w *DelayWindow) GetBase(rtt *RTT) time.Duration {
	return max(w.route.getBase(rtt.Base()), w.hold.rtt)
}
