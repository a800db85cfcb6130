package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// unreadDetail explains the withdrawal of a confirmation by a cursor that does not list its gaps.
const unreadDetail = "the application's cursor passed this message unread, and does not list its gaps"

// NoteUnverified precedes each use of a cursor that does not show, through the given positions, which messages the
// application has handled. It may have got those that this disk has not handed over as gap notices. They are
// claimed as Skipped, or if their confirmation may have been sent, never as Applied. A confirmed safety message is refused.
func (in *Inbox) NoteUnverified(positions Cursor) {
	if in.streams.validateCursor(positions) != nil {
		return // Commit reports it.
	}
	isChanged := false
	in.streams.applyCursor(positions, func(s *stream, serial message.Serial) {
		if serial.After(s.committed) {
			passed, previous := serialRange{last: serial}, in.uplink.getLastClaimable(s)
			if readable := s.findLastReadable(serial); readable.After(previous) {
				previous = readable
			}
			isChanged = in.missed.addUnverifiedRange(s, previous, serial) || isChanged
			isChanged = in.withdrawUnread(s, passed) || isChanged
		}
	})
	if isChanged {
		releaseRecords(in.log, in.missed.appendRecord(in.log))
	}
}

// findLastReadable returns the serial after which no confirmed entry through end is committed, released or perhaps handed over.
func (s *stream) findLastReadable(end message.Serial) message.Serial {
	count := countThrough(s.backlog[:s.confirmedCount], end)
	for ; count > 0; count-- {
		if last := s.backlog[count-1]; last.isRead || last.wasReadable || !last.serial.After(s.committed) || !last.serial.After(s.released) {
			break
		}
	}
	return s.getSerialBefore(count)
}

// withdrawUnread handles the confirmed, uncommitted messages in passed that no subscriber has got from this disk.
func (in *Inbox) withdrawUnread(s *stream, passed serialRange) (hasRefusal bool) {
	start := max(s.countCommitted(), countThrough(s.backlog, passed.previous))
	for index, count := start, countThrough(s.backlog[:s.confirmedCount], passed.last); index < count; index++ {
		candidate := s.backlog[index]
		if candidate.gap != nil || candidate.isRead || candidate.wasReadable {
			continue
		}
		if claim, isMissed := s.findRefusal(candidate); isMissed {
			if run := s.findRun(candidate.serial); run == nil || run.Outcome != receipt.Delivered || claim.Outcome == receipt.Refused {
				continue
			}
			if candidate.serial.After(in.uplink.getLastClaimable(s)) && !s.isNewerThanStart(candidate.serial) {
				s.replaceOutcome(claim)
				continue
			}
		}
		serial := candidate.serial
		if serial.After(s.released) {
			s.released = serial
		}
		refusal := receipt.Claim{Sender: s.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Outcome: receipt.Refused, Detail: unreadDetail}
		if candidate.isSafety && in.missed.addRange(s, refusal) {
			in.uplink.withdrawConfirmation(s, refusal)
			hasRefusal = true
		}
	}
	return hasRefusal
}

// addUnverifiedRange makes the uncommitted messages in (previous, end] count as skipped.
func (m *missedRanges) addUnverifiedRange(s *stream, previous, end message.Serial) (isAdded bool) {
	if s.committed.After(previous) {
		previous = s.committed
	}
	skipped := receipt.Claim{Sender: s.sender, Epoch: end.Epoch, First: 1, Last: end.Sequence, Outcome: receipt.Skipped}
	if end.Epoch.Continues(previous.Epoch) {
		skipped.First = previous.Sequence + 1
	}
	isCovering := func(known receipt.Claim) bool { return known.Outcome == receipt.Skipped && !end.After(known.End()) }
	return end.After(previous) && skipped.First <= skipped.Last && !slices.ContainsFunc(s.missed, isCovering) && m.addRange(s, skipped)
}

// Bodies of a kindSubscription record.
const (
	markerUnsubscribed byte = iota
	markerSubscribed
)

// subscriptionMarker records since when no application has subscribed, so that a later start knows which messages are unread.
type subscriptionMarker struct {
	// record is the last kindSubscription record, or nil. isUnsubscribed means that its body is markerUnsubscribed.
	record         *store.Record
	isUnsubscribed bool
	// outdated is the markerUnsubscribed record that a subscription has made false, until the disk shows that. It may be nil.
	outdated *store.Record
	// overdueAt is 0 until the application first waits for the disk to show its subscription. isOverdue means that it has passed.
	overdueAt                 monotonic.Time
	isOverdue, isCreatingFile bool
	// fileNames lists the data directory during Open.
	fileNames []string
}

// storeState appends a record unless the last one has that state.
func (m *subscriptionMarker) storeState(log *store.Log, isSubscribed bool) {
	if m.isUnsubscribed != isSubscribed {
		return
	}
	superseded, body := m.record, markerUnsubscribed
	if isSubscribed {
		body = markerSubscribed
	}
	m.record, m.isUnsubscribed = log.Append(kindSubscription, []byte{body}), !isSubscribed
	releaseRecords(log, superseded)
}

// recoverSubscription loads a marker. Each marker begins or ends a subscription, which may have read all earlier messages.
func (r *recovery) recoverSubscription(record *store.Record, body []byte) (isUsed bool, err error) {
	marker := &r.subscriber.marker
	if marker.record != nil {
		r.superseded = append(r.superseded, marker.record)
	}
	marker.record, marker.isUnsubscribed = record, slices.Equal(body, []byte{markerUnsubscribed}) && !slices.Contains(marker.fileNames, formatSubscriptionFileName(record))
	r.streams.visitEntries(func(recovered *entry) { recovered.wasReadable = true })
	return true, nil
}

// visitEntries calls visit for the resolved and the pending entries of all streams.
func (t *streamTable) visitEntries(visit func(*entry)) {
	for _, s := range t.list {
		for _, visited := range slices.Concat(s.backlog, s.pending) {
			visit(visited)
		}
	}
}
