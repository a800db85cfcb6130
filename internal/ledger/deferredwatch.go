package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// deferredWatches has the watches of pending messages that have not started. The commit of any later proposal
// proves what a linearizable read would, and nothing about a message changes without one, so they save that round.
type deferredWatches struct {
	waiting []deferredWatch
	dueAt   monotonic.Time
}

type deferredWatch struct {
	request *protocol.Request
	call    *protocol.Call
}

// deferWatch reports whether request is a watch that now waits for the next proposal.
func (r *Replica) deferWatch(now monotonic.Time, request *protocol.Request, c *protocol.Call) bool {
	query := request.GetWatchQuery()
	if query == nil {
		return false
	}
	if e, _ := r.state.FindEntry(query.ID); e == nil || e.GetOutcome(protocol.LevelDelivered) != protocol.OutcomePending {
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
		if watch.call.IsActive() {
			r.watchMessage(watch.request, watch.call)
		}
	}
}

func failWatches(watches []deferredWatch, err *protocol.Error) {
	for _, watch := range watches {
		watch.call.SendError(err)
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
	r.readLinearizably(now, func(err *protocol.Error) { failWatches(watches, err) }, func(monotonic.Time) { r.startWatches(watches) })
	return monotonic.Never
}
