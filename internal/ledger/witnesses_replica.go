package ledger

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// isResumptionRecent reports whether evidence of a rollback may still be on its way.
func (r *Replica) isResumptionRecent(now monotonic.Time) bool {
	return r.clock.GetLower(now) < r.state.History.GetWitnessDeadline()
}

// checkWitnessedMessage handles the statement of members of the own site that they have id.
func (r *Replica) checkWitnessedMessage(now monotonic.Time, id message.ID, members memberset.Set) {
	if found, isFound := r.state.FindMessageEvidence(id, members); isFound {
		r.haltOnEvidence(now, found)
	}
}

func (s submission) submitPositionWitness(w *protocol.PositionWitness) *protocol.Error {
	var unexplained *message.ID
	for _, id := range w.Positions {
		if s.state.LacksMessage(id) && (unexplained == nil || id.Serial.Epoch > unexplained.Serial.Epoch) {
			unexplained = &id
		}
	}
	if unexplained == nil {
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	s.checkWitnessedMessage(s.now, *unexplained, memberset.Of(w.Member))
	return protocol.Errorf(protocol.Conflict, "", "the ledger of site %s lacks message %s", s.config.Site, unexplained)
}

// checkWitnessedFeed answers once any evidence is committed, because a relay then forgets it.
func (s submission) checkWitnessedFeed(witness *protocol.FeedWitness) *protocol.Error {
	if !s.state.LacksRecord(witness) {
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	number := history.OfEpoch(witness.Epoch)
	subject := fmt.Sprintf("record %d of the feed for site %s in epoch %d", witness.Head, witness.Site, witness.Epoch)
	found := core.Evidence{Detail: core.DescribeEvidence(subject, number, s.state.GetHistory().Number), History: number}
	return s.proposeHalt(s.now, found, s.makeResultHandler(nil))
}
