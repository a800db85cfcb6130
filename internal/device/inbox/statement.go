package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A cursor's position only suppresses the handover of the entries before it. Its ranges decide their claims:
//
//	The cursor has passed the message as    Claim
//	Handled                                 Delivered, and Applied once it is committed
//	Skipped                                 Delivered
//	Missed, or between two of its epochs    Refused
//	nothing                                 Skipped. A Delivered claim that was already made stays, unless it is of a safety message.
//
// A message that the subscriber has got since Open counts as Skipped if the cursor states nothing.
// See journal/decisions/stated-cursors.md.

const (
	// maxStatedRangeCount allows a range for each message of the largest default backlog.
	maxStatedRangeCount = maxDefaultBacklog
	// maxHandledRangeCount bounds the reported part of commitState.handled, which has a range for each run of handled messages between skipped ones.
	maxHandledRangeCount = 1024
)

// The details of the refusals that a cursor causes.
const (
	missedDetail   = "the application already got a gap notice for this message"
	bypassedDetail = "the application's cursor is from a lost history, and has passed this message"
	unstatedDetail = "the application's cursor has passed this message, and does not state that it got it"
)

// statement is the union of the ranges that the application has presented for one sender, by Disposition.
type statement [dispositionCount]serialSet

// addRanges adds the parts of a cursor that end after floor. backlog has the entries of the sender, or is nil.
func (s *statement) addRanges(ranges Ranges, floor message.Serial, backlog []*entry) {
	for index, stated := range ranges {
		if !stated.End().After(floor) {
			continue
		}
		s[stated.Disposition].addRange(getSerialRange(stated))
		if index > 0 && ranges[index-1].Epoch < stated.Epoch && !hasLedTo(backlog, stated) {
			// A ledger that has lost history can commit messages there. A gap notice names only the epoch of its end, so it covers them.
			between := bypassed
			if stated.Disposition == Missed {
				between = Missed
			}
			s[between].addRange(serialRange{ranges[index-1].End(), message.Serial{Epoch: stated.Epoch}})
		}
	}
}

func getSerialRange(stated Range) serialRange {
	return serialRange{message.Serial{Epoch: stated.Epoch, Sequence: max(stated.First, 1) - 1}, stated.End()}
}

// hasLedTo reports whether the application has reached stated, its first range of an epoch, through the entries of backlog.
// It has then been handed every earlier one, so one that it does not state is omitted, and not bypassed or missed.
func hasLedTo(backlog []*entry, stated Range) bool {
	index, isFound := searchEntries(backlog, stated.End())
	if stated.Disposition == Missed {
		return isFound && backlog[index].gap != nil && backlog[index].isRead // Another disk may have had a wider gap.
	}
	return hasEpoch(backlog, stated.Epoch) // The epoch is not lost.
}

// findDisposition prefers Handled and Skipped, because a gap notice may be wider than what was missed.
func (s *statement) findDisposition(serial message.Serial) (_ Disposition, isStated bool) {
	for disposition := range dispositionCount {
		if s[disposition].containsSerial(serial) {
			return disposition, true
		}
	}
	return 0, false
}

// isHandled is false for a message that is also stated as Skipped.
func (s *statement) isHandled(serial message.Serial) bool {
	return s[Handled].containsSerial(serial) && !s[Skipped].containsSerial(serial)
}

func (s *statement) isEmpty() bool {
	return !slices.ContainsFunc(s[:], func(set serialSet) bool { return len(set) > 0 })
}

func (s *statement) dropThrough(serial message.Serial) {
	for disposition := range s {
		s[disposition] = s[disposition].selectAfter(serial)
	}
}

// getSettled returns the serial through which no statement can change a claim any more.
func (s *stream) getSettled() message.Serial {
	if s.refetch != nil {
		return message.Serial{}
	}
	return s.deleted
}

