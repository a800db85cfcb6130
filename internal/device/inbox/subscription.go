package inbox

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

// ErrNotStored is wrapped by the error for a message that is not delivered, or is already deleted.
var ErrNotStored = errors.New("message is not in the inbox")

// GapReason says why the application will never get a range of messages.
type GapReason string

const (
	// GapExpired means that retention ended before the messages arrived.
	GapExpired GapReason = "expired"
	// GapVersion means that the format, the content type or the decoder made the messages unusable.
	GapVersion GapReason = "version"
	// GapDeleted means that the messages were committed before, and the subscriber's cursor is older.
	GapDeleted GapReason = "deleted"
	// GapPassed means that a ledger that lost history has put the messages before the subscriber's position, or that its cursor is of a former membership.
	GapPassed GapReason = "passed"
)

// GapNotice stands for the messages of Sender in Epoch, with a sequence in [First, Last], that targeted this node.
type GapNotice struct {
	Sender      message.Sender
	Epoch       message.Epoch
	First, Last uint64
	Reason      GapReason
	// Detail explains GapVersion, and a notice for a former membership.
	Detail string
}

// Entry is a message or a gap notice. The caller owns all of it.
type Entry struct {
	// Header is nil for a gap notice.
	Header *message.Header
	// Payload is nil if it was streamed to the disk. ReadPayload reads every payload.
	Payload []byte
	// Gap is nil for a message.
	Gap *GapNotice
	// cached holds Header and Payload, or is nil.
	cached *cachedMessage
}

// ID returns the sender and its cursor position after the entry.
func (e Entry) ID() message.ID {
	if e.Gap != nil {
		return message.ID{Sender: e.Gap.Sender, Serial: message.Serial{Epoch: e.Gap.Epoch, Sequence: e.Gap.Last}}
	}
	return e.Header.ID
}

// Subscribe makes Next start after cursor. It replaces the earlier subscription.
func (in *Inbox) Subscribe(cursor Cursor) {
	in.subscriber.isSubscribed, in.subscriber.isOnePerSender, in.lostEpochCheckAt = true, false, 0
	for _, s := range in.streams.list {
		s.subscribed, s.position, s.awaited = message.Serial{}, message.Serial{}, message.Serial{}
		s.lostEpochState, s.formerNoticedThrough = lostEpochState{}, message.Serial{}
	}
	in.streams.applyCursor(cursor, func(s *stream, ranges Ranges) {
		s.formerEnd = message.Serial{}
		if ranges = in.admitRanges(s, ranges); len(ranges) == 0 {
			ranges = Ranges{{Epoch: s.formerEnd.Epoch, First: 1, Last: s.formerEnd.Sequence, Disposition: Missed}}
		} else {
			s.lostEpochState = newLostEpochState(ranges)
		}
		s.subscribed, s.position = ranges.GetPosition(), ranges.GetPosition()
		s.stated.addRanges(ranges, s.getSettled(), s.backlog)
		in.withdrawPassedClaims(s, message.Serial{}, s.subscribed)
	})
	for _, s := range in.streams.list {
		in.resumeDeferredSkips(s)
		in.subscriber.queueStoredNotices(s, cursor[s.sender])
		s.queueLostEpochNotice(false)
		in.subscriber.markReady(s)
	}
}

// LimitToOnePerSender follows Subscribe. Next then returns a sender's entry only once the previous one is committed, and none that a commit has passed.
func (in *Inbox) LimitToOnePerSender() { in.subscriber.isOnePerSender = true }

// HasEntries reports whether Next has an entry, unless that turns out to be corrupt or an empty gap.
func (in *Inbox) HasEntries() bool {
	return in.subscriber.isSubscribed && slices.ContainsFunc(in.subscriber.ready, (*stream).hasEntry)
}

// Next returns the subscriber's next stored entry. Each sender's entries are in
// order. Senders take turns, but those with a waiting safety message come first.
func (in *Inbox) Next() (Entry, bool) {
	for in.subscriber.isSubscribed && len(in.subscriber.ready) > 0 {
		index := in.subscriber.selectReadyStream()
		s := in.subscriber.ready[index]
		s.isReady, in.subscriber.ready = false, slices.Delete(in.subscriber.ready, index, index+1)
		if !s.hasEntry() {
			continue
		}
		if notice, isFound := in.takeFormerNotice(s); isFound {
			in.subscriber.markReady(s)
			return notice, true
		}
		if len(s.notices) > 0 {
			notice := s.notices[0]
			s.notices = s.notices[1:]
			in.subscriber.markReady(s)
			return Entry{Gap: &notice}, true
		}
		if next, isIntact := in.reader.readNextEntry(s); isIntact {
			end := next.ID().Serial
			// A gap before the first message of a new leader ends in that leader's epoch, perhaps at the subscriber's own sequence.
			isEmptyGap := next.Gap != nil && end.Sequence == s.position.Sequence && end.Epoch.Continues(s.position.Epoch)
			s.position = end
			if in.subscriber.isOnePerSender && !isEmptyGap {
				s.awaited = end
			}
			in.subscriber.markReady(s)
			if !isEmptyGap {
				return next, true
			}
			if index, isStored := searchEntries(s.backlog, end); isStored {
				s.backlog[index].isEmptyGap = true
			}
		}
	}
	return Entry{}, false
}

// trimToPosition returns where a range from first to end continues after the subscriber's position.
func (s *stream) trimToPosition(first uint64, end message.Serial) uint64 {
	if end.Epoch.Continues(s.position.Epoch) && s.position.Sequence < end.Sequence {
		return max(first, s.position.Sequence+1)
	}
	return first
}

// newGapNotice returns a notice for the part of a range that follows the subscriber's position.
func (s *stream) newGapNotice(first uint64, end message.Serial, reason GapReason, detail string) Entry {
	return Entry{Gap: &GapNotice{
		Sender: s.sender, Epoch: end.Epoch, First: s.trimToPosition(first, end), Last: end.Sequence,
		Reason: reason, Detail: detail,
	}}
}

// ReadPayload reads the payload of an uncommitted message, like io.ReaderAt.
//
// If the error wraps store.ErrCorrupt, the inbox reads or fetches the message again, and
// Next returns it and the sender's later entries again.
func (in *Inbox) ReadPayload(id message.ID, offset int64, buffer []byte) (int, error) {
	s := in.streams.bySender[id.Sender]
	if s == nil {
		return 0, fmt.Errorf("id %s: %w", id, ErrNotStored)
	}
	index, isFound := searchEntries(s.backlog[:s.countReadable()], id.Serial)
	if !isFound || s.backlog[index].gap != nil {
		return 0, fmt.Errorf("id %s: %w", id, ErrNotStored)
	}
	if offset < 0 {
		return 0, fmt.Errorf("offset %d must not be negative", offset)
	}
	count, err := in.reader.copyPayload(s, index, offset, buffer)
	if err != nil {
		if previous := s.getSerialBefore(index); s.position.After(previous) {
			s.position, s.awaited = previous, message.Serial{}
		}
		return 0, fmt.Errorf("payload of %s will be read or fetched again: %w", id, err)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
