package inbox

import (
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// keptRangeCount is the number of a sender's last ranges that a summary keeps for a replaced disk.
const keptRangeCount = 32

// SummarizeCursor follows the Commit of cursor, and replaces the ranges of each sender by shorter ones with the same position, which name the membership.
//
// A sender's sequences are sparse, so an application cannot tell an entry that it has omitted from another node's sequence. The inbox can,
// and joins two ranges only if no entry lies between them. It drops only ranges whose outcome a durable checkpoint has.
func (in *Inbox) SummarizeCursor(cursor Cursor) {
	for sender, ranges := range cursor {
		if s := in.streams.bySender[sender]; s != nil {
			// The ranges of a former membership stay until the application has stated their notice.
			if present := in.config.selectPresentRanges(s, ranges).nameMembership(in.config.Membership); len(present) > 1 {
				cursor[sender] = s.summarizeRanges(present)
			} else if len(present) == 1 {
				cursor[sender] = present
			}
		}
	}
}

func (s *stream) summarizeRanges(ranges Ranges) Ranges {
	summary := append(make(Ranges, 0, min(len(ranges), keptRangeCount+1)), ranges[0])
	for _, next := range ranges[1:] {
		if last := &summary[len(summary)-1]; s.canJoinRanges(*last, next) {
			last.Last = next.Last
		} else {
			summary = append(summary, next)
		}
	}
	droppedCount := 0
	for droppedCount < len(summary)-keptRangeCount && s.refetch == nil && !summary[droppedCount].End().After(s.durableDeleted) {
		droppedCount++
	}
	return summary[droppedCount:]
}

// canJoinRanges reports whether one range from first to second would state nothing that the application has not stated.
func (s *stream) canJoinRanges(first, second Range) bool {
	if first.Disposition != second.Disposition || first.Disposition == Missed || first.Epoch != second.Epoch || second.First <= first.Last {
		return false
	}
	between := serialRange{first.End(), message.Serial{Epoch: second.Epoch, Sequence: second.First - 1}}
	if !s.isDeliveredRun(first.End(), second.First) || countThrough(s.backlog, between.previous) < countThrough(s.backlog, between.last) {
		return false
	}
	if between.last.After(s.deleted) {
		between.last = s.deleted
	}
	return first.Disposition == Skipped || s.handled.containsRange(between)
}

// isDeliveredRun reports whether one Delivered run reaches from start to lastSequence of the same epoch.
func (s *stream) isDeliveredRun(start message.Serial, lastSequence uint64) bool {
	run := s.findRun(start)
	return run != nil && run.Outcome == receipt.Delivered && run.Last >= lastSequence
}

// releaseRanges returns ranges with no Handled part after the last commit. It also forgets what a subscription has stated as handled there.
func (s *stream) releaseRanges(ranges Ranges) Ranges {
	s.stated[Handled] = s.stated[Handled].selectThrough(s.committed)
	released := make([]Range, 0, len(ranges)+1)
	for _, stated := range ranges {
		if stated.Disposition == Handled && stated.End().After(s.committed) {
			if first := getFirstSequenceAfter(s.committed, stated.Epoch, stated.First); first > stated.First {
				released = append(released, Range{Epoch: stated.Epoch, First: stated.First, Last: first - 1, Membership: stated.Membership})
				stated.First = first
			}
			stated.Disposition = Skipped
		}
		released = append(released, stated)
	}
	return NewRanges(released...)
}

// ReleaseCursor precedes the Commit of a valid cursor by an application that has handled no entry since its last commit. It changes cursor to state that, and lets it pass the entries that it omits.
func (in *Inbox) ReleaseCursor(cursor Cursor) {
	in.streams.applyCursor(cursor, func(s *stream, ranges Ranges) {
		if ranges = in.config.selectPresentRanges(s, ranges); len(ranges) > 0 {
			cursor[s.sender] = s.releaseRanges(ranges)
			s.deferredSkips.addRange(serialRange{s.committed, ranges.GetPosition()})
		}
	})
}
