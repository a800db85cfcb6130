package messagewatch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A watch that is behind reports senderPageLength messages in each senderPageInterval, which is more than a sender can publish and decide.
const senderPageLength = 256

// senderWatches has the watches that follow all messages of a sender.
type senderWatches struct {
	bySender map[message.Sender][]*senderWatch
	changed  []*senderWatch
	count    int
}

type senderWatch struct {
	call  *protocol.Call
	state *fsm.State
	query protocol.SenderQuery
	// isCallerBacklogged may be nil.
	isCallerBacklogged func() bool
	// nextSequence is the first that is not reported, and resumeSequence the first whose outcome is not.
	nextSequence, resumeSequence uint64
	// undecided has the sequences that were last reported as pending. The value is true once the message is in decided.
	undecided map[uint64]bool
	decided   []*messages.Entry

	isChanged, hasReported bool
	// isRewound means that the next page may use reported sequences for other messages.
	isRewound  bool
	nextPageAt monotonic.Time
}

// AddSenderWatch follows every message of the query's sender. The next NotifyChanged sends its first page to c.
func (m *Table) AddSenderWatch(state *fsm.State, query *protocol.SenderQuery, isCallerBacklogged func() bool, c *protocol.Call) {
	all, name := &m.senders, query.Sender
	if all.bySender == nil {
		all.bySender = map[message.Sender][]*senderWatch{}
	}
	first, isRewound := state.FindWatchStart(query)
	watch := &senderWatch{
		call: c, state: state, query: *query, isCallerBacklogged: isCallerBacklogged,
		nextSequence: first, resumeSequence: first, undecided: map[uint64]bool{}, isChanged: true,
		isRewound: isRewound,
	}
	all.bySender[name], all.changed, all.count = append(all.bySender[name], watch), append(all.changed, watch), all.count+1
	c.Release = func() {
		all.bySender[name] = slices.DeleteFunc(all.bySender[name], func(other *senderWatch) bool { return other == watch })
		all.count--
		if len(all.bySender[name]) == 0 {
			delete(all.bySender, name)
		}
	}
}

// isUndecided reports whether a watch waits for the outcome of id.
func (s *senderWatches) isUndecided(id message.ID) bool {
	return slices.ContainsFunc(s.bySender[id.Sender], func(watch *senderWatch) bool {
		isQueued, found := watch.undecided[id.Serial.Sequence]
		return found && !isQueued
	})
}

func (s *senderWatches) markChanged(e *messages.Entry) {
	for _, watch := range s.bySender[e.Header.Sender] {
		if isQueued, found := watch.undecided[e.Header.Sequence]; found && !isQueued && watch.isDecided(e) {
			watch.undecided[e.Header.Sequence], watch.decided = true, append(watch.decided, e)
		} else if e.Header.Sequence < watch.nextSequence {
			continue
		}
		if !watch.isChanged {
			watch.isChanged, s.changed = true, append(s.changed, watch)
		}
	}
}

// notifyChanged sends one page to each watch that is due, and returns when the next will be.
func (s *senderWatches) notifyChanged(now monotonic.Time) monotonic.Time {
	deadline, changed := monotonic.Never, s.changed
	s.changed = nil
	// The watches that have sent go last, so that those of one backlogged caller take turns.
	var served []*senderWatch
	for _, watch := range changed {
		queue := &s.changed
		switch {
		case !watch.call.IsActive() || now < watch.nextPageAt:
		case watch.isCallerBacklogged != nil && watch.isCallerBacklogged():
			watch.nextPageAt = now.Add(senderPageInterval)
		default:
			watch.sendPage(now)
			queue = &served
		}
		if watch.call.IsActive() && watch.isChanged {
			deadline, *queue = min(deadline, watch.nextPageAt), append(*queue, watch)
		}
	}
	s.changed = append(s.changed, served...)
	return deadline
}

func (s *senderWatches) endAll(err *protocol.Error) {
	for _, name := range slices.Sorted(maps.Keys(s.bySender)) {
		for _, watch := range slices.Clone(s.bySender[name]) {
			watch.call.SendError(err)
		}
	}
}

// isDecided covers a purge, because a message can stay pending at LevelApplied after its expiry.
func (w *senderWatch) isDecided(e *messages.Entry) bool {
	return e.IsPurged() || e.GetOutcome(w.query.Level) != protocol.OutcomePending
}

func (w *senderWatch) sendPage(now monotonic.Time) {
	page := &protocol.SenderEvents{
		IsInitial: !w.hasReported, IsRewound: w.isRewound,
		Ticket: w.state.IssueTicket(w.state.Stamp.Upper),
	}
	for ; len(w.decided) > 0 && len(page.Messages) < senderPageLength; w.decided = w.decided[1:] {
		delete(w.undecided, w.decided[0].Header.Sequence)
		page.Messages = append(page.Messages, w.decided[0].SummarizeStatus(nil))
	}
	for _, e := range w.listUnreported(senderPageLength - len(page.Messages)) {
		w.skipPurged(page, e.Header.Sequence)
		w.nextSequence++
		page.Messages = append(page.Messages, e.SummarizeStatus(nil))
		if !w.isDecided(e) {
			w.undecided[e.Header.Sequence] = false
		}
	}
	w.isChanged = len(page.Messages) == senderPageLength
	if origin := w.state.Senders[w.query.Sender]; origin != nil && !w.isChanged {
		w.skipPurged(page, origin.LastSequence+1)
	}
	for ; w.resumeSequence < w.nextSequence; w.resumeSequence++ {
		if _, found := w.undecided[w.resumeSequence]; found {
			break
		}
	}
	if w.isChanged {
		w.nextPageAt = now.Add(senderPageInterval)
	}
	page.ResumeSequence, w.hasReported, w.isRewound = w.resumeSequence, true, false
	if page.IsInitial || page.IsRewound || len(page.Messages)+len(page.Purged) > 0 {
		w.call.SendResponse(&protocol.Response{Sender: page, More: true})
	}
}

// skipPurged advances nextSequence to end, and records the sequences before it in page.
func (w *senderWatch) skipPurged(page *protocol.SenderEvents, end uint64) {
	if w.nextSequence < end {
		page.Purged, w.nextSequence = append(page.Purged, [2]uint64{w.nextSequence, end - 1}), end
	}
	if len(w.undecided) == 0 {
		w.resumeSequence = w.nextSequence
	}
}

func (w *senderWatch) listUnreported(limit int) []*messages.Entry {
	origin := w.state.Senders[w.query.Sender]
	if origin == nil {
		return nil
	}
	start, _ := origin.SearchSequence(w.nextSequence)
	entries := origin.Entries[start:min(start+limit, len(origin.Entries))]
	if origin.HasArchivedFrom(w.nextSequence) {
		entries = append(w.state.Archive.ListArchivedFrom(origin, w.nextSequence, limit), entries...)
		slices.SortFunc(entries, func(a, b *messages.Entry) int { return cmp.Compare(a.Number, b.Number) })
	}
	return entries[:min(limit, len(entries))]
}
