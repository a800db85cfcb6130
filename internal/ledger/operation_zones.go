package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The operations on zones, positions and clearance.

func (s submission) submitCloseZone() *protocol.Error {
	return s.proposeZoneChange(func(_ monotonic.Time, response *protocol.Response) {
		response.ClosureID = zones.FormatClosureID(s.request.Nonce, s.state.Nonces.Results[s.request.Nonce].Index)
	})
}

func (s submission) proposeZoneChange(complete responseWriter) *protocol.Error {
	s.request.Nonce = cmp.Or(s.request.Nonce, s.config.Random.Uint64())
	change := &fsm.Command{Request: s.request, Capacity: s.state.ComputeCapacity(&s.config.Limits, message.Safety)}
	return s.proposeCommand(s.now, change, s.makeResultHandler(complete))
}

func (s submission) submitOwnPositions(batch *protocol.ReportOwnPositions) *protocol.Error {
	if len(batch.Reports) == 0 {
		return s.answerQuery(func(monotonic.Time, *protocol.Response) {})
	}
	return s.proposeCommand(s.now, &fsm.Command{OwnPositions: batch}, s.makeResultHandler(nil))
}

func (s submission) submitClearanceQuery(q *protocol.ClearanceQuery) *protocol.Error {
	if q.NeedsClockProof() {
		s.requestClockProof(s.now)
	}
	return s.readState(func(now monotonic.Time) { s.watchClearance(now, s.now, s.newClearanceWatch(now, *q, false)) })
}

func (s submission) submitZonesQuery(q *protocol.ZonesQuery) *protocol.Error {
	query := protocol.ClearanceQuery{Level: q.Level, Watch: q.Watch}
	return s.readState(func(now monotonic.Time) { s.watchClearance(now, s.now, s.newClearanceWatch(now, query, true)) })
}

func (s submission) newClearanceWatch(now monotonic.Time, query protocol.ClearanceQuery, isList bool) *clearanceWatch {
	return &clearanceWatch{call: s.call, caller: s.request.Caller, startedAt: now, requestedAt: s.now, query: query, isList: isList}
}
