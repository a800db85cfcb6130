package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// FindWatchStart returns the first sequence of a watch. A ledger that has lost entries gives their sequences to other
// messages, so a watch skips sequences only if its ticket proves that they name the same messages here.
func (s *Store) FindWatchStart(query *protocol.SenderQuery) (first uint64, isRewound bool) {
	first = max(query.FirstSequence, 1)
	if first == 1 && query.Ticket.IsZero() {
		return 1, false
	}
	var lastSequence uint64
	if origin := s.Senders[query.Sender]; origin != nil {
		lastSequence = origin.LastSequence
	}
	if !s.Tickets.Contains(query.Ticket) || first > lastSequence+1 {
		return 1, true
	}
	return first, false
}

// NewEventReporter returns a function that reports the state of e's targets, and then each change, or nil if there is none.
func NewEventReporter(e *Entry, skipsApplied bool) func(*Entry) *protocol.Response {
	reported, isInitial := make([]*receipts.State, e.Progress.CountDeliveries()), true
	var reportedResolution *resolution.State
	return func(e *Entry) *protocol.Response {
		events, current := diffEvents(e, reported, skipsApplied), e.Progress.GetResolution()
		if len(events.Sites) == 0 && current == reportedResolution {
			return nil
		}
		events.IsInitial, isInitial, reportedResolution = isInitial, false, current
		return &protocol.Response{Events: events, Unresolved: current.DescribeSites(), More: true}
	}
}
