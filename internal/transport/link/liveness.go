package link

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

const (
	// steadyProbeCount is the number of probe timeouts before backoff starts. At 5%
	// loss each way, four transmissions all go unanswered once in 10,000 times.
	steadyProbeCount = 4
	// probeCost is the approximate cost of a packet with PING and ACK frames.
	probeCost = 64
)

// liveness is the state behind leases, probes and IsResponsive.
type liveness struct {
	connection *connection
	sender     *sender
	lag        *health.LocalLag

	leaseExpiresAt  monotonic.Time
	keepalive       time.Duration
	lastElicitingAt monotonic.Time
	// unansweredSince is the time of the first eliciting packet since the last new acknowledgement, or 0.
	unansweredSince monotonic.Time
	// probeCount counts probe timeouts since the last new acknowledgement.
	probeCount int
	// answeredAt is when the last acknowledgement that was due was sent.
	answeredAt monotonic.Time
	// isProbeDue lets the pending PING use the last reserve of the window.
	isProbeDue bool
	isSilent   bool
	// isSuspect is set while the peer answers late.
	isSuspect bool
	alertedAt monotonic.Time
	// probeSkippedAt is when isReceptionLost last suppressed a probe.
	probeSkippedAt monotonic.Time
	// drainedAt is when the last packet of a shed link has left the network, and then Never. It is 0 on other links.
	drainedAt monotonic.Time
}

// checkLease closes the link if it may send no more.
func (l *Link) checkLease(now monotonic.Time) {
	if l.state < stateClosed && now >= l.leaseExpiresAt {
		l.shutDown(now, "the lease lapsed without an acknowledgement")
	}
}

// markHeard counts only a new acknowledgement as an answer, because a peer that receives nothing still sends.
func (l *Link) markHeard(now monotonic.Time, hasNewAck bool) {
	l.endpoint.heardAt = now
	if hasNewAck {
		l.recordRoundTrip(now, l.flight.ackedSentAt, l.rtt.Latest())
	} else if l.isSuspect && l.JoinsLocalGateways() && now.Sub(l.getSuspicionDeadline(now)) >= health.CongestionHold {
		// The peer runs, and has not seen our packets. On a very slow link the real sample would take seconds.
		l.recordRoundTrip(now, l.unansweredSince, l.rtt.Base()+health.SwitchMargin)
	}
	if !hasNewAck && l.flight.elicitingCount > 0 {
		return
	}
	l.unansweredSince = 0
	if l.isSilent {
		l.setSilent(now, false)
	}
}

func (l *Link) setSilent(now monotonic.Time, isSilent bool) {
	l.isSilent = isSilent
	l.endpoint.handler.HandleResponsiveness(now, l)
}

// getSilenceDeadline excludes the time for which this node was stalled.
func (l *liveness) getSilenceDeadline(now monotonic.Time) monotonic.Time {
	if l.unansweredSince == 0 || l.isSilent {
		return monotonic.Never
	}
	minTimeout := health.MinSilenceTimeout
	if l.connection.JoinsLocalGateways() {
		minTimeout = health.MinGatewaySilenceTimeout
	}
	timeout := min(max(steadyProbeCount*l.sender.rtt.ProbeTimeout(), minTimeout), health.MaxSilenceTimeout)
	return max(l.unansweredSince, l.lag.ResumedAt()).Add(timeout + l.lag.GetTimeoutExtension(now))
}

// getProbeDeadline returns the probe timeout or, if nothing awaits an acknowledgement, the next keepalive.
func (l *liveness) getProbeDeadline() monotonic.Time {
	if l.isProbeDue {
		return monotonic.Never
	}
	if l.sender.flight.elicitingCount == 0 {
		deadline := max(l.leaseExpiresAt.Add(-leaseMargin), l.probeSkippedAt.Add(health.HeartbeatInterval))
		if l.keepalive > 0 {
			deadline = min(deadline, l.lastElicitingAt.Add(l.keepalive))
		}
		if l.connection.JoinsLocalGateways() {
			deadline = min(deadline, l.lastElicitingAt.Add(health.HeartbeatInterval))
		}
		return deadline
	}
	interval := l.sender.rtt.ProbeTimeout()
	// A gap between probes must not turn a shorter outage of a local gateway into an election.
	if l.probeCount >= steadyProbeCount && (l.isSilent || !l.connection.JoinsLocalGateways()) {
		interval = max(interval, min(interval<<min(l.probeCount-steadyProbeCount+1, 8), maxProbeInterval))
	}
	// In an overload the answer is late and not lost, and each repetition takes CPU time from the relay.
	if l.probeCount > 0 && l.connection.hasLeaf() {
		interval = max(interval, min(l.lag.GetOverloadBackoff(l.lastElicitingAt), maxOverloadProbeInterval))
	}
	// The probes that still fit the window must last for most of the lease.
	remainingLease := l.leaseExpiresAt.Sub(l.lastElicitingAt)
	if l.probeCount > 0 {
		remainingCount := max((l.sender.allowance.GetLimit(credit.Probe)-l.sender.flight.bytes-l.sender.getOvertakenCharge())/probeCost, 1)
		interval = max(interval, remainingLease/time.Duration(2*remainingCount))
	}
	// A pause of the peer inflates the estimate, which must not postpone the probe beyond the lease.
	return l.lastElicitingAt.Add(min(interval, max(remainingLease/2, maxProbeInterval)))
}

