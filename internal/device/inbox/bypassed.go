package inbox

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A ledger that has lost history can commit messages between an application's last entry of one
// epoch and its first entry of a later one. A position therefore vouches only for its own epoch.

// serialRange is (previous, last].
type serialRange struct{ previous, last message.Serial }

func (r serialRange) containsSerial(serial message.Serial) bool {
	return serial.After(r.previous) && !serial.After(r.last)
}

// bypassedRanges has the ranges between the epochs of the application's cursor, as far as this disk may still fetch their messages.
type bypassedRanges struct {
	// streams has each stream whose bypassed is not empty.
	streams []*stream
	// records has the kindBypassed records.
	records []*store.Record
}

// NoteEpochEnds precedes each use of a cursor. ends has its last entry of each sender and epoch, grouped
// by sender and in ascending order. Messages between those epochs are treated as in NoteUnverified.
func (in *Inbox) NoteEpochEnds(ends []message.ID) {
	hasRefusal, hasNewRange := false, false
	for index, end := range ends {
		s := in.streams.bySender[end.Sender]
		if s == nil && in.streams.validateCursor(Cursor{end.Sender: end.Serial}) == nil {
			s = in.streams.findStream(end.Sender)
		}
		if s == nil || s.isZoneState || end.Serial.Epoch <= s.committed.Epoch {
			continue
		}
		bypassed := serialRange{last: message.Serial{Epoch: end.Serial.Epoch - 1, Sequence: math.MaxUint64}}
		if index > 0 && ends[index-1].Sender == end.Sender {
			bypassed.previous = ends[index-1].Serial
		}
		hasNewRange = in.bypassed.addRange(s, bypassed) || hasNewRange
		hasRefusal = in.withdrawUnread(s, bypassed) || hasRefusal
	}
	if hasRefusal {
		releaseRecords(in.log, in.missed.appendRecord(in.log))
	}
	if hasNewRange {
		in.bypassed.appendRecord(in.log) // It precedes the messages, which a restart would otherwise confirm.
	}
}

// addRange adds the part of added that follows all entries which this disk may have handed over.
func (b *bypassedRanges) addRange(s *stream, added serialRange) (isAdded bool) {
	if readable := s.findLastReadable(added.last); readable.After(added.previous) {
		added.previous = readable
	}
	if s.getConfirmed().After(added.last) && countThrough(s.backlog, added.previous) >= countThrough(s.backlog, added.last) {
		return false // The range has no entry, and can get none.
	}
	isCovering := func(known serialRange) bool {
		return !known.previous.After(added.previous) && !added.last.After(known.last)
	}
	if !added.last.After(added.previous) || slices.ContainsFunc(s.bypassed, isCovering) {
		return false
	}
	b.appendRange(s, added)
	return true
}

func (b *bypassedRanges) appendRange(s *stream, added serialRange) {
	if len(s.bypassed) == 0 {
		b.streams = append(b.streams, s)
	}
	s.bypassed = append(s.bypassed, added)
}

func (s *stream) isBypassed(serial message.Serial) bool {
	return slices.ContainsFunc(s.bypassed, func(bypassed serialRange) bool { return bypassed.containsSerial(serial) })
}

// findBypassedGap returns a notice for the bypassed messages before next, or nil. There is one only if the subscriber's
// position lies between next and its predecessor, and so in a lost history. It has the epoch of next, to follow that position.
func (s *stream) findBypassedGap(next *entry) *GapNotice {
	tail := next.previous
	if next.gap != nil {
		tail = next.gap.Previous
	}
	if tail.Epoch >= s.position.Epoch || s.position.Epoch >= next.serial.Epoch || tail.Sequence >= next.serial.Sequence {
		return nil
	}
	for index := range s.missed {
		if missed := &s.missed[index]; missed.Outcome == receipt.Skipped && !tail.After(missed.End()) {
			return nil // The application may have handled the messages before a bare ID.
		}
	}
	var gap *GapNotice
	for _, bypassed := range s.bypassed {
		if first := min(bypassed.previous.Sequence+1, tail.Sequence); bypassed.containsSerial(tail) && (gap == nil || first > gap.First) {
			gap = &GapNotice{Sender: s.sender, Epoch: next.serial.Epoch, First: first, Last: tail.Sequence, Reason: GapExpired}
		}
	}
	return gap
}

// appendRecord replaces the stored ranges.
func (b *bypassedRanges) appendRecord(log *store.Log) {
	var body []byte
	for _, s := range b.streams {
		body = codec.AppendUint(codec.AppendBytes(body, s.sender), len(s.bypassed))
		for _, bypassed := range s.bypassed {
			body = bypassed.last.Append(bypassed.previous.Append(body))
		}
	}
	superseded := b.records
	b.records = nil
	if len(body) > 0 {
		b.records = []*store.Record{log.Append(kindBypassed, body)}
	}
	releaseRecords(log, superseded...)
}

// dropSettledRanges follows a checkpoint. It drops the ranges of the senders whose messages in them all have a stored outcome.
func (b *bypassedRanges) dropSettledRanges(log *store.Log) {
	previousCount := len(b.streams)
	b.streams = slices.DeleteFunc(b.streams, func(s *stream) bool {
		if s.refetch == nil && !slices.ContainsFunc(s.bypassed, func(bypassed serialRange) bool { return bypassed.last.After(s.applied) }) {
			s.bypassed = nil
		}
		return s.bypassed == nil
	})
	if len(b.streams) < previousCount {
		b.appendRecord(log)
	}
}

// recoverBypassed adds the ranges of a record. A range never becomes false, so superseded records are harmless.
func (r *recovery) recoverBypassed(record *store.Record, body []byte) (isUsed bool, err error) {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		sender := message.ReadSender(&reader)
		ranges := make([]serialRange, reader.Count())
		for index := range ranges {
			ranges[index] = serialRange{previous: message.ReadSerial(&reader), last: message.ReadSerial(&reader)}
		}
		if err := reader.Err(); err != nil {
			return false, err
		}
		for _, bypassed := range ranges {
			if s := r.streams.findStream(sender); s != nil && !slices.Contains(s.bypassed, bypassed) {
				r.bypassed.appendRange(s, bypassed)
			}
		}
	}
	r.bypassed.records = append(r.bypassed.records, record)
	return true, nil
}
