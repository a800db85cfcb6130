package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/pending"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The operations on messages.

func (s submission) submitPublish(p *protocol.Publish) *protocol.Error {
	if _, err := s.state.ParseSelection(p.To, p.Require); err != nil {
		return err
	}
	return s.leadership.admission.AdmitPublish(s.now, s.request, s.call)
}

// submitReportResults keeps a report that would be refused out of the log. It needs no nonce, since a repetition changes nothing.
func (s submission) submitReportResults(report *protocol.ReportResults) *protocol.Error {
	if err := report.Validate(); err != nil {
		return err
	}
	if err := s.state.CheckResults(report); err != nil {
		return err
	}
	return s.proposeCommand(s.now, &fsm.Command{Results: report}, s.makeResultHandler(nil))
}

func (s submission) submitResolve(q *protocol.Resolve) *protocol.Error {
	return s.answerQuery(func(_ monotonic.Time, response *protocol.Response) {
		response.Resolved, response.Err = s.state.ResolveTargets(q)
		if response.Err == nil {
			response.Resolved.IdentifyTargets(s.Roster(), q.KnownMemberCount)
		}
	})
}

func (s submission) submitStatusQuery(q *protocol.StatusQuery) *protocol.Error {
	if q.Watch {
		return s.startMessageWatch()
	}
	if q.IdempotencyKey != "" {
		return s.answerQuery(func(_ monotonic.Time, response *protocol.Response) {
			response.Status, response.Err = s.state.FindKeyStatus(q)
		})
	}
	return s.answerFromPages(s.state.FindPagesOf(q.ID), func(_ monotonic.Time, response *protocol.Response) {
		e, err := s.state.FindEntry(q.ID)
		if err == nil {
			response.Status = s.state.GetStatus(e)
		}
		response.Err = err
	})
}

func (s submission) submitListQuery(q *protocol.ListQuery) *protocol.Error {
	return s.answerFromPages(s.state.FindListedPages(q), func(_ monotonic.Time, response *protocol.Response) {
		response.List, response.Err = s.state.ListMessages(q)
	})
}

func (s submission) submitPendingQuery(q *protocol.PendingQuery) *protocol.Error {
	return s.answerFromPages(pending.FindPages(s.state.Store, q), func(_ monotonic.Time, response *protocol.Response) {
		response.Pending, response.Err = pending.ListMessages(s.state.Store, q)
	})
}

func (s submission) submitPeersQuery(q *protocol.PeersQuery) *protocol.Error {
	return s.answerFromPages(s.state.FindPagesOf(q.ID), func(_ monotonic.Time, response *protocol.Response) {
		response.Peers, response.Err = s.state.ListPeers(q)
	})
}

func (s submission) startMessageWatch() *protocol.Error {
	pages := s.state.FindPagesOf(s.request.GetWatchQuery().ID)
	if pages == nil && s.deferWatch(s.now, s.request, s.call) {
		return nil
	}
	return s.submitAfterPrefetch(pages, func() *protocol.Error {
		return s.readState(func(monotonic.Time) { s.watchMessage(s.request, s.call) })
	})
}
