package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A watch that is behind reports senderPageLength messages in each senderPageInterval, which is more than a sender can publish and decide.
const (
	senderPageLength   = 256
	senderPageInterval = 5 * time.Millisecond
)

// senderWatches has the watches that follow all messages of a sender.
type senderWatches struct {
	bySender map[message.Sender][]*senderWatch
	changed  []*senderWatch
	count    int
}

type senderWatch struct {
	call  *call
	state *state
	query SenderQuery
	// isCallerBacklogged may be nil.
	isCallerBacklogged func() bool
	// nextSequence is the first that is not reported, and resumeSequence the first whose outcome is not.
	nextSequence, resumeSequence uint64
	// undecided has the sequences that were last reported as pending. The value is true once the message is in decided.
	undecided map[uint64]bool
	decided   []*entry

	isChanged, hasReported bool
	// isRewound means that the next page may use reported sequences for other messages.
	isRewound  bool
	nextPageAt monotonic.Time
}

// findWatchStart returns the first sequence of a watch. A ledger that has lost entries gives their sequences to other
// messages, so a watch skips sequences only if its ticket proves that they name the same messages here.
func (s *messageStore) findWatchStart(query *SenderQuery) (first uint64, isRewound bool) {
	first = max(query.FirstSequence, 1)
	if first == 1 && query.Ticket.IsZero() {
		return 1, false
	}
	var lastSequence uint64
	if origin := s.senders[query.Sender]; origin != nil {
		lastSequence = origin.lastSequence
	}
	if !s.Tickets.Contains(query.Ticket) || first > lastSequence+1 {
		return 1, true
	}
	return first, false
}

func (r *Replica) watchSender(query *SenderQuery, isCallerBacklogged func() bool, c *call) {
	if err := r.checkWatchCount(); err != nil {
		c.sendError(err)
		return
	}
	all, name := &r.leadership.watches.senders, query.Sender
	if all.bySender == nil {
		all.bySender = map[message.Sender][]*senderWatch{}
	}
	first, isRewound := r.state.findWatchStart(query)
	watch := &senderWatch{
		call: c, state: r.state, query: *query, isCallerBacklogged: isCallerBacklogged,
		nextSequence: first, resumeSequence: first, undecided: map[uint64]bool{}, isChanged: true,
		isRewound: isRewound,
	}
	all.bySender[name], all.changed, all.count = append(all.bySender[name], watch), append(all.changed, watch), all.count+1
	c.release = func() {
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

func (s *senderWatches) markChanged(e *entry) {
	for _, watch := range s.bySender[e.header.Sender] {
		if isQueued, found := watch.undecided[e.header.Sequence]; found && !isQueued && watch.isDecided(e) {
			watch.undecided[e.header.Sequence], watch.decided = true, append(watch.decided, e)
		} else if e.header.Sequence < watch.nextSequence {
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
		case !watch.call.isActive() || now < watch.nextPageAt:
		case watch.isCallerBacklogged != nil && watch.isCallerBacklogged():
			watch.nextPageAt = now.Add(senderPageInterval)
		default:
			watch.sendPage(now)
			queue = &served
		}
		if watch.call.isActive() && watch.isChanged {
			deadline, *queue = min(deadline, watch.nextPageAt), append(*queue, watch)
		}
	}
	s.changed = append(s.changed, served...)
	return deadline
}

func (s *senderWatches) endAll(err *Error) {
	for _, name := range slices.Sorted(maps.Keys(s.bySender)) {
		for _, watch := range slices.Clone(s.bySender[name]) {
			watch.call.sendError(err)
		}
	}
}

// isDecided covers a purge, because a message can stay pending at LevelApplied after its expiry.
func (w *senderWatch) isDecided(e *entry) bool {
	return e.isPurged() || e.getOutcome(w.query.Level) != OutcomePending
}

func (w *senderWatch) sendPage(now monotonic.Time) {
	page := &SenderEvents{
		IsInitial: !w.hasReported, IsRewound: w.isRewound,
		Ticket: w.state.issueTicket(w.state.Stamp.Upper),
	}
	for ; len(w.decided) > 0 && len(page.Messages) < senderPageLength; w.decided = w.decided[1:] {
		delete(w.undecided, w.decided[0].header.Sequence)
		page.Messages = append(page.Messages, w.decided[0].summarizeStatus(nil))
	}
	for _, e := range w.listUnreported(senderPageLength - len(page.Messages)) {
		w.skipPurged(page, e.header.Sequence)
		w.nextSequence++
		page.Messages = append(page.Messages, e.summarizeStatus(nil))
		if !w.isDecided(e) {
			w.undecided[e.header.Sequence] = false
		}
	}
	w.isChanged = len(page.Messages) == senderPageLength
	if origin := w.state.senders[w.query.Sender]; origin != nil && !w.isChanged {
		w.skipPurged(page, origin.lastSequence+1)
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
		w.call.sendResponse(&Response{Sender: page, More: true})
	}
}

// skipPurged advances nextSequence to end, and records the sequences before it in page.
func (w *senderWatch) skipPurged(page *SenderEvents, end uint64) {
	if w.nextSequence < end {
		page.Purged, w.nextSequence = append(page.Purged, [2]uint64{w.nextSequence, end - 1}), end
	}
	if len(w.undecided) == 0 {
		w.resumeSequence = w.nextSequence
	}
}

func (w *senderWatch) listUnreported(limit int) []*entry {
	origin := w.state.senders[w.query.Sender]
	if origin == nil {
		return nil
	}
	start, _ := origin.searchSequence(w.nextSequence)
	entries := origin.entries[start:min(start+limit, len(origin.entries))]
	if origin.hasArchivedFrom(w.nextSequence) {
		entries = append(w.state.archive.listArchivedFrom(origin, w.nextSequence, limit), entries...)
		slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.number, b.number) })
	}
	return entries[:min(limit, len(entries))]
}
