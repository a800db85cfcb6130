package admission

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Each enrollment and label change costs every voter time in proportion to the roster. The leader proposes only a few at a time,
// so that a closure never follows a burst of them in the log. To the state machine, a waiting call is like one that the network delays.

const (
	maxMemberChangesInFlight = 8
	maxWaitingMemberChanges  = 1 << 14
)

// MemberChange is a call that changes the roster.
type MemberChange struct {
	Call *protocol.Call
	// Propose calls finish later, once the change is applied or abandoned, unless it returns an error.
	Propose func(now monotonic.Time, finish func()) *protocol.Error
}

// MemberChangeQueue is soft state of one leader. Its zero value is empty.
type MemberChangeQueue struct {
	waiting       queue.Queue[MemberChange]
	inFlightCount int
}

// Enqueue proposes change after the waiting ones.
func (q *MemberChangeQueue) Enqueue(now monotonic.Time, change MemberChange) *protocol.Error {
	if q.waiting.Len() >= maxWaitingMemberChanges {
		return protocol.Errorf(protocol.Overloaded, "", "%d enrollments and label changes are waiting for the ledger", q.waiting.Len())
	}
	q.waiting.Push(change)
	q.Advance(now)
	return nil
}

// Advance drops the cancelled calls, and proposes the others in their order while the limit permits.
func (q *MemberChangeQueue) Advance(now monotonic.Time) {
	for q.waiting.Len() > 0 && q.inFlightCount < maxMemberChangesInFlight {
		change := q.waiting.Pop()
		if !change.Call.IsActive() {
			continue
		}
		if err := change.Propose(now, func() { q.inFlightCount-- }); err != nil {
			change.Call.SendError(err)
		} else {
			q.inFlightCount++
		}
	}
}

// EndAll answers each waiting call with err.
func (q *MemberChangeQueue) EndAll(err *protocol.Error) {
	for q.waiting.Len() > 0 {
		q.waiting.Pop().Call.SendError(err)
	}
}
