package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// messageWatches has the status and peer-event watches of one period of leadership.
type messageWatches struct {
	byEntry map[*entry]*watchedMessage
	changed []*watchedMessage
	count   int
	// postponed has the messages whose progress is reported at postponedUntil.
	postponed      []*watchedMessage
	postponedUntil monotonic.Time
	senders        senderWatches
}

type watchedMessage struct {
	entry                  *entry
	watches                []*messageWatch
	isChanged, isPostponed bool
	// outcomes is as of notifiedAt.
	outcomes   outcomes
	notifiedAt monotonic.Time
}

type messageWatch struct {
	call *call
	// report returns what is new since its last result, or nil.
	report func() *Response
}

func (r *Replica) checkWatchCount() *Error {
	if limit := r.config.Limits.MaxWatchCount; r.leadership.watches.count+r.leadership.watches.senders.count+r.leadership.clearance.count >= limit {
		return errorf(Overloaded, "", "the ledger of site %s has reached its limit of %d watches", r.config.Site, limit)
	}
	return nil
}

func (r *Replica) watchMessage(request *Request, c *call) {
	query := request.getWatchQuery()
	if query.Sender != nil {
		r.watchSender(query.Sender, c)
		return
	}
	e, err := r.state.findEntry(query.ID)
	if err = cmp.Or(err, r.checkWatchCount()); err != nil {
		c.sendError(err)
		return
	}
	watch := &messageWatch{call: c}
	if events, isEvents := request.Operation.(*EventsQuery); isEvents {
		watch.report = newEventReporter(e, events.SkipApplied)
	} else {
		watch.report = newStatusReporter(r.state, e, query.OutcomeOnly)
	}
	r.leadership.watches.addWatch(e, watch)
	watch.sendChanges()
}

func newEventReporter(e *entry, skipsApplied bool) func() *Response {
	reported, isInitial := make([]*receipts, e.progress.countDeliveries()), true
	var reportedResolution *resolution
	return func() *Response {
		events, current := diffEvents(e, reported, skipsApplied), e.progress.getResolution()
		if len(events.Sites) == 0 && current == reportedResolution {
			return nil
		}
		events.IsInitial, isInitial, reportedResolution = isInitial, false, current
		return &Response{Events: events, Unresolved: current.describeSites(), More: true}
	}
}

func newStatusReporter(current *state, e *entry, isOutcomeOnly bool) func() *Response {
	var reported *Status
	return func() *Response {
		if isOutcomeOnly && reported != nil &&
			reported.Outcome == e.getOutcome(LevelDelivered) && reported.AppliedOutcome == e.getOutcome(LevelApplied) {
			return nil
		}
		reported = current.getStatus(e)
		return &Response{Status: reported, More: true}
	}
}

func (w *messageWatch) sendChanges() {
	if response := w.report(); response != nil {
		w.call.sendResponse(response)
	}
}

func (m *messageWatches) addWatch(e *entry, watch *messageWatch) {
	if m.byEntry == nil {
		m.byEntry = map[*entry]*watchedMessage{}
	}
	watched := m.byEntry[e]
	if watched == nil {
		watched = &watchedMessage{entry: e}
		m.byEntry[e] = watched
	}
	watched.watches = append(watched.watches, watch)
	m.count++
	watch.call.release = func() {
		watched.watches = slices.DeleteFunc(watched.watches, func(other *messageWatch) bool { return other == watch })
		if m.count--; len(watched.watches) == 0 {
			delete(m.byEntry, e)
		}
	}
}

func (m *messageWatches) markChanged(e *entry) {
	m.senders.markChanged(e)
	if watched := m.byEntry[e]; watched != nil && !watched.isChanged {
		watched.isChanged = true
		m.changed = append(m.changed, watched)
	}
}

// outcomes is what a client may be waiting for.
type outcomes struct {
	delivered, applied         Outcome
	hasPending, canGainTargets bool
}

func summarizeOutcomes(e *entry) outcomes {
	summary := outcomes{delivered: e.getOutcome(LevelDelivered), applied: e.getOutcome(LevelApplied), canGainTargets: e.progress.getResolution().isOpen()}
	for slot := 0; slot < e.progress.countDeliveries() && !summary.hasPending; slot++ {
		summary.hasPending = !e.progress.getReceipts(slot).getPending().IsEmpty()
	}
	return summary
}

func (w *watchedMessage) notifyWatches(now monotonic.Time) {
	w.isPostponed, w.notifiedAt, w.outcomes = false, now, summarizeOutcomes(w.entry)
	// A callback may cancel any watch.
	for _, watch := range slices.Clone(w.watches) {
		if w.entry.progress.isPurged {
			watch.call.sendError(newGoneError(w.entry.getID()))
		} else {
			watch.sendChanges()
		}
	}
}

func (m *messageWatches) endAll(err *Error) {
	m.senders.endAll(err)
	all := slices.SortedFunc(maps.Values(m.byEntry), func(a, b *watchedMessage) int { return cmp.Compare(a.entry.number, b.entry.number) })
	for _, watched := range all {
		for _, watch := range slices.Clone(watched.watches) {
			watch.call.sendError(err)
		}
	}
}
