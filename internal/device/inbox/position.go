package inbox

import (
	"github.com/kernwick/kernwick/internal/model/message"
)

// These rules move the committed position of a sender, for every connector:
//
//   - A handled entry and a release pass all earlier entries.
//   - A skip passes no other entry after the subscription's cursor. It is deferred until commits have covered those.
//   - Only a commit with a state lowers the position, and never one that has only skips. It does not undo skips alone.
//   - The first commit that passes an entry decides whether it becomes applied.
//
// See journal/decisions/skips-and-positions.md.

// commitRanges takes one sender's part of a commit. It reports whether the committed position then differs from that of ranges.
func (in *Inbox) commitRanges(s *stream, ranges Ranges, hasState bool) (isDivergent bool) {
	previous, position, skipIndex := s.committed, ranges.GetPosition(), ranges.findTrailingSkips()
	s.stated.addRanges(ranges, s.getSettled(), s.backlog)
	if passed := ranges[:skipIndex].GetPosition(); passed.After(previous) {
		s.committed, s.lastHandled = passed, passed
	} else if hasState && skipIndex > 0 && previous.After(position) && s.hasHandledAfter(position) && !s.isBypassed(position) {
		s.committed, s.lastHandled = position, position
	}
	for _, skipped := range ranges[skipIndex:] {
		if skipped.End().After(s.committed) {
			s.deferredSkips.addRange(getSerialRange(skipped))
			in.commits.exclusionCount++
		}
	}
	in.finishMove(s, previous)
	return s.committed != position
}

// hasHandledAfter is false if the commits have only skipped the entries after serial. A program that commits
// its skips separately does not add them to its cursor, so that cursor is as recent as the committed one.
func (s *stream) hasHandledAfter(serial message.Serial) bool {
	if s.lastHandled != (message.Serial{}) {
		return s.lastHandled.After(serial)
	}
	return len(s.handled.selectAfter(serial))+len(s.stated[Handled].selectAfter(serial)) > 0
}

// resumeDeferredSkips follows a Subscribe. The entries after its cursor are handed over again, and need a new commit.
func (in *Inbox) resumeDeferredSkips(s *stream) {
	previous := s.committed
	s.deferredSkips = s.deferredSkips.selectThrough(s.subscribed)
	if len(s.deferredSkips) > 0 {
		in.finishMove(in.streams.activateStream(s.sender), previous)
		in.commits.isDirty, in.commits.dueAt = true, 0
	}
}

// finishMove passes the skips that no longer wait, and decides the entries between previous and the committed position.
func (in *Inbox) finishMove(s *stream, previous message.Serial) {
	s.passDeferredSkips()
	in.withdrawPassedClaims(s, previous, s.committed)
	end := countThrough(s.backlog[:s.countReadable()], s.committed)
	for _, passed := range s.backlog[min(countThrough(s.backlog, previous), end):end] {
		if passed.isDeclined = !s.stated.isHandled(passed.serial); !passed.isDeclined && passed.serial.After(s.lastHandled) {
			s.lastHandled = passed.serial
		} else if passed.isDeclined && passed.gap == nil {
			in.commits.exclusionCount++
		}
	}
	if in.subscriber.isOnePerSender && s.committed.After(s.position) {
		s.position = s.committed
	}
	in.subscriber.markReady(s)
	in.subscriber.markCritical(s)
}

// passDeferredSkips raises the committed position through the deferred skips, or to the first entry that none of them covers.
func (s *stream) passDeferredSkips() {
	if len(s.deferredSkips) == 0 {
		return
	}
	end, start := s.deferredSkips[len(s.deferredSkips)-1].last, s.committed
	if s.subscribed.After(start) {
		start = s.subscribed
	}
	if s.deleted.After(start) && end.After(s.deleted) && !s.deferredSkips.containsSerial(s.deleted) {
		return // The subscriber has yet to state the notice of the deleted entries.
	}
	readableCount := s.countReadable()
	if readable := s.getSerialBefore(readableCount); end.After(readable) && end.After(s.position) && !s.deferredSkips.containsRange(serialRange{start, end}) {
		// A replaced disk has yet to get the entries before the skip.
		if end = readable; s.position.After(end) {
			end = s.position
		}
	}
	for index := countThrough(s.backlog, start); index < readableCount && end.After(s.backlog[index].serial); index++ {
		if next := s.backlog[index]; !next.isEmptyGap && !s.deferredSkips.containsSerial(next.serial) {
			end = s.getSerialBefore(index)
		}
	}
	if end.After(s.committed) {
		s.committed = end
	}
	s.deferredSkips = s.deferredSkips.selectAfter(s.committed)
}

// isBypassed reports whether serial is in a notice with GapPassed, which lies before the application's position.
func (s *stream) isBypassed(serial message.Serial) bool {
	run := s.findRun(serial)
	return run != nil && run.Detail == bypassedDetail
}

// CountExclusions returns a number that increases with each commit that skips a message, releases it, or passes it without a statement.
func (in *Inbox) CountExclusions() uint64 { return in.commits.exclusionCount }
