package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// The operations on messages.

func (s submission) submitPublish(p *Publish) *Error {
	if _, err := s.state.parseSelection(p.To, p.Require); err != nil {
		return err
	}
	return s.leadership.admission.admitPublish(s.now, s.request, s.call)
}

func (s *state) applyPublish(c *command) result {
	return s.publishMessage(c.Request, c.Capacity, c.FullSites)
}

func (*Expire) validate(string, *Limits) *Error { return nil }

func (s *state) applyExpire(e *Expire, c *command) result {
	event := s.recordExpiry(e.ID, c.Request.Caller)
	expired, err := s.expireNow(e.ID)
	return result{entry: expired, err: err, event: event}
}

func (s submission) submitResolve(q *Resolve) *Error {
	return s.answerQuery(func(_ monotonic.Time, response *Response) {
		response.Resolved, response.Err = s.state.resolveTargets(q)
		if response.Err == nil {
			response.Resolved.identifyTargets(s.Roster(), q.KnownMemberCount)
		}
	})
}

func (s submission) submitStatusQuery(q *StatusQuery) *Error {
	if q.Watch {
		return s.startMessageWatch()
	}
	if q.IdempotencyKey != "" {
		return s.answerQuery(func(_ monotonic.Time, response *Response) { response.Status, response.Err = s.state.findKeyStatus(q) })
	}
	return s.answerFromPages(s.state.findPagesOf(q.ID), func(_ monotonic.Time, response *Response) {
		e, err := s.state.findEntry(q.ID)
		if err == nil {
			response.Status = s.state.getStatus(e)
		}
		response.Err = err
	})
}

func (s *messageStore) findKeyStatus(query *StatusQuery) (*Status, *Error) {
	e := s.findKey(computeKey(&Request{Operation: &Publish{Sender: query.ID.Sender, IdempotencyKey: query.IdempotencyKey}}))
	if e == nil {
		return nil, errorf(NotFound, "resend_key", "sender %s has no message with the Idempotency-Key %q", query.ID.Sender, query.IdempotencyKey)
	}
	return s.getStatus(e), nil
}

func (s submission) submitListQuery(q *ListQuery) *Error {
	return s.answerFromPages(s.state.findListedPages(q), func(_ monotonic.Time, response *Response) { response.List, response.Err = s.state.listMessages(q) })
}

func (s submission) submitPeersQuery(q *PeersQuery) *Error {
	return s.answerFromPages(s.state.findPagesOf(q.ID), func(_ monotonic.Time, response *Response) { response.Peers, response.Err = s.state.listPeers(q) })
}

func (s submission) startMessageWatch() *Error {
	pages := s.state.findPagesOf(s.request.getWatchQuery().ID)
	if pages == nil && s.deferWatch(s.now, s.request, s.call) {
		return nil
	}
	return s.submitAfterPrefetch(pages, func() *Error {
		return s.readState(func(monotonic.Time) { s.watchMessage(s.request, s.call) })
	})
}
