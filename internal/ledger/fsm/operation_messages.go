package fsm

import "github.com/kernwick/kernwick/internal/ledger/protocol"

func (s *State) applyPublish(c *Command) Result {
	return s.publishMessage(c.Request, c.Capacity, c.FullSites)
}

func (s *State) applyExpire(e *protocol.Expire, c *Command) Result {
	event := s.RecordExpiry(e.ID, c.Request.Caller)
	expired, err := s.ExpireNow(e.ID)
	return Result{Entry: expired, Err: err, Event: event}
}
