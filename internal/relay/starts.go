package relay

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// maxHeardStartCount bounds one report to the ledger.
const maxHeardStartCount = 1 << 16

// heardStarts lists the starts from which a server has received data since the last TakeStarts.
// It outlasts their sessions, since two machines with one identity keep replacing each other's link.
type heardStarts struct {
	list   []receipt.Start
	set    map[receipt.Start]bool
	latest map[memberset.Index]latestStart
}

// latestStart is the highest start of a member that a server knows. It reveals a copy that cannot register because the ledger is down.
type latestStart struct {
	incarnation receipt.Incarnation
	// nonce is that of its registration, if this server forwarded it.
	nonce uint64
	// replacedAt is when another start first asked to register, or 0.
	replacedAt monotonic.Time
}

func (h *heardStarts) noteIncarnation(member memberset.Index, incarnation receipt.Incarnation, nonce uint64) {
	if h.latest == nil {
		h.set, h.latest = map[receipt.Start]bool{}, map[memberset.Index]latestStart{}
	}
	if incarnation > h.latest[member].incarnation || nonce != 0 {
		h.latest[member] = latestStart{incarnation: incarnation, nonce: nonce}
	}
}

func (h *heardStarts) noteRegistrationRequest(now monotonic.Time, member memberset.Index, nonce uint64) {
	if latest, isKnown := h.latest[member]; isKnown && latest.nonce != nonce && latest.replacedAt == 0 {
		latest.replacedAt = now
		h.latest[member] = latest
	}
}

// forgetRegistrationRequest follows the ledger's refusal of another machine, which is therefore no successor.
func (h *heardStarts) forgetRegistrationRequest(member memberset.Index) {
	if latest, isKnown := h.latest[member]; isKnown {
		latest.replacedAt = 0
		h.latest[member] = latest
	}
}

// takeOverlap reports once that start still runs, longer after a successor's request than a packet can be delayed.
func (h *heardStarts) takeOverlap(now monotonic.Time, start receipt.Start) bool {
	latest := h.latest[start.Member]
	if latest.incarnation != start.Incarnation || latest.replacedAt == 0 || now.Sub(latest.replacedAt) <= datagram.MaxLifetime {
		return false
	}
	latest.replacedAt = 0
	h.latest[start.Member] = latest
	return true
}

// GetIncarnation returns the start to which the session belongs, or 0 if that is not known yet.
func (s *Session) GetIncarnation() receipt.Incarnation { return s.incarnation }

// noteStart records that the device of the session is running as incarnation, or as the known one if that is 0.
func (s *Session) noteStart(now monotonic.Time, incarnation receipt.Incarnation) {
	s.incarnation = max(s.incarnation, incarnation)
	heard, start := &s.server.starts, receipt.Start{Member: s.member, Incarnation: s.incarnation}
	if start.Incarnation == 0 || heard.set[start] || len(heard.list) >= maxHeardStartCount {
		return
	}
	heard.noteIncarnation(s.member, s.incarnation, 0)
	heard.set[start] = true
	start.Address, start.HasSuccessor = s.connection.Address(), heard.takeOverlap(now, start)
	heard.list = append(heard.list, start)
}

// TakeStarts returns the starts that were heard since its last call.
func (s *Server) TakeStarts() (starts []receipt.Start) {
	starts, s.starts.list = s.starts.list, nil
	clear(s.starts.set)
	return starts
}

// FindCapabilities returns what start has advertised, or nil if it has no session or its inbox may be another member's.
func (s *Server) FindCapabilities(start receipt.Start) *identity.Capabilities {
	session := s.findAttached(start.Member)
	if session == nil || session.incarnation != start.Incarnation || session.hasForeignInbox || session.isReplaced() {
		return nil
	}
	return session.connection.Capabilities()
}

// Registration is a device's request to register its start, with what its session knows about it.
type Registration struct {
	wire.Register
	Member       memberset.Index
	Capabilities *identity.Capabilities
	Address      netip.AddrPort
	// Resolved has the device's last message from each sender of the site.
	Resolved []message.ID
	// OnMachineRefused is called as soon as the ledger has refused the device's machine. The response follows later.
	OnMachineRefused func()
}