// getResumeDeadline aligns the pacing timers of a relay's links to leaves, so that they share wake-ups.
func (s *sender) getResumeDeadline() monotonic.Time {
	const granularity = monotonic.Time(time.Millisecond)
	if s.resumeAt == monotonic.Never || s.connection.Peer().Role != identity.Leaf {
		return s.resumeAt
	}
	return (s.resumeAt + granularity - 1) / granularity * granularity
}

// updateTimer is called after every change of the link.
func (l *Link) updateTimer(now monotonic.Time) {
	deadline := monotonic.Never
	switch l.state {
	case stateHalfOpen:
		deadline = l.leaseExpiresAt
	case stateEstablished:
		deadline = min(l.leaseExpiresAt, l.getResumeDeadline(), l.getHedgeDeadline(), l.getProbeDeadline(), l.search.getPathProbeDeadline(now), l.getSilenceDeadline(now))
		if !l.isSuspect {
			deadline = min(deadline, l.getSuspicionDeadline(now))
		}
		// An overdue acknowledgement waits for credit, which comes with a packet or at resumeAt.
		if l.ackDueAt > now {
			deadline = min(deadline, l.ackDueAt)
		}
	case stateClosed:
		deadline = min(l.lastReceivedAt.Add(credit.ReclaimDelay), cmp.Or(l.drainedAt, monotonic.Never))
	}
	l.endpoint.timers.setDeadline(&l.timer, min(deadline, l.getReclaimDeadline()))
}

// getReclaimDeadline returns when the large window of a leaf's former primary is free for its successor.
func (l *Link) getReclaimDeadline() monotonic.Time {
	if l.state == stateDiscarded {
		return monotonic.Never
	}
	return l.endpoint.budget.GetHandoverDeadline(l.account)
}

// reclaimFullWindow closes a link whose stream data waits behind a hole, because that data takes space in the window too.
func (l *Link) reclaimFullWindow(now monotonic.Time) {
	for index := range l.receivers {
		if l.receivers[index].HasHole() {
			l.Close(now, "window revoked with incomplete stream data")
			l.receivers[index] = stream.Receiver{}
		}
	}
	l.endpoint.budget.ReclaimFullWindow(l.account)
}

func (l *Link) handleTimer(now monotonic.Time) {
	l.scheduleFlush()
	l.checkLease(now)
	if now >= l.getReclaimDeadline() {
		l.reclaimFullWindow(now)
	}
	if l.state == stateClosed && now >= l.lastReceivedAt.Add(credit.ReclaimDelay) {
		l.discardState(now)
	}
	if l.state != stateEstablished {
		return
	}
	if now >= l.resumeAt {
		l.resumeAt = monotonic.Never
	}
	l.hedgeSafetyData(now)
	if now >= l.getProbeDeadline() {
		l.startProbe(now)
	}
	l.scheduleLanes()
	if now >= l.getSilenceDeadline(now) {
		l.setSilent(now, true)
	}
}

// isReceptionLost reports that this gateway has links to others, and yet receives nothing from any peer.
func (e *Endpoint) isReceptionLost(now monotonic.Time) bool {
	return len(e.gateways) > 0 && now.Sub(e.heardAt) >= health.HeartbeatInterval+health.SuspicionDelay
}

func (l *Link) startProbe(now monotonic.Time) {
	// A device may take any packet as proof that its relay works. Its own polls resume the link.
	if l.hasLeaf() && l.endpoint.isReceptionLost(now) {
		l.lastElicitingAt, l.probeSkippedAt = now, now
		return
	}
	l.pending |= frame.Ping
	l.isProbeDue = true
	if l.flight.elicitingCount == 0 {
		return
	}
	l.endpoint.counters.ProbeTimeouts++
	l.probeCount++
	if l.probeCount == 1 {
		l.resendOldestUrgentData(now)
	}
}

// finishFlush sends what data packets did not carry, and sets the timer.
func (l *Link) finishFlush(now monotonic.Time) {
	l.checkLease(now)
	if l.failure != nil {
		l.closeWithError(now, l.failure)
	}
	if uint64(l.flight.getNextNumber()) >= l.packetLimit {
		l.Close(now, "the key has reached its packet limit")
	}
	if l.state == stateEstablished {
		l.updateSuspicion(now)
		l.updateInterest(now)
		if check := l.endpoint.checkCongestion; check != nil {
			check(now)
		}
	}
	switch l.state {
	case stateEstablished:
		for l.sendSignals(now) {
		}
		l.sendPathProbes(now)
	case stateClosed:
		if l.drainedAt != 0 {
			l.confirmRevocation(now)
		} else {
			l.sendClose(now)
		}
	}
	l.updateTimer(now)
}
