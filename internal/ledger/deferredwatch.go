package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// maxWatchDelay is how long a watch waits for a proposal before it starts with a read of its own.
const maxWatchDelay = 20 * time.Millisecond

// deferredWatches has the watches of pending messages that have not started. The commit of any later proposal
// proves what a linearizable read would, and nothing about a message changes without one, so they save that round.
type deferredWatches struct {
	waiting []deferredWatch
	dueAt   monotonic.Time
}

type deferredWatch struct {
	request *Request
	call    *call
}

// deferWatch reports whether request is a watch that now waits for the next proposal.
func (r *Replica) deferWatch(now monotonic.Time, request *Request, c *call) bool {
	query := request.getWatchQuery()
	if query == nil {
		return false
	}
	if e, _ := r.state.findEntry(query.ID); e == nil || e.getOutcome(LevelDelivered) != OutcomePending {
		return false
	}
	deferred := &r.leadership.deferredWatches
	if len(deferred.waiting) == 0 {
		deferred.dueAt = now.Add(maxWatchDelay)
	}
	deferred.waiting = append(deferred.waiting, deferredWatch{request: request, call: c})
	return true
}

func (d *deferredWatches) takeAll() (waiting []deferredWatch) {
	waiting, d.waiting = d.waiting, nil
	return waiting
}

func (r *Replica) startWatches(watches []deferredWatch) {
	for _, watch := range watches {
		if watch.call.isActive() {
			r.watchMessage(watch.request, watch.call)
		}
	}
}

func failWatches(watches []deferredWatch, err *Error) {
	for _, watch := range watches {
		watch.call.sendError(err)
	}
}

func (r *Replica) advanceDeferredWatches(now monotonic.Time) monotonic.Time {
	deferred := &r.leadership.deferredWatches
	if len(deferred.waiting) == 0 {
		return monotonic.Never
	}
	if now < deferred.dueAt {
		return deferred.dueAt
	}
	watches := deferred.takeAll()
	r.readLinearizably(now, func(err *Error) { failWatches(watches, err) }, func(monotonic.Time) { r.startWatches(watches) })
	return monotonic.Never
}
