package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// A peer closes its link when the lease lapses on its own clock. Its acknowledgement of a packet therefore
// proves that this node's clock has not stood still for longer than a lease between the link's opening and that packet.

// AckedSentAt returns when the latest packet that the peer has acknowledged was sent, or 0.
func (l *Link) AckedSentAt() monotonic.Time { return l.flight.ackedSentAt }

// IsClosed reports whether the link has ended.
func (l *Link) IsClosed() bool { return l.state >= stateClosed }

// RequestAck pings a responsive peer, unless it already owes an acknowledgement.
func (l *Link) RequestAck() {
	if l.IsResponsive() && !l.pending.Has(frame.Ping) && l.unansweredSince == 0 {
		l.pending |= frame.Ping
		l.scheduleFlush()
	}
}

// DateNote may be called in HandleNote. The peer has sent that note at least delay, on its own clock, after it
// received a packet from ackedSentAt. Both are 0 for a note that a later packet has overtaken.
func (l *Link) DateNote() (ackedSentAt monotonic.Time, delay time.Duration) {
	if l.isOvertaken {
		return 0, 0
	}
	return l.flight.ackedSentAt, l.flight.ackDelay
}
