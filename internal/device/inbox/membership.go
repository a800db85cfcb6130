package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

// A range covers the messages that targeted one membership, and spans the sequences of all others. After a transfer
// those can target the device, and the former membership's unread messages never arrive. So the ranges of another
// membership confirm nothing, and their sender gets a notice. See journal/decisions/cursor-membership.md.

// formerMembershipDetail is the detail of that notice.
const formerMembershipDetail = "the device has a new membership, as after a transfer; any message that the former one had not handled is lost, also a later one"

// Membership identifies one enrollment of a device in one site. Zero names none.
type Membership uint32

// formerState is what a subscriber has to learn about a sender's messages to a former membership.
type formerState struct {
	// formerEnd is the position of a cursor that still needs its notice, or zero.
	formerEnd message.Serial
	// formerNoticedThrough is the end of that notice, once this subscription has got it.
	formerNoticedThrough message.Serial
	// recoveredThrough is the last entry that the disk had at Open.
	recoveredThrough message.Serial
	// hasFormerCursor means that a cursor of this start has named another membership.
	hasFormerCursor bool
}

// isNoticeFromStart reports whether r can be the notice that replaces the ranges of a former membership.
func (r Range) isNoticeFromStart() bool { return r.Disposition == Missed && r.First == 1 }

// isJoinedAcross reports whether a program has joined a former range, which ends at noticeEnd, with the later entries in r.
func (r Range) isJoinedAcross(noticeEnd message.Serial) bool {
	return r.Membership == 0 && r.Disposition == Handled && r.Epoch == noticeEnd.Epoch && r.First <= noticeEnd.Sequence && noticeEnd.Sequence < r.Last
}

// holdsRange reports whether the application has got r, which names no membership, from this disk. previous is the end of the cursor's
// last range or notice that it has got from here, or zero. followsFormer means that a former range lies between the two.
//
// A message can target both memberships, and another subscriber may have read it. So a range of an earlier subscription
// that covers several uncommitted entries must also start at a message of this disk, and needs a commit of the sender, or
// hasNotice and a subscriber that has got its last entry since Open. The notice alone may be that of a former membership.
// Until the sender has a commit, every range must follow previous without an omitted entry.
func (s *stream) holdsRange(r Range, previous message.Serial, followsFormer, hasNotice bool) bool {
	end := r.End()
	if !end.After(s.committed) || !end.After(s.deleted) || end.After(s.subscribed) && !end.After(s.position) {
		return true
	}
	index, isStored := searchEntries(s.backlog, end)
	if followsFormer || !isStored || !s.backlog[index].isRead && end.After(s.recoveredThrough) {
		return false
	}
	hasCommit, first := s.committed != message.Serial{}, message.Serial{Epoch: r.Epoch, Sequence: r.First}
	if before := s.getSerialBefore(index); before.After(s.committed) && !first.After(before) && (r.Disposition == Handled || !hasCommit) {
		if !hasCommit && (!hasNotice || !s.backlog[index].isRead) {
			return false
		}
		if index, isStored = searchEntries(s.backlog, first); !isStored && !s.handled.containsSerial(first) {
			return false
		}
	}
	before := s.getSerialBefore(index)
	return hasCommit || index > 0 && before == previous || !before.After(previous) && previous.Sequence+1 == s.backlog[index].serial.Sequence
}

// selectPresentRanges drops the ranges of former memberships. It returns none if the application has yet to state their notice.
//
// A range without a membership has that of the one before it, unless it came from this disk.
// Before the first named one, that is a former membership only if the node is transferred.
func (c *Config) selectPresentRanges(s *stream, ranges Ranges) Ranges {
	var formerEnd, noticeEnd, heldEnd message.Serial
	isFormer := c.IsTransferred
	for index, stated := range ranges {
		if isFormer && stated.isJoinedAcross(noticeEnd) {
			ranges, stated.First = slices.Clone(ranges), noticeEnd.Sequence+1
			ranges[index] = stated
		}
		hasNotice := noticeEnd != message.Serial{}
		switch {
		case stated.Membership != 0 && stated.Membership != c.Membership:
			isFormer, formerEnd = true, stated.End()
		case stated.isNoticeFromStart():
			isFormer, noticeEnd, heldEnd = isFormer && stated.Membership == 0, stated.End(), stated.End()
		case stated.Membership != 0 || !isFormer:
			isFormer = false
		case hasNotice && stated.Disposition == Missed && stated.First == heldEnd.Sequence+1, // The second notice.
			s.holdsRange(stated, heldEnd, formerEnd.After(heldEnd), hasNotice):
			heldEnd = stated.End()
		default:
			formerEnd = stated.End()
		}
	}
	if c.IsTransferred && noticeEnd.After(formerEnd) {
		// The commit of a notice makes holdsRange true for the unnamed ranges that it has replaced.
		index := slices.IndexFunc(ranges, func(r Range) bool { return r.isNoticeFromStart() && r.End() == noticeEnd })
		if ranges[0].Membership == 0 && (index > 0 || len(ranges) > 1 && ranges[1].End() == noticeEnd) {
			formerEnd = noticeEnd
		}
	}
	return c.dropFormerRanges(ranges, formerEnd)
}

