package link

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// directProbeInterval is how often a tunnelled link tests the direct path.
	directProbeInterval = 500 * time.Millisecond
	// silentDirectProbeInterval replaces it while the peer is silent.
	silentDirectProbeInterval = 100 * time.Millisecond
	// tunnelTimeout is how long a packet that arrived through a tunnel keeps that tunnel from counting as new.
	tunnelTimeout = 1500 * time.Millisecond
)

// path is a way to reach a peer.
type path struct {
	// address is the peer's own. It may be unknown if the path is a tunnel.
	address netip.AddrPort
	// via names the forwarders of a tunnel, starting with our neighbour.
	via []string
}

func (p path) isTunnel() bool { return len(p.via) > 0 }

// tunnelState lets each side of a link between gateways choose its own sending path.
type tunnelState struct {
	// lastVia is the tunnel through which a packet last arrived, at lastArrivalAt.
	lastVia       []string
	lastArrivalAt monotonic.Time
	// directProbeEnd is the number of the last packet that tested the direct path, plus one.
	directProbeEnd    uint32
	nextDirectProbeAt monotonic.Time
}

// followPath takes the source of the newest authenticated packet.
func (l *Link) followPath(now monotonic.Time, source path) {
	if l.state == stateHalfOpen {
		l.path.via = source.via
	}
	if !source.isTunnel() {
		if source.address != l.path.address {
			l.path.address = source.address
			l.rtt.Restart()
		}
		return
	}
	// A peer that has just moved to a tunnel gets no acknowledgements, perhaps because our path is the broken one.
	isNew := now.Sub(l.tunnel.lastArrivalAt) > tunnelTimeout || !slices.Equal(source.via, l.tunnel.lastVia)
	if isNew && (!l.path.isTunnel() || l.probeCount > 0) {
		l.setTunnel(now, source.via)
	}
	l.tunnel.lastVia, l.tunnel.lastArrivalAt = source.via, now
}

func (l *Link) setTunnel(now monotonic.Time, via []string) {
	l.path.via, l.tunnel.nextDirectProbeAt = via, now.Add(directProbeInterval)
	l.rtt.Restart()
}

// tryNextPath is called for each probe of a link whose packets are not acknowledged. Every third probe goes directly.
func (l *Link) tryNextPath(now monotonic.Time) {
	if !l.joinsGateways() {
		return
	}
	round := (l.probeCount - steadyProbeCount) % 3
	if forwarder := l.endpoint.pickForwarder(l.peer.name, round == 0); forwarder != "" && round < 2 {
		l.setTunnel(now, []string{forwarder})
	} else if l.path.address.IsValid() {
		l.path.via = nil
	}
}

// probeDirectPath sends a PING outside the tunnel. Keepalives make it run often enough without a timer.
func (l *Link) probeDirectPath(now monotonic.Time) {
	dueAt := l.tunnel.nextDirectProbeAt
	if l.isSilent {
		// Two gateways may be tunnelling through each other, and a busy link has no probe timeouts that would end that.
		dueAt = dueAt.Add(silentDirectProbeInterval - directProbeInterval)
	}
	if !l.path.isTunnel() || now < dueAt {
		return
	}
	l.tunnel.nextDirectProbeAt = now.Add(directProbeInterval)
	if !l.path.address.IsValid() {
		l.path.address = l.peer.address
	}
	// The probe will probably be lost, so it carries nothing that is pending.
	packet := l.newPacket()
	packet.buffer, packet.kinds = frame.AppendPing(packet.buffer), frame.Ping
	l.appendReports(now, &packet, l.getMaxSize())
	if l.path.address.IsValid() && l.admitPacket(now, credit.Signal, l.flight.bytes, packet.getSize()) > 0 {
		ackDueAt := l.ackDueAt
		l.finishPacket(now, &packet, path{address: l.path.address})
		l.ackDueAt, l.tunnel.directProbeEnd = ackDueAt, l.flight.getNextNumber()
	}
}

// checkDirectProbe leaves the tunnel if the acknowledged numbers include the last direct probe.
func (l *Link) checkDirectProbe(numbers frame.Range) {
	if end := l.tunnel.directProbeEnd; numbers.First < end && end <= numbers.Last+1 {
		l.path.via, l.tunnel.directProbeEnd = nil, 0
	}
}

// Address returns the peer's UDP address. It may be zero for a tunnel.
func (l *Link) Address() netip.AddrPort { return l.path.address }
