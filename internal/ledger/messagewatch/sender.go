package messagewatch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/bitset"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/readgate"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A watch that is behind reports senderPageLength messages in each senderPageInterval, which is more than a sender can publish and decide.
const senderPageLength = 256

// maxUngatedPageLength is the longest page that is sent without waiting for the read gate, so that replays delay no stream that is current.
const maxUngatedPageLength = 32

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
	// reportedPending has the sequences that were last reported as pending. Each is either in undecided or that of a message in decided.
	reportedPending, undecided bitset.Sparse
	decided                    []*messages.Entry

	// isChanged means that the watch is in senderWatches.changed or waits at the read gate.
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
		nextSequence: first, resumeSequence: first, isChanged: true,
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
	return slices.ContainsFunc(s.bySender[id.Sender], func(watch *senderWatch) bool { return watch.undecided.Contains(id.Serial.Sequence) })
}

func (s *senderWatches) markChanged(e *messages.Entry) {
	for _, watch := range s.bySender[e.Header.Sender] {
		if watch.undecided.Contains(e.Header.Sequence) && watch.isDecided(e) {
			watch.undecided.Remove(e.Header.Sequence)
			watch.decided = append(watch.decided, e)
		} else if e.Header.Sequence < watch.nextSequence {
			continue
		}
		if !watch.isChanged {
			watch.isChanged, s.changed = true, append(s.changed, watch)
		}
	}
}

// notifyChanged sends one page to each watch that is due, or passes it to gate, and returns when the next will be due.
func (s *senderWatches) notifyChanged(now monotonic.Time, gate *readgate.Gate) monotonic.Time {
	deadline, changed := monotonic.Never, s.changed
	s.changed = nil
	// The watches that have sent go last, so that those of one backlogged caller take turns.
	var served []*senderWatch
	for _, watch := range changed {
		queue := &s.changed
		switch {
		case !watch.call.IsActive() || now < watch.nextPageAt:
		case watch.countUnsent() > maxUngatedPageLength && !watch.isBacklogged():
			gate.EnqueuePage(watch.call, func(now monotonic.Time) {
				if watch.sendPageUnlessBacklogged(now); watch.isChanged {
					s.changed = append(s.changed, watch)
				}
			})
			continue
		case watch.sendPageUnlessBacklogged(now):
			queue = &served
		}
		if watch.call.IsActive() && watch.isChanged {
			deadline, *queue = min(deadline, watch.nextPageAt), append(*queue, watch)
		}
	}
	s.changed = append(s.changed, served...)
	return deadline
}

// countUnsent returns an upper bound of the statuses that the watch has to report.
func (w *senderWatch) countUnsent() uint64 {
	count := uint64(len(w.decided))
	if origin := w.state.Senders[w.query.Sender]; origin != nil && origin.LastSequence >= w.nextSequence {
		count += origin.LastSequence - w.nextSequence + 1
	}
	return count
}

func (w *senderWatch) isBacklogged() bool {
	return w.isCallerBacklogged != nil && w.isCallerBacklogged()
}

func (w *senderWatch) sendPageUnlessBacklogged(now monotonic.Time) (isSent bool) {
	if w.isBacklogged() {
		w.nextPageAt = now.Add(senderPageInterval)
		return false
	}
	w.sendPage(now)
	return true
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
		IsInitial: !w.hasReported, IsRewound: w.isRewound, CanPause: true,
		Ticket: w.state.IssueTicket(w.state.Stamp.Upper),
	}
	for ; len(w.decided) > 0 && len(page.Messages) < senderPageLength; w.decided = w.decided[1:] {
		w.reportedPending.Remove(w.decided[0].Header.Sequence)
		page.Messages = append(page.Messages, w.decided[0].SummarizeStatus(nil))
	}
	for _, e := range w.listUnreported(senderPageLength - len(page.Messages)) {
		w.skipPurged(page, e.Header.Sequence)
		w.nextSequence++
		page.Messages = append(page.Messages, e.SummarizeStatus(nil))
		if !w.isDecided(e) {
			w.reportedPending.Add(e.Header.Sequence)
			w.undecided.Add(e.Header.Sequence)
		}
	}
	w.isChanged = len(page.Messages) == senderPageLength
	if origin := w.state.Senders[w.query.Sender]; origin != nil && !w.isChanged {
		w.skipPurged(page, origin.LastSequence+1)
	}
	for w.resumeSequence < w.nextSequence && !w.reportedPending.Contains(w.resumeSequence) {
		w.resumeSequence++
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
	if w.reportedPending.IsEmpty() {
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
