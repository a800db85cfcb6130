package link

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// Each side of a link between gateways chooses its own sending path. It tests another path with a path probe, which
// follows a packet on the current one, and moves its data only when an acknowledgement has proved the other path better.
const (
	// maxPathProbeCount covers the path probes of one lease.
	maxPathProbeCount = int(credit.Lease / searchInterval)
)

// path is a way to reach a peer.
type path struct {
	// address is the peer's own. It may be unknown if the path is a tunnel.
	address netip.AddrPort
	// via names the forwarders of a tunnel, starting with our neighbour.
	via []string
}

func (p path) isTunnel() bool { return len(p.via) > 0 }

// UsesTunnel reports whether this end sends through other gateways.
func (c *connection) UsesTunnel() bool { return c.path.isTunnel() }

type pathProbe struct {
	number uint32
	via    []string
	// fastUntil is 0 unless the probe avoids a congested path. Its acknowledgement then counts only if it arrives before.
	fastUntil monotonic.Time
}

// pathSearch is the state of a link's path probes.
type pathSearch struct {
	connection *connection
	sender     *sender
	liveness   *liveness
	receiver   *receiver

	// probes ascend by number. No packet at or after the first is acknowledged.
	probes     []pathProbe
	roundCount int
	probedAt   monotonic.Time
	// forwarderIndex selects the forwarder of probeAroundCongestion.
	forwarderIndex int
	// directAvoidedUntil delays the return to a congested path, which looks free as soon as it carries no data.
	directAvoidedUntil monotonic.Time
	// replyVia is the tunnel of a PING that has not been answered through it.
	replyVia  []string
	repliedAt monotonic.Time
}

// followPath takes the source of an authenticated packet.
func (p *pathSearch) followPath(now monotonic.Time, source path, number uint32, kinds frame.Set) {
	if p.connection.state == stateHalfOpen {
		p.connection.path.via = source.via
	}
	switch {
	case !source.isTunnel():
		if source.address != p.connection.path.address && p.receiver.received.IsNewest(number) {
			p.connection.path.address = source.address
			p.sender.rtt.Restart()
		}
	case kinds.Has(frame.Ping) && !slices.Equal(source.via, p.connection.path.via) && now.Sub(p.repliedAt) >= searchInterval/2:
		// The peer may get no acknowledgements because our path is the broken one.
		p.replyVia = source.via
	}
}

// getPathProbeDeadline does not use the probe timeout, which a throttled link inflates and a busy link never reaches.
func (p *pathSearch) getPathProbeDeadline(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	if p.connection.path.isTunnel() {
		deadline = max(p.probedAt.Add(directProbeInterval), p.directAvoidedUntil)
	} else if p.isWANPathCongested(now) {
		deadline = p.probedAt.Add(searchInterval)
	}
	if p.liveness.unansweredSince == 0 || !p.connection.joinsGateways() {
		return deadline
	}
	overdueAt := p.liveness.unansweredSince.Add(searchInterval + 2*p.sender.rtt.Base() + p.liveness.lag.GetTimeoutExtension(now))
	// The probes that still fit the window must last for the lease.
	remainingCount := max((p.sender.allowance.GetLimit(credit.Probe)-p.sender.flight.bytes-p.sender.getOvertakenCharge())/(2*probeCost), 1)
	interval := max(searchInterval, p.liveness.leaseExpiresAt.Sub(p.probedAt)/time.Duration(remainingCount+1))
	return min(deadline, max(overdueAt, p.probedAt.Add(interval)))
}

// sendPathProbes is called after the link has sent its due packets.
func (l *Link) sendPathProbes(now monotonic.Time) {
	search := &l.search
	if l.path.isTunnel() {
		if forwarder := l.endpoint.peers[l.path.via[0]]; forwarder != nil && forwarder.isDialedAsForwarder {
			forwarder.transitUntil = max(forwarder.transitUntil, now.Add(credit.Lease))
		}
	}
	if search.replyVia != nil {
		l.sendPathProbe(now, pathProbe{via: search.replyVia}, false)
		search.replyVia, search.repliedAt = nil, now
	}
	if now < l.search.getPathProbeDeadline(now) {
		return
	}
	search.probedAt = now
	search.roundCount++
	if !l.path.address.IsValid() {
		l.path.address = l.peer.address
	}
	if l.path.isTunnel() && l.path.address.IsValid() {
		l.sendPathProbe(now, pathProbe{}, true)
	}
	if l.unansweredSince == 0 || now.Sub(l.unansweredSince) < searchInterval+2*l.rtt.Base() {
		if search.isWANPathCongested(now) {
			l.probeAroundCongestion(now)
		}
		return
	}
	// The first forwarder is in this site if the peer is.
	preferRemote := l.JoinsLocalGateways() == (search.roundCount%2 == 0)
	if forwarder := l.endpoint.pickForwarder(l.peer.name, preferRemote); forwarder != "" {
		l.pending |= frame.Ping
		l.sendSignals(now)
		l.sendPathProbe(now, pathProbe{via: []string{forwarder}}, true)
	}
}

// sendPathProbe sends nothing that is pending, because the probe will probably be lost.
func (l *Link) sendPathProbe(now monotonic.Time, probe pathProbe, requestsAck bool) {
	packet := l.newPacket()
	if requestsAck {
		packet.addPing()
	}
	l.appendReports(now, &packet, l.getMaxSize())
	if packet.kinds == 0 || l.admitPacket(now, credit.Probe, l.flight.bytes, packet.getSize()) == 0 {
		return
	}
	probe.number = l.flight.getNextNumber()
	l.search.probes = append(l.search.probes, probe)
	l.search.probes = l.search.probes[max(len(l.search.probes)-maxPathProbeCount, 0):]
	ackDueAt, isProbeDue := l.ackDueAt, l.isProbeDue
	l.finishPacket(now, &packet, path{address: l.path.address, via: probe.via})
	l.ackDueAt, l.isProbeDue = ackDueAt, isProbeDue && l.pending.Has(frame.Ping)
}

// checkPathProbes changes the path if ack covers a direct probe, or a tunnelled one but no packet around it.
// It reports whether the largest acknowledged packet took the link's path, and so measures its round-trip time.
func (p *pathSearch) checkPathProbes(now monotonic.Time, ack *frame.Acknowledgement) (isOnPath bool) {
	newest, isOnPath := ack.Ranges[0], true
	for len(p.probes) > 0 && p.probes[0].number <= newest.Last {
		probe := p.probes[0]
		p.probes, p.roundCount = p.probes[1:], 0
		isBetter := newest == frame.Range{First: probe.number, Last: probe.number} || probe.via == nil && ack.Covers(probe.number)
		isBetter = isBetter && (probe.fastUntil == 0 || now < probe.fastUntil)
		if isBetter && !slices.Equal(probe.via, p.connection.path.via) {
			p.directAvoidedUntil = 0
			if p.isWANPathCongested(now) {
				p.directAvoidedUntil = now.Add(health.ReturnHold)
			}
			p.connection.path.via = probe.via
			p.sender.rtt.Restart()
		}
		isOnPath = probe.number != newest.Last || isBetter
	}
	return isOnPath
}
