package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// appliedFactQueue has the Applied facts that are not about the state of zones. Each application commits at a time of
// its own, so without a wait every voter would update a message once for each target.
type appliedFactQueue struct {
	factQueue
	// calls has every request in progress that depends on these facts, and some that have ended.
	calls       []*protocol.Call
	polledUntil monotonic.Time
}

func (q *appliedFactQueue) noteRequest(now monotonic.Time, request *protocol.Request, c *protocol.Call) {
	if !request.NeedsAppliedFacts() {
		return
	}
	if len(q.calls) == cap(q.calls) {
		q.calls = slices.DeleteFunc(q.calls, func(other *protocol.Call) bool { return !other.IsActive() })
		q.calls = slices.Grow(q.calls, len(q.calls))
	}
	q.calls, q.polledUntil = append(q.calls, c), now.Add(appliedPollTimeout)
}

func (q *appliedFactQueue) getExtraSpacing(now monotonic.Time) time.Duration {
	for len(q.calls) > 0 && !q.calls[len(q.calls)-1].IsActive() {
		q.calls = slices.Delete(q.calls, len(q.calls)-1, len(q.calls))
	}
	if len(q.calls) > 0 || now < q.polledUntil {
		return 0
	}
	return appliedFactSpacing
}
