package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// messageWatches has the status and peer-event watches of one period of leadership.
type messageWatches struct {
	byEntry map[*entry]*watchedMessage
	changed []*watchedMessage
	count   int
}

type watchedMessage struct {
	entry     *entry
	watches   []*messageWatch
	isChanged bool
}

type messageWatch struct {
	call *call
	// report returns what is new since its last result, or nil.
	report func() *Response
}

func (r *Replica) checkWatchCount() *Error {
	if limit := r.config.Limits.MaxWatchCount; r.leadership.watches.count+len(r.leadership.clearance.watches) >= limit {
		return errorf(Overloaded, "", "the ledger of site %s has reached its limit of %d watches", r.config.Site, limit)
	}
	return nil
}

func (r *Replica) watchMessage(request *Request, c *call) {
	query := request.getWatchQuery()
	e, err := r.state.findEntry(query.ID)
	if err = cmp.Or(err, r.checkWatchCount()); err != nil {
		c.sendError(err)
		return
	}
	watch := &messageWatch{call: c, report: newEventReporter(e)}
	if request.Events == nil {
		watch.report = newStatusReporter(r.state, e, query.OutcomeOnly)
	}
	r.leadership.watches.addWatch(e, watch)
	watch.sendChanges()
}

func newEventReporter(e *entry) func() *Response {
	reported := make([]*receipts, e.progress.countDeliveries())
	return func() *Response {
		if events := diffEvents(e, reported); len(events.Sites) > 0 {
			return &Response{Events: events, More: true}
		}
		return nil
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
	if watched := m.byEntry[e]; watched != nil && !watched.isChanged {
		watched.isChanged = true
		m.changed = append(m.changed, watched)
	}
}

func (m *messageWatches) notifyChanged() {
	changed := m.changed
	m.changed = nil
	for _, watched := range changed {
		watched.isChanged = false
		// A callback may cancel any watch.
		for _, watch := range slices.Clone(watched.watches) {
			if watched.entry.progress.isPurged {
				watch.call.sendError(newGoneError(watched.entry.getID()))
			} else {
				watch.sendChanges()
			}
		}
	}
}

func (m *messageWatches) endAll(err *Error) {
	all := slices.SortedFunc(maps.Values(m.byEntry), func(a, b *watchedMessage) int { return cmp.Compare(a.entry.number, b.entry.number) })
	for _, watched := range all {
		for _, watch := range slices.Clone(watched.watches) {
			watch.call.sendError(err)
		}
	}
}
