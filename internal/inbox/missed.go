package inbox

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/codec"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/receipt"
	"github.com/kernwick/kernwick/internal/store"
)

// missedDetail explains the refusal of a message that the application's cursor passed with a gap notice.
const missedDetail = "the application already got a gap notice for this message"

// missedRanges has the ranges that the application got as gap notices, perhaps from another disk, and
// whose messages this disk may still fetch. The application never gets those, so they are refused.
type missedRanges struct {
	// refusals has one Refused claim for each range.
	refusals []receipt.Claim
	// record is nil, or the kindMissed record with the body stored.
	record *store.Record
	stored []byte
}

// NoteGap records that the application has handled gap; its reason is ignored. Call it for each gap
// notice of a cursor before Subscribe, Commit or Release. The next commit makes it durable.
func (in *Inbox) NoteGap(gap GapNotice) {
	refusal := receipt.Claim{Sender: gap.Sender, Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Outcome: receipt.Refused, Detail: missedDetail}
	if len(gap.Sender) > message.MaxSenderLength || gap.First > gap.Last || in.isSettled(refusal) || slices.Contains(in.missed.refusals, refusal) {
		return
	}
	in.missed.refusals = append(in.missed.refusals, refusal)
	s := in.streamsBySender[gap.Sender]
	if s == nil {
		return
	}
	// A message that was confirmed before the cursor was presented is neither confirmed again nor applied.
	first, _ := searchEntries(s.backlog[:s.confirmedCount], message.Serial{Epoch: gap.Epoch, Sequence: gap.First})
	for _, confirmed := range s.backlog[first:countThrough(s.backlog[:s.confirmedCount], refusal.End())] {
		if claim, isMissed := in.missed.findRefusal(s.sender, confirmed); isMissed {
			s.replaceOutcome(claim)
		}
	}
}

// isSettled reports whether no message in the range of refusal can be confirmed any more.
func (in *Inbox) isSettled(refusal receipt.Claim) bool {
	s := in.streamsBySender[refusal.Sender]
	return s != nil && s.refetch == nil && !refusal.End().After(s.applied)
}

// findRefusal returns the claim for an entry of sender, if it is a message in a missed range.
func (m *missedRanges) findRefusal(sender message.Sender, candidate *entry) (_ receipt.Claim, isMissed bool) {
	for _, refusal := range m.refusals {
		if refusal.Sender == sender && candidate.gap == nil && containsSerial(&refusal, candidate.serial) {
			refusal.First, refusal.Last = candidate.serial.Sequence, candidate.serial.Sequence
			return refusal, true
		}
	}
	return receipt.Claim{}, false
}

// appendRecord stores the ranges if they have changed. It precedes the checkpoint whose cursor covers them.
func (m *missedRanges) appendRecord(log *store.Log) (superseded *store.Record) {
	var body []byte
	for index := range m.refusals {
		body = m.refusals[index].Append(body)
	}
	if bytes.Equal(body, m.stored) {
		return nil
	}
	superseded = m.record
	if m.record, m.stored = nil, body; len(body) > 0 {
		m.record = log.Append(kindMissed, body)
	}
	return superseded
}

// recoverMissed adds the ranges of a record. A range never becomes false, so superseded records are harmless.
func (in *Inbox) recoverMissed(record *store.Record, body []byte) (isUsed bool, err error) {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		refusal := receipt.ReadClaim(&reader)
		if err := reader.Err(); err != nil {
			return false, err
		}
		if !slices.Contains(in.missed.refusals, refusal) {
			in.missed.refusals = append(in.missed.refusals, refusal)
		}
	}
	in.commits.superseded = append(in.commits.superseded, record)
	return true, nil
}
