package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The operations on the site and on its ledger.

func (s submission) submitSetVoters(v *protocol.SetVoters) *protocol.Error {
	plan, err := s.planVoterChange(v.Names)
	if err != nil {
		return err
	}
	s.request.Operation = plan
	return s.proposeVoterChange(s.now, &fsm.Command{Request: s.request}, s.makeResultHandler(nil))
}

func (s submission) submitPing() *protocol.Error {
	s.call.SendResponse(&protocol.Response{Time: s.readTime(s.now)})
	return nil
}

func (s submission) submitHealthQuery(q *protocol.HealthQuery) *protocol.Error {
	return s.answerQuery(func(now monotonic.Time, response *protocol.Response) { response.Health = s.getHealth(now, q) })
}

func (s submission) submitAuditQuery(q *protocol.AuditQuery) *protocol.Error {
	s.readAuditLog(q, s.call)
	return nil
}

func (s submission) submitTicketQuery() *protocol.Error {
	return s.answerQuery(func(monotonic.Time, *protocol.Response) {})
}
