package ledger

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// isResumptionRecent reports whether evidence of a rollback may still be on its way.
func (r *Replica) isResumptionRecent(now monotonic.Time) bool {
	return r.clock.getLower(now) < r.state.History.getWitnessDeadline()
}

// checkWitnessedMessage handles the statement of members of the own site that they have id.
func (r *Replica) checkWitnessedMessage(now monotonic.Time, id message.ID, members memberset.Set) {
	if found, isFound := r.state.findMessageEvidence(id, members); isFound {
		r.haltOnEvidence(now, found)
	}
}

func (s submission) submitPositionWitness(w *PositionWitness) *Error {
	var unexplained *message.ID
	for _, id := range w.Positions {
		if s.state.lacksMessage(id) && (unexplained == nil || id.Serial.Epoch > unexplained.Serial.Epoch) {
			unexplained = &id
		}
	}
	if unexplained == nil {
		s.call.sendResponse(&Response{})
		return nil
	}
	s.checkWitnessedMessage(s.now, *unexplained, memberset.Of(w.Member))
	return errorf(Conflict, "", "the ledger of site %s lacks message %s", s.config.Site, unexplained)
}

// checkWitnessedFeed answers once any evidence is committed, because a relay then forgets it.
func (s submission) checkWitnessedFeed(witness *FeedWitness) *Error {
	if !s.state.lacksRecord(witness) {
		s.call.sendResponse(&Response{})
		return nil
	}
	number := history.OfEpoch(witness.Epoch)
	subject := fmt.Sprintf("record %d of the feed for site %s in epoch %d", witness.Head, witness.Site, witness.Epoch)
	found := evidence{Detail: describeEvidence(subject, number, s.state.getHistory().Number), History: number}
	return s.proposeHalt(s.now, found, s.makeResultHandler(nil))
}