// dropFormerRanges keeps the ranges after formerEnd, and the notice that ends there.
func (c *Config) dropFormerRanges(ranges Ranges, formerEnd message.Serial) Ranges {
	if formerEnd == (message.Serial{}) {
		return ranges
	}
	var present Ranges
	for _, r := range ranges {
		isNotice := r.isNoticeFromStart() && (r.Membership == 0 || r.Membership == c.Membership)
		if r.End().After(formerEnd) || r.End() == formerEnd && isNotice {
			present = append(present, r)
		}
	}
	return present
}

// admitRanges is selectPresentRanges, and schedules the notice if that returns none.
func (in *Inbox) admitRanges(s *stream, ranges Ranges) Ranges {
	for index := 0; in.subscriber.isOnePerSender && index < len(ranges); index++ {
		if s.isIDOfFormerNotice(ranges[index]) {
			ranges = slices.Clone(ranges)
			ranges[index].First = 1
		}
	}
	present := in.config.selectPresentRanges(s, ranges)
	s.hasFormerCursor = s.hasFormerCursor || len(present) < len(ranges)
	// A subscriber of one entry per sender takes any commit for the answer to the notice, so it needs a repetition.
	if len(present) == 0 && (ranges.GetPosition().After(s.formerNoticedThrough) || in.subscriber.isOnePerSender) {
		s.formerEnd = ranges.GetPosition()
		in.subscriber.markReady(s)
	}
	return present
}

// isIDOfFormerNotice reports whether r states the notice that this subscription has got by its ID, which lacks the first sequence.
func (s *stream) isIDOfFormerNotice(r Range) bool {
	return r.Disposition == Missed && r.Membership == 0 && r.First == r.Last && r.End() == s.formerNoticedThrough
}

// takeFormerNotice returns the notice that precedes the subscriber's next entry, if there is one. It reaches from the former
// position to the first entry of this membership. If that arrives later, a second notice has the sequences between the two.
// A sender that the cursor omits gets only the second, since its messages may all have been unread.
func (in *Inbox) takeFormerNotice(s *stream) (_ Entry, isFound bool) {
	first, end := s.position.Sequence+1, s.formerEnd
	if end.After(s.position) {
		s.position = end
	}
	// After a restart, only the statement of the first notice shows that there was a former membership.
	isAtNotice := s.stated[Missed].containsRange(serialRange{message.Serial{Epoch: s.position.Epoch}, s.position}) && s.position.Sequence > 0
	if in.config.IsTransferred || s.hasFormerCursor || isAtNotice {
		if before := s.findSerialBeforeNextEntry(); before.Sequence > s.position.Sequence {
			end, s.position = before, before
		}
	}
	if end == (message.Serial{}) {
		return Entry{}, false
	}
	reason := GapExpired
	if s.formerEnd != (message.Serial{}) {
		first, reason, s.formerEnd, s.formerNoticedThrough = 1, GapPassed, message.Serial{}, end
	}
	return Entry{Gap: &GapNotice{Sender: s.sender, Epoch: end.Epoch, First: first, Last: end.Sequence, Reason: reason, Detail: formerMembershipDetail}}, true
}

// findSerialBeforeNextEntry returns the serial just before the subscriber's next entry, or zero if it has none or comes from an entry of this disk.
func (s *stream) findSerialBeforeNextEntry() message.Serial {
	index := countThrough(s.backlog, s.position)
	if previous := s.getSerialBefore(index); index >= s.countReadable() || previous != (message.Serial{}) && !s.position.After(previous) {
		return message.Serial{}
	}
	next := s.backlog[index]
	if next.gap != nil {
		return message.Serial{Epoch: next.serial.Epoch, Sequence: next.gap.First - 1}
	}
	return message.Serial{Epoch: next.serial.Epoch, Sequence: next.serial.Sequence - 1}
}

// nameMembership returns ranges with membership in each of them.
func (r Ranges) nameMembership(membership Membership) Ranges {
	if !slices.ContainsFunc(r, func(stated Range) bool { return stated.Membership != membership }) {
		return r
	}
	named := make(Ranges, 0, len(r))
	for _, stated := range r {
		stated.Membership = membership
		named = named.appendRange(stated)
	}
	return named
}
