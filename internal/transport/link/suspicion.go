package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// A leaf polls rarely, because each wake-up is costly. The gateways of a site therefore watch each other, and one that
// suspects another alerts its leaves with a bare PING. A leaf that gets it from its standby polls its primary at once.

// LocalLag returns the score of this node's own lateness. Flush records the endpoint's deadlines in it.
func (e *Endpoint) LocalLag() *health.LocalLag { return &e.lag }

// recordPeerDelay deducts the lateness of a leaf, which says nothing about its relays. That of a gateway is part of the site's overload.
// Between relays only two gateways count, since the radio of a relaying device must not lengthen an election or a failover.
func (l *Link) recordPeerDelay(now monotonic.Time, rtt time.Duration) {
	e := l.endpoint
	if l.isFromLeaf() && now > e.deadline {
		rtt -= now.Sub(e.deadline)
	}
	if l.JoinsLocalGateways() || l.isFromLeaf() && l.Peer().Site == e.self.Site {
		e.lag.RecordPeerDelay(now, l.peer.name, rtt-l.rtt.Base())
	}
}

// AlertedAt returns when a bare PING last arrived, or 0.
func (l *liveness) AlertedAt() monotonic.Time { return l.alertedAt }

// getSuspicionDeadline returns when an answer is overdue, or Never.
func (l *liveness) getSuspicionDeadline(now monotonic.Time) monotonic.Time {
	if l.unansweredSince == 0 || !l.connection.isFromLeaf() && !l.connection.JoinsLocalGateways() {
		return monotonic.Never
	}
	return l.unansweredSince.Add(l.getSuspicionTimeout(now))
}

func (l *liveness) getSuspicionTimeout(now monotonic.Time) time.Duration {
	timeout := l.sender.rtt.Base() + health.SuspicionDelay
	if l.connection.isFromLeaf() {
		timeout = min(2*l.sender.rtt.ProbeTimeout(), health.MaxSilenceTimeout) // A radio often loses one packet.
	}
	return timeout + l.lag.GetTimeoutExtension(now)
}

// updateSuspicion takes the steps of a failover that are cheap to undo: a gateway alerts its
// leaves, and a leaf revokes the peer's window, so that the handover's timeout starts early.
func (l *Link) updateSuspicion(now monotonic.Time) {
	isSuspect := now >= l.getSuspicionDeadline(now) || l.JoinsLocalGateways() && l.rtt.Latest() > l.getSuspicionTimeout(now)
	if isSuspect == l.isSuspect {
		return
	}
	l.isSuspect = isSuspect
	if l.isFromLeaf() {
		l.endpoint.budget.SetSilent(l.account, isSuspect)
	} else if isSuspect {
		l.endpoint.congestion.RecordOverdueLocalRelay(now, l.peer.name)
		l.endpoint.alertLeaves(now)
	}
}

// alertLeaves does nothing in an overload: a gateway then suspects every other, and each alert costs four datagrams for each leaf.
func (e *Endpoint) alertLeaves(now monotonic.Time) {
	if now < e.nextAlertAt || e.lag.GetOverloadBackoff(now) > 0 {
		return
	}
	e.nextAlertAt = now.Add(minAlertInterval)
	e.pingLeaves(len(e.links))
}

func (e *Endpoint) pingLeaves(maxCount int) {
	for _, l := range e.listLeafLinks() {
		if l.IsResponsive() && maxCount > 0 {
			maxCount--
			l.pending |= frame.Ping
			l.scheduleFlush()
		}
	}
}
