package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// appliedFactSpacing separates the proposals of Applied facts while no caller waits for them.
	// A proposal stalls the leader in proportion to it: 12 to 23 ms for one second (journal/decisions/closure-tail.md).
	appliedFactSpacing = 200 * time.Millisecond
	// appliedPollTimeout is how long after a request at LevelApplied its caller is assumed to poll.
	appliedPollTimeout = 10 * time.Second
)

// appliedFactQueue has the Applied facts that are not about the state of zones. Each application commits at a time of
// its own, so without a wait every voter would update a message once for each target.
type appliedFactQueue struct {
	factQueue
	// calls has every request in progress that depends on these facts, and some that have ended.
	calls       []*call
	polledUntil monotonic.Time
}

func (q *appliedFactQueue) noteRequest(now monotonic.Time, request *Request, c *call) {
	if !request.needsAppliedFacts() {
		return
	}
	if len(q.calls) == cap(q.calls) {
		q.calls = slices.DeleteFunc(q.calls, func(other *call) bool { return !other.isActive() })
		q.calls = slices.Grow(q.calls, len(q.calls))
	}
	q.calls, q.polledUntil = append(q.calls, c), now.Add(appliedPollTimeout)
}

func (q *appliedFactQueue) getExtraSpacing(now monotonic.Time) time.Duration {
	for len(q.calls) > 0 && !q.calls[len(q.calls)-1].isActive() {
		q.calls = slices.Delete(q.calls, len(q.calls)-1, len(q.calls))
	}
	if len(q.calls) > 0 || now < q.polledUntil {
		return 0
	}
	return appliedFactSpacing
}

// needsAppliedFacts includes every watch of a status, which has both levels.
func (r *Request) needsAppliedFacts() bool {
	switch query := r.Operation.(type) {
	case *EventsQuery:
		return !query.SkipApplied
	case *StatusQuery:
		return query.Watch && (query.Sender == nil || query.Sender.Level == LevelApplied)
	case *ClearanceQuery:
		return query.Level == LevelApplied
	}
	return false
}
