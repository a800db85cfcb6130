package api

import (
	"maps"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// reportedStatuses is what a sender stream has written. A watch that is issued again starts at the oldest
// pending message, and a reader that got every status from there again might never catch up.
type reportedStatuses struct {
	lastSequence uint64
	pending      map[uint64]bool
}

// selectUnreported returns the statuses of page that differ from the reported ones in their outcome at level, and records them.
func (r *reportedStatuses) selectUnreported(page *protocol.SenderEvents, level protocol.Level) []client.Status {
	if r.pending == nil {
		r.pending = map[uint64]bool{}
	}
	for _, purged := range page.Purged {
		maps.DeleteFunc(r.pending, func(sequence uint64, _ bool) bool { return purged[0] <= sequence && sequence <= purged[1] })
	}
	statuses := make([]client.Status, 0, len(page.Messages))
	for i := range page.Messages {
		status := &page.Messages[i]
		sequence, isPending := status.ID.Serial.Sequence, status.GetOutcome(level) == protocol.OutcomePending
		if sequence <= r.lastSequence && isPending == r.pending[sequence] {
			continue
		}
		if delete(r.pending, sequence); isPending {
			r.pending[sequence] = true
		}
		r.lastSequence, statuses = max(r.lastSequence, sequence), append(statuses, *convert.Status(status, level))
	}
	return statuses
}
