package inbox

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// missedDetail explains the refusal of a message that the application's cursor passed with a gap notice.
const missedDetail = "the application already got a gap notice for this message"

// missedRanges has the ranges that the application got as gap notices, perhaps from another disk, and
// whose messages this disk may still fetch. The application never gets those, so they are refused.
type missedRanges struct {
	// streams has each stream whose missed is not empty.
	streams []*stream
	// record is nil, or the kindMissed record with the body stored.
	record *store.Record
	stored []byte
}

// NoteGap records that the application has handled gap; its reason is ignored. Call it for each gap
// notice of a cursor before Subscribe, Commit or Release. The next commit makes it durable.
func (in *Inbox) NoteGap(gap GapNotice) {
	refusal := receipt.Claim{Sender: gap.Sender, Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Outcome: receipt.Refused, Detail: missedDetail}
	s := in.streams.bySender[gap.Sender]
	if s == nil && in.streams.validateCursor(Cursor{gap.Sender: refusal.End()}) == nil {
		s = in.streams.findStream(gap.Sender)
	}
	if s == nil || gap.First > gap.Last || !in.missed.addRange(s, refusal) {
		return
	}
	if refusal.End().After(s.getConfirmed()) {
		releaseRecords(in.log, in.missed.appendRecord(in.log)) // It precedes the messages, which a restart would otherwise confirm.
	}
	// A message that was confirmed before the cursor was presented is neither confirmed again nor applied.
	// A merged gap also spans messages that the application got. If it ends with a gap of this disk, they came from this disk.
	last, isFound := searchEntries(s.backlog, refusal.End())
	isFromThisDisk := isFound && s.backlog[last].gap != nil
	for _, confirmed := range s.backlog[:countThrough(s.backlog[:s.confirmedCount], refusal.End())] {
		if claim, isMissed := s.findRefusal(confirmed); isMissed && claim.Outcome == receipt.Refused && !confirmed.isRead && (!confirmed.wasReadable || !isFromThisDisk) {
			in.uplink.withdrawConfirmation(s, claim)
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

func (m *missedRanges) addRange(s *stream, refusal receipt.Claim) (isAdded bool) {
	if s.isSettled(refusal) || slices.Contains(s.missed, refusal) {
		return false
	}
	s.missed = append(s.missed, refusal)
	if len(s.missed) == 1 {
		m.streams = append(m.streams, s)
	}
	return true
}

// isSettled reports whether no message in the range of refusal can be confirmed any more.
func (s *stream) isSettled(refusal receipt.Claim) bool {
	return s.refetch == nil && !refusal.End().After(s.applied)
}

// findRefusal returns the claim for candidate, if it is a message in a missed or bypassed range. Sequences continue
// across epochs, and a gap notice names only the epoch of its end, so a range covers earlier epochs too.
// A refusal takes precedence over a skipped range, which also covers the higher sequences of a lost history.
func (s *stream) findRefusal(candidate *entry) (claim receipt.Claim, isMissed bool) {
	serial := candidate.serial
	if candidate.gap == nil && s.isBypassed(serial) {
		claim, isMissed = receipt.Claim{Sender: s.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Outcome: receipt.Skipped}, true
	}
	for _, missed := range s.missed {
		if missed.Outcome == receipt.Skipped && serial.Epoch < missed.Epoch {
			missed.Last = max(missed.Last, serial.Sequence)
		}
		missed.Epoch = min(missed.Epoch, serial.Epoch)
		if candidate.gap == nil && containsSerial(&missed, serial) && claim.Outcome != receipt.Refused {
			missed.First, missed.Last = serial.Sequence, serial.Sequence
			claim, isMissed = missed, true
		}
	}
	return claim, isMissed
}

// appendRecord stores the unsettled ranges if they have changed. It precedes the checkpoint whose cursor covers them.
func (m *missedRanges) appendRecord(log *store.Log) (superseded *store.Record) {
	var body []byte
	m.streams = slices.DeleteFunc(m.streams, func(s *stream) bool {
		s.missed = slices.DeleteFunc(s.missed, s.isSettled)
		for index := range s.missed {
			body = s.missed[index].Append(body)
		}
		return len(s.missed) == 0
	})
	if bytes.Equal(body, m.stored) {
		return nil
	}
	superseded = m.record
	m.record, m.stored = nil, body
	if len(body) > 0 {
		m.record = log.Append(kindMissed, body)
	}
	return superseded
}
