package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// A second machine with the peer's key replaces its link. The first one keeps sending on that link until its lease lapses,
// and those packets are the only sign that it runs. They are authenticated and reported, and otherwise dropped.

// replacedLinks has the replaced links on which a peer may still send.
type replacedLinks struct {
	byID map[handshake.ConnectionID]*Link
	// expiries is in order of time.
	expiries queue.Queue[replacedLink]
}

type replacedLink struct {
	id        handshake.ConnectionID
	expiresAt monotonic.Time
}

// SetLatePacketHandler makes handle run for each new packet that arrives on l after another link of its peer has replaced it.
func (l *Link) SetLatePacketHandler(handle func()) { l.handleLatePacket = handle }

func (r *replacedLinks) addLink(now monotonic.Time, l *Link) {
	if l.handleLatePacket == nil {
		return
	}
	if r.byID == nil {
		r.byID = map[handshake.ConnectionID]*Link{}
	}
	r.byID[l.id] = l
	r.expiries.Push(replacedLink{id: l.id, expiresAt: now.Add(credit.ReclaimDelay)})
}

func (r *replacedLinks) removeExpired(now monotonic.Time) {
	for r.expiries.Len() > 0 && now >= r.expiries.Items()[0].expiresAt {
		delete(r.byID, r.expiries.Pop().id)
	}
}

func (r *replacedLinks) handlePacket(now monotonic.Time, data []byte) {
	if l := r.byID[handshake.GetConnectionID(data)]; l != nil {
		if _, number, isAuthentic := l.session.Open(data); isAuthentic && l.received.Add(now, number, l.flight.getNextNumber()) {
			l.handleLatePacket()
		}
	}
}
