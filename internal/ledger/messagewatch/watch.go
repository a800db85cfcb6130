package messagewatch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Table has the status and peer-event watches of one period of leadership. The zero value is ready to use.
type Table struct {
	// bySender has the watched messages of each sender by sequence.
	bySender map[message.Sender]map[uint64]*watchedMessage
	byNumber map[uint64]*watchedMessage
	changed  []*watchedMessage
	count    int
	// postponed has the messages whose progress is reported at postponedUntil.
	postponed      []*watchedMessage
	postponedUntil monotonic.Time
	// late has the messages whose late progress waits for its turn.
	late      queue.Queue[*watchedMessage]
	lateTimer monotonic.PeriodicTimer
	senders   senderWatches
}

type watchedMessage struct {
	// entry is replaced with each change of an archived message.
	entry                  *messages.Entry
	watches                []*messageWatch
	isChanged, isPostponed bool
	// isLate means that the message is in Table.late.
	isLate         bool
	firstChangedAt monotonic.Time
	// outcomes is as of notifiedAt.
	outcomes   outcomes
	notifiedAt monotonic.Time
}

type messageWatch struct {
	call *protocol.Call
	// report returns what is new since its last result, or nil.
	report func(*messages.Entry) *protocol.Response
}

// Len returns the number of open watches.
func (m *Table) Len() int { return m.count + m.senders.count }

// AddMessageWatch sends the current state of e to c, and then each change. request is an EventsQuery or a StatusQuery.
func (m *Table) AddMessageWatch(state *fsm.State, e *messages.Entry, request *protocol.Request, c *protocol.Call) {
	watch := &messageWatch{call: c}
	if events, isEvents := request.Operation.(*protocol.EventsQuery); isEvents {
		watch.report = state.AddFormerNames(messages.NewEventReporter(e, events.SkipApplied))
	} else {
		watch.report = newStatusReporter(state, request.GetWatchQuery().OutcomeOnly)
	}
	m.addWatch(e, watch)
	watch.sendChanges(e)
}

func newStatusReporter(current *fsm.State, isOutcomeOnly bool) func(*messages.Entry) *protocol.Response {
	var reported *protocol.Status
	return func(e *messages.Entry) *protocol.Response {
		if isOutcomeOnly && reported != nil &&
			reported.Outcome == e.GetOutcome(protocol.LevelDelivered) && reported.AppliedOutcome == e.GetOutcome(protocol.LevelApplied) {
			return nil
		}
		reported = current.GetStatus(e)
		return &protocol.Response{Status: reported, More: true}
	}
}

func (w *messageWatch) sendChanges(e *messages.Entry) {
	if response := w.report(e); response != nil {
		w.call.SendResponse(response)
	}
}

func (m *Table) addWatch(e *messages.Entry, watch *messageWatch) {
	if m.byNumber == nil {
		m.byNumber, m.bySender = map[uint64]*watchedMessage{}, map[message.Sender]map[uint64]*watchedMessage{}
	}
	watched, number, id := m.byNumber[e.Number], e.Number, e.GetID()
	if watched == nil {
		if m.bySender[id.Sender] == nil {
			m.bySender[id.Sender] = map[uint64]*watchedMessage{}
		}
		watched = &watchedMessage{entry: e}
		m.byNumber[number], m.bySender[id.Sender][id.Serial.Sequence] = watched, watched
	}
	watched.watches = append(watched.watches, watch)
	m.count++
	watch.call.Release = func() {
		watched.watches = slices.DeleteFunc(watched.watches, func(other *messageWatch) bool { return other == watch })
		m.count--
		if len(watched.watches) == 0 {
			delete(m.byNumber, number)
			delete(m.bySender[id.Sender], id.Serial.Sequence)
		}
	}
}

// HasWatches reports whether a watch follows the sender, or one of its messages.
func (m *Table) HasWatches(name message.Sender) bool {
	return len(m.bySender[name])+len(m.senders.bySender[name]) > 0
}

// IsWatched reports whether a watch needs a change of id. One that follows the sender needs it only if isDecided.
func (m *Table) IsWatched(id message.ID, isDecided bool) bool {
	return m.bySender[id.Sender][id.Serial.Sequence] != nil || isDecided && m.senders.isUndecided(id)
}

// MarkChanged queues e for the next NotifyChanged.
func (m *Table) MarkChanged(e *messages.Entry) {
	m.senders.markChanged(e)
	watched := m.byNumber[e.Number]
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
	delivered, applied         protocol.Outcome
	hasPending, canGainTargets bool
}

func summarizeOutcomes(e *messages.Entry) outcomes {
	summary := outcomes{delivered: e.GetOutcome(protocol.LevelDelivered), applied: e.GetOutcome(protocol.LevelApplied), canGainTargets: e.Progress.GetResolution().IsOpen()}
	for slot := 0; slot < e.Progress.CountDeliveries() && !summary.hasPending; slot++ {
		summary.hasPending = !e.Progress.GetReceipts(slot).GetPending().IsEmpty()
	}
	return summary
}

func (w *watchedMessage) notifyWatches(now monotonic.Time) {
	w.isPostponed, w.notifiedAt, w.outcomes = false, now, summarizeOutcomes(w.entry)
	// A callback may cancel any watch.
	for _, watch := range slices.Clone(w.watches) {
		if w.entry.IsPurged() {
			watch.call.SendError(messages.NewGoneError(w.entry.GetID()))
		} else {
			watch.sendChanges(w.entry)
		}
	}
}

// EndAll ends every watch with err.
func (m *Table) EndAll(err *protocol.Error) {
	m.senders.endAll(err)
	all := slices.SortedFunc(maps.Values(m.byNumber), func(a, b *watchedMessage) int { return cmp.Compare(a.entry.Number, b.entry.Number) })
	for _, watched := range all {
		for _, watch := range slices.Clone(watched.watches) {
			watch.call.SendError(err)
		}
	}
}
