package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Each enrollment and label change costs every voter time in proportion to the roster. The leader proposes only a few at a time,
// so that a closure never follows a burst of them in the log. To the state machine, a waiting call is like one that the network delays.

const (
	maxMemberChangesInFlight = 8
	maxWaitingMemberChanges  = 1 << 14
)

// memberChangeQueue is soft state of one leader.
type memberChangeQueue struct {
	waiting queue.Queue[memberChange]
	// inFlightCount counts the changes that are proposed and not yet applied.
	inFlightCount int
}

type memberChange struct {
	submission
	complete responseWriter
}

// enqueueMemberChange is proposeRequest after the waiting member changes.
func (s submission) enqueueMemberChange(complete responseWriter) *protocol.Error {
	waiting := &s.leadership.memberChanges.waiting
	if waiting.Len() >= maxWaitingMemberChanges {
		return protocol.Errorf(protocol.Overloaded, "", "the ledger of site %s has %d member changes waiting", s.config.Site, waiting.Len())
	}
	waiting.Push(memberChange{submission: s, complete: complete})
	s.proposeMemberChanges(s.now)
	return nil
}

// proposeMemberChanges drops the cancelled calls, and proposes the others in their order while the limit permits.
func (r *Replica) proposeMemberChanges(now monotonic.Time) {
	changes := &r.leadership.memberChanges
	for changes.waiting.Len() > 0 && changes.inFlightCount < maxMemberChangesInFlight {
		change := changes.waiting.Pop()
		if !change.call.IsActive() {
			continue
		}
		// The token may have been revoked during the wait.
		err, respond := r.state.CheckToken(change.request.TokenID), change.makeResultHandler(change.complete)
		if err == nil {
			err = r.proposeCommand(now, &fsm.Command{Request: change.request}, func(now monotonic.Time, outcome fsm.Result) {
				changes.inFlightCount--
				respond(now, outcome)
			})
		}
		if err == nil {
			changes.inFlightCount++
		} else {
			change.call.SendError(err)
		}
	}
}

func (q *memberChangeQueue) endAll(err *protocol.Error) {
	for q.waiting.Len() > 0 {
		q.waiting.Pop().call.SendError(err)
	}
}
