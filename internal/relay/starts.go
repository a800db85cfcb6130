package relay

import (
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// namingTimeout is how long after its Attach a device may take to send a Register or a Receipt.
const namingTimeout = health.MinSilenceTimeout

// maxHeardStartCount bounds one report to the ledger.
const maxHeardStartCount = 1 << 16

// heardStarts lists the starts from which a server has received data since the last TakeStarts.
// It outlasts their sessions, since two machines with one identity keep replacing each other's link.
type heardStarts struct {
	list []receipt.Start
	set  map[receipt.Start]bool
	// hasSuspended means that list has a start whose lease is suspended.
	hasSuspended bool
}

// GetIncarnation returns the start to which the session belongs, or 0 if that is not known yet.
func (s *Session) GetIncarnation() receipt.Incarnation { return s.incarnation }

// GetFallback returns the gateway that the last Attach has named, or "".
func (s *Session) GetFallback() string { return s.fallback }

// noteStart records that the device of the session is running.
func (s *Session) noteStart() {
	heard := &s.server.starts
	start := receipt.Start{Member: s.member, Incarnation: s.incarnation, MachineID: s.connection.Capabilities().MachineID}
	if (start.Incarnation != 0 || s.cannotNameStart()) && !heard.set[start] && len(heard.list) < maxHeardStartCount {
		heard.set[start] = true
		heard.list = append(heard.list, start)
		heard.hasSuspended = heard.hasSuspended || s.isSuspended()
	}
}

// NoteLatePacket records that the start of a closed session still runs, although another link has replaced its own.
func (s *Session) NoteLatePacket() { s.noteStart() }

// cannotNameStart reports whether the device is registered but has no claim, without which wire format v1 need not name its start.
// It is reported with incarnation 0, so that the ledger sends it a marker.
func (s *Session) cannotNameStart() bool {
	return s.isAttached() && !s.hasAskedToRegister && s.server.now.Sub(s.attachedAt) >= namingTimeout
}

// HasHeardSuspendedStart reports whether a robot stands still until the ledger gets the result of TakeStarts.
func (s *Server) HasHeardSuspendedStart() bool { return s.starts.hasSuspended }

// TakeStarts returns the starts that were heard since its last call.
func (s *Server) TakeStarts() (starts []receipt.Start) {
	starts, s.starts.list, s.starts.hasSuspended = s.starts.list, nil, false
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
	// Resolved has the device's last message from each sender of the site.
	Resolved []message.ID
}
