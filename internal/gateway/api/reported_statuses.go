package api

import (
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/bitset"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// reportedStatuses is what a sender stream has written. A watch that is issued again starts at the oldest
// pending message, and a reader that got every status from there again might never catch up.
type reportedStatuses struct {
	lastSequence uint64
	pending      bitset.Sparse
}

// selectUnreported returns the statuses of page that differ from the reported ones in their outcome at level, and records them.
func (r *reportedStatuses) selectUnreported(page *protocol.SenderEvents, level protocol.Level) []client.Status {
	for _, purged := range page.Purged {
		r.pending.RemoveRange(purged[0], purged[1])
	}
	statuses := make([]client.Status, 0, len(page.Messages))
	for i := range page.Messages {
		status := &page.Messages[i]
		sequence, isPending := status.ID.Serial.Sequence, status.GetOutcome(level) == protocol.OutcomePending
		if sequence <= r.lastSequence && isPending == r.pending.Contains(sequence) {
			continue
		}
		if r.pending.Remove(sequence); isPending {
			r.pending.Add(sequence)
		}
		r.lastSequence, statuses = max(r.lastSequence, sequence), append(statuses, *convert.Status(status, level))
	}
	return statuses
}
