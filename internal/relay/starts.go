package relay

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// maxHeardStartCount bounds one report to the ledger.
const maxHeardStartCount = 1 << 16

// heardStarts lists the starts from which a server has received data since the last TakeStarts.
// It outlasts their sessions, since two machines with one identity keep replacing each other's link.
type heardStarts struct {
	list []receipt.Start
	set  map[receipt.Start]bool
}

// noteStart records that the device of the session is running as incarnation, or as the known one if that is 0.
func (s *Session) noteStart(incarnation receipt.Incarnation) {
	s.incarnation = max(s.incarnation, incarnation)
	heard, start := &s.server.starts, receipt.Start{Member: s.member, Incarnation: s.incarnation}
	if start.Incarnation == 0 || heard.set[start] || len(heard.list) >= maxHeardStartCount {
		return
	}
	if heard.set == nil {
		heard.set = map[receipt.Start]bool{}
	}
	heard.set[start] = true
	start.Address = s.connection.Address()
	heard.list = append(heard.list, start)
}

// TakeStarts returns the starts that were heard since its last call.
func (s *Server) TakeStarts() (starts []receipt.Start) {
	starts, s.starts.list = s.starts.list, nil
	clear(s.starts.set)
	return starts
}

// Registration is a device's request to register its start, with what its session knows about it.
type Registration struct {
	wire.Register
	Member       memberset.Index
	Capabilities *identity.Capabilities
	Address      netip.AddrPort
	// Resolved has the device's last message from each sender of the site.
	Resolved []message.ID
}