// findPassedClaim returns the claim that replaces Delivered, if candidate is a message that the application will never get.
func (s *stream) findPassedClaim(candidate *entry) (claim receipt.Claim, isPassed bool) {
	serial := candidate.serial
	if candidate.gap != nil || serial.After(s.committed) && serial.After(s.subscribed) {
		return claim, false
	}
	claim = receipt.Claim{Sender: s.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Outcome: receipt.Refused}
	s.dropDisprovedBypass(serial)
	switch disposition, isStated := s.stated.findDisposition(serial); {
	case !isStated && candidate.isRead:
		return claim, false
	case !isStated:
		claim.Outcome = receipt.Skipped
	case disposition == Missed:
		claim.Detail = missedDetail
	case disposition == bypassed:
		claim.Detail = bypassedDetail
	default:
		return claim, false
	}
	return claim, true
}

// withdrawPassedClaims follows a move of the committed or the subscribed position. Confirmed entries through
// previous have been checked against an earlier position, and a further statement cannot unconfirm them.
func (in *Inbox) withdrawPassedClaims(s *stream, previous, position message.Serial) {
	confirmed := s.backlog[:s.confirmedCount]
	end := countThrough(confirmed, position)
	for _, candidate := range confirmed[min(countThrough(confirmed, previous), end):end] {
		claim, isPassed := s.findPassedClaim(candidate)
		if !isPassed || claim.Outcome == receipt.Skipped && !candidate.isSafety {
			continue
		}
		if claim.Outcome == receipt.Skipped {
			claim.Outcome, claim.Detail = receipt.Refused, unstatedDetail // Only a refusal ends a clearance.
		}
		if run := s.findRun(candidate.serial); run != nil && run.Outcome == receipt.Delivered {
			in.uplink.withdrawConfirmation(s, claim)
			in.subscriber.queueNotice(s, claim)
		}
	}
}

// withdrawConfirmation replaces a confirmation with refusal, and sends that in the next Advance, because a clearance may rest on it.
func (u *uplink) withdrawConfirmation(s *stream, refusal receipt.Claim) {
	s.replaceOutcome(refusal)
	if u.send != nil {
		u.claims, u.appliedAt = append(u.claims, refusal), 0
	}
}

// recordHandled moves the statement about the first count entries of the backlog, which are about to be deleted, to s.handled.
// If isTransferred, that starts at the sender's first entry, since holdsRange must not find earlier sequences in it.
func (s *stream) recordHandled(count int, isTransferred bool) {
	if excess := len(s.handled) - maxHandledRangeCount; excess > 0 && !s.needsReplay && s.unsentThrough == (message.Serial{}) {
		s.handled = s.handled[min(excess, s.handled.countBefore(s.reportedDeleted)):]
	}
	for index, committed := range s.backlog[:count] {
		covered := serialRange{s.getSerialBefore(index), committed.serial}
		if isTransferred && covered.previous == (message.Serial{}) {
			covered.previous = message.Serial{Epoch: committed.serial.Epoch, Sequence: committed.serial.Sequence - 1}
		}
		isHandled := !committed.isDeclined && s.stated[Handled].containsSerial(committed.serial)
		if gap := committed.gap; gap != nil && gap.Detail != committedDetail {
			// No Delivered run includes a gap, so the range may span it.
			isHandled = len(s.handled) > 0 && s.handled[len(s.handled)-1].last == covered.previous
		}
		if isHandled {
			s.handled.addRange(covered)
		}
	}
}

// getCommittedRange returns the statement about the entry at s.committed. It is Missed unless the application has got that message.
func (s *stream) getCommittedRange() Range {
	serial := s.committed
	result := Range{Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Disposition: Missed}
	if disposition, isStated := s.stated.findDisposition(serial); isStated && serial.After(s.getSettled()) {
		result.Disposition = min(disposition, Missed)
		if index, isStored := searchEntries(s.backlog, serial); disposition == Handled &&
			(isStored && s.backlog[index].isDeclined || !isStored && !s.stated.isHandled(serial)) {
			result.Disposition = Skipped
		}
	} else if run := s.findRun(serial); run != nil && run.Outcome == receipt.Delivered {
		result.Disposition = Skipped
		if s.handled.containsSerial(serial) {
			result.Disposition = Handled
		}
	}
	return result
}
