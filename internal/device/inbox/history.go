package inbox

import (
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// ListCommittedRanges returns the last keptRangeCount ranges that commits have stated about sender, through its committed position.
// A connector that stores no cursor continues these.
func (in *Inbox) ListCommittedRanges(sender message.Sender) Ranges {
	s := in.streams.bySender[sender]
	if s == nil || s.role != roleApplication || s.committed == (message.Serial{}) {
		return nil
	}
	ranges := s.appendDeletedRanges(nil)
	for disposition, set := range s.stated[:bypassed] {
		for _, stated := range set.selectAfter(s.getSettled()) {
			first := getFirstSequenceAfter(stated.previous, stated.last.Epoch, 1)
			ranges = append(ranges, Range{Epoch: stated.last.Epoch, First: first, Last: stated.last.Sequence, Disposition: Disposition(disposition)})
		}
	}
	for _, passed := range s.backlog[:s.countCommitted()] {
		if passed.isDeclined && passed.gap == nil && s.stated[Handled].containsSerial(passed.serial) {
			ranges = append(ranges, Range{Epoch: passed.serial.Epoch, First: passed.serial.Sequence, Last: passed.serial.Sequence, Disposition: Skipped})
		}
	}
	var committed []Range
	for _, stated := range ranges {
		if stated.Epoch == s.committed.Epoch {
			stated.Last = min(stated.Last, s.committed.Sequence)
		}
		if stated.Epoch <= s.committed.Epoch && 0 < stated.Last && stated.First <= stated.Last {
			committed = append(committed, stated)
		}
	}
	result := NewRanges(append(committed, s.getCommittedRange())...)
	return result[max(0, len(result)-keptRangeCount):].nameMembership(in.config.Membership)
}

// appendDeletedRanges derives the statements about the deleted entries from their last runs.
func (s *stream) appendDeletedRanges(ranges []Range) []Range {
	runs := s.runs[max(0, countRunsThrough(s.runs, s.deleted)-keptRangeCount):]
	for _, run := range trimRuns(nil, runs, s.deleted) {
		whole := Range{Epoch: run.Epoch, First: run.First, Last: run.Last, Disposition: Missed}
		switch {
		case run.Outcome == receipt.Delivered:
			whole.Disposition = Skipped
			ranges = s.handled.appendComplement(ranges, whole)
			whole.Disposition = Handled // NewRanges subtracts the parts above.
		case run.Detail == bypassedDetail, run.Detail == unstatedDetail, run.Outcome == receipt.Skipped && s.refetch != nil:
			continue // The application may have got no notice.
		}
		ranges = append(ranges, whole)
	}
	return ranges
}
