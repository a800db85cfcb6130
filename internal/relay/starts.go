package relay

import "github.com/kernwick/kernwick/internal/model/receipt"

// maxHeardStartCount bounds one report to the ledger.
const maxHeardStartCount = 1 << 16

// heardStarts lists the starts from which a server has received data since the last ForgetStarts.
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
	heard.set[start], heard.list = true, append(heard.list, start)
}

// ListStarts returns the starts that were heard since the last ForgetStarts. The caller may keep the result.
func (s *Server) ListStarts() []receipt.Start { return s.starts.list }

// ForgetStarts empties the result of ListStarts.
func (s *Server) ForgetStarts() {
	s.starts.list = nil
	clear(s.starts.set)
}
