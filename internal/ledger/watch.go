package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

// messageWatches has the status and peer-event watches of one period of leadership.
type messageWatches struct {
	// bySender has the watched messages of each sender by sequence.
	bySender map[message.Sender]map[uint64]*watchedMessage
	byNumber map[uint64]*watchedMessage
	changed  []*watchedMessage
	count    int
	// postponed has the messages whose progress is reported at postponedUntil.
	postponed      []*watchedMessage
	postponedUntil monotonic.Time
	senders        senderWatches
}

type watchedMessage struct {
	// entry is replaced with each change of an archived message.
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
	report func(*entry) *Response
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
		r.watchSender(query.Sender, request.IsCallerBacklogged, c)
		return
	}
	e, err := r.state.findEntry(query.ID)
	if err = cmp.Or(err, r.checkWatchCount()); err != nil {
		c.sendError(err)
		return
	}
	watch := &messageWatch{call: c}
	if events, isEvents := request.Operation.(*EventsQuery); isEvents {
		watch.report = r.state.addFormerNames(newEventReporter(e, events.SkipApplied))
	} else {
		watch.report = newStatusReporter(r.state, query.OutcomeOnly)
	}
	r.leadership.watches.addWatch(e, watch)
	watch.sendChanges(e)
}

func newEventReporter(e *entry, skipsApplied bool) func(*entry) *Response {
	reported, isInitial := make([]*receipts, e.progress.countDeliveries()), true
	var reportedResolution *resolution
	return func(e *entry) *Response {
		events, current := diffEvents(e, reported, skipsApplied), e.progress.getResolution()
		if len(events.Sites) == 0 && current == reportedResolution {
			return nil
		}
		events.IsInitial, isInitial, reportedResolution = isInitial, false, current
		return &Response{Events: events, Unresolved: current.describeSites(), More: true}
	}
}

func newStatusReporter(current *state, isOutcomeOnly bool) func(*entry) *Response {
	var reported *Status
	return func(e *entry) *Response {
		if isOutcomeOnly && reported != nil &&
			reported.Outcome == e.getOutcome(LevelDelivered) && reported.AppliedOutcome == e.getOutcome(LevelApplied) {
			return nil
		}
		reported = current.getStatus(e)
		return &Response{Status: reported, More: true}
	}
}

func (w *messageWatch) sendChanges(e *entry) {
	if response := w.report(e); response != nil {
		w.call.sendResponse(response)
	}
}

func (m *messageWatches) addWatch(e *entry, watch *messageWatch) {
	if m.byNumber == nil {
		m.byNumber, m.bySender = map[uint64]*watchedMessage{}, map[message.Sender]map[uint64]*watchedMessage{}
	}
	watched, number, id := m.byNumber[e.number], e.number, e.getID()
	if watched == nil {
		if m.bySender[id.Sender] == nil {
			m.bySender[id.Sender] = map[uint64]*watchedMessage{}
		}
		watched = &watchedMessage{entry: e}
		m.byNumber[number], m.bySender[id.Sender][id.Serial.Sequence] = watched, watched
	}
	watched.watches = append(watched.watches, watch)
	m.count++
	watch.call.release = func() {
		watched.watches = slices.DeleteFunc(watched.watches, func(other *messageWatch) bool { return other == watch })
		m.count--
		if len(watched.watches) == 0 {
			delete(m.byNumber, number)
			delete(m.bySender[id.Sender], id.Serial.Sequence)
		}
	}
}

func (m *messageWatches) hasWatches(name message.Sender) bool {
	return len(m.bySender[name])+len(m.senders.bySender[name]) > 0
}

func (m *messageWatches) isWatched(id message.ID, isDecided bool) bool {
	return m.bySender[id.Sender][id.Serial.Sequence] != nil || isDecided && m.senders.isUndecided(id)
}

func (m *messageWatches) markChanged(e *entry) {
	m.senders.markChanged(e)
	watched := m.byNumber[e.number]
	if watched == nil {
		return
	}
	watched.entry = e
	if !watched.isChanged {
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
		if w.entry.isPurged() {
			watch.call.sendError(newGoneError(w.entry.getID()))
		} else {
			watch.sendChanges(w.entry)
		}
	}
}

func (m *messageWatches) endAll(err *Error) {
	m.senders.endAll(err)
	all := slices.SortedFunc(maps.Values(m.byNumber), func(a, b *watchedMessage) int { return cmp.Compare(a.entry.number, b.entry.number) })
	for _, watched := range all {
		for _, watch := range slices.Clone(watched.watches) {
			watch.call.sendError(err)
		}
	}
}
