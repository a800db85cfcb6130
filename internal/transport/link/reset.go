package link

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// A relay that has restarted, or closed a link during an outage, would be unreachable until the peer's lease lapses. So it answers
// that link's packets with a stateless reset, as in QUIC: their header and a tag of zeros. No packet is that short, and a peer that
// does not know resets drops it as one for an unknown connection. A reset is not authenticated, so it only starts a dial.
const (
	resetBytes = handshake.HeaderBytes + handshake.TagBytes
)

// resets is an endpoint's state for stateless resets.
type resets struct {
	timer    monotonic.PeriodicTimer
	answered map[netip.AddrPort]bool
	// links has the established links by the peer's connection ID.
	links map[handshake.ConnectionID]*Link
}

func (e *Endpoint) handleUnknownPacket(now monotonic.Time, source path, data []byte) {
	e.countDrop(DropUnknownConnection)
	if len(data) > resetBytes {
		e.sendReset(now, source, data)
		e.replaced.handlePacket(now, data)
		return
	}
	if l := e.resets.links[handshake.GetConnectionID(data)]; l != nil && source.address == l.path.address {
		l.setReset(now, true)
	}
}

func (e *Endpoint) sendReset(now monotonic.Time, source path, data []byte) {
	r := &e.resets
	if e.self.Role == identity.Leaf || source.isTunnel() {
		return
	}
	if r.timer.IsDue(now, resetInterval) {
		r.answered = map[netip.AddrPort]bool{}
	}
	if !r.answered[source.address] && len(r.answered) < maxResetCount {
		r.answered[source.address] = true
		reset := make([]byte, resetBytes)
		copy(reset, data[:handshake.HeaderBytes])
		e.sendReply("", source, reset)
	}
}

// setReset starts or stops the dial for a link that replaces l.
func (l *Link) setReset(now monotonic.Time, isReset bool) {
	if l.isReset != isReset {
		l.isReset, l.peer.dialer.backoff = isReset, 0
		l.peer.reconcileState(now)
	}
}
