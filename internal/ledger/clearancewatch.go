package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/monotonic"
)

// clearanceWatches has the clearance watches of one period of leadership. They
// share one linearizable read for each change of the state and each heartbeat.
type clearanceWatches struct {
	watches   []*clearanceWatch
	isReading bool
	// version is the state's clearanceVersion at the last evaluation.
	version uint64
	// heartbeatAt is when every watch is next reported. lapseAt is when a clear result may lapse.
	heartbeatAt, lapseAt monotonic.Time
}

// clearanceWatch is a stream, or a single read until it is answered.
type clearanceWatch struct {
	call     *call
	query    ClearanceQuery
	caller   string
	reported *Clearance
	record   decisionRecord
}

func (r *Replica) watchClearance(now, currentAt monotonic.Time, request *Request, c *call) {
	if err := r.checkWatchCount(); err != nil && request.Clearance.Watch {
		c.sendError(err)
		return
	}
	all, watch := &r.leadership.clearance, &clearanceWatch{call: c, query: *request.Clearance, caller: request.Caller}
	if len(all.watches) == 0 {
		all.version, all.heartbeatAt, all.lapseAt = r.state.clearanceVersion, now.Add(ClearanceHeartbeatInterval), monotonic.Never
	}
	all.watches = append(all.watches, watch)
	c.release = func() {
		all.watches = slices.DeleteFunc(all.watches, func(other *clearanceWatch) bool { return other == watch })
	}
	all.lapseAt = min(all.lapseAt, r.reportClearance(now, currentAt, watch, true))
}

func (r *Replica) advanceClearanceWatches(now monotonic.Time, lead *leadership) monotonic.Time {
	all := &lead.clearance
	if len(all.watches) == 0 || all.isReading {
		return monotonic.Never
	}
	if dueAt := min(all.heartbeatAt, all.lapseAt); now < dueAt && all.version == r.state.clearanceVersion {
		return dueAt
	}
	all.isReading = true
	fail := func(err *Error) {
		all.isReading = false
		all.endAll(err)
	}
	r.readLinearizably(now, fail, func(confirmedAt monotonic.Time) {
		isHeartbeatDue := confirmedAt >= all.heartbeatAt
		if isHeartbeatDue {
			all.heartbeatAt = now.Add(ClearanceHeartbeatInterval)
		}
		all.isReading, all.version, all.lapseAt = false, r.state.clearanceVersion, monotonic.Never
		for _, watch := range slices.Clone(all.watches) {
			all.lapseAt = min(all.lapseAt, r.reportClearance(confirmedAt, now, watch, isHeartbeatDue))
		}
	})
	return monotonic.Never
}

// reportClearance sends the result if it has changed or a heartbeat is due. It returns when a clear result lapses.
func (r *Replica) reportClearance(now, currentAt monotonic.Time, watch *clearanceWatch, isHeartbeatDue bool) monotonic.Time {
	clearance, err := r.evaluateClearance(now, currentAt, &watch.query)
	if err != nil {
		watch.call.sendError(err)
		return monotonic.Never
	}
	// A single read waits out witnessTimeout, so that a first boot does not look like a stale feed.
	isPremature := !watch.query.Watch && clearance.Cause == CausePositionsStale && r.isResumptionRecent(now)
	if isPremature || !r.recordDecision(now, watch, clearance, isHeartbeatDue) {
		return monotonic.Never
	}
	if !watch.query.Watch {
		watch.call.sendResponse(&Response{Clearance: clearance})
		return monotonic.Never
	}
	clearance.IsHeartbeat = watch.reported != nil && clearance.hasSameResult(watch.reported)
	if isHeartbeatDue || !clearance.IsHeartbeat {
		watch.reported = clearance
		watch.call.sendResponse(&Response{Clearance: clearance, More: true})
	}
	if !clearance.Clear {
		return monotonic.Never
	}
	return now.Add(clearance.ValidFor)
}

func (w *clearanceWatches) endAll(err *Error) {
	for _, watch := range slices.Clone(w.watches) {
		watch.call.sendError(err)
	}
}
