package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// lostEpochState belongs to a subscription whose cursor has a single epoch. If the ledger has lost that epoch, the
// cursor passes recovered messages of earlier ones, and no range of it shows which of them the application has got.
type lostEpochState struct {
	// cursorEnd is that cursor's position. It is zero once the disk has shown that the epoch exists.
	cursorEnd message.Serial
	// noticedThrough is the end of the last notice.
	noticedThrough message.Serial
}

func newLostEpochState(ranges Ranges) (state lostEpochState) {
	if len(ranges) > 0 && ranges[0].Epoch == ranges.GetPosition().Epoch {
		state.cursorEnd = ranges.GetPosition()
	}
	return state
}

// queueLostEpochNotice queues a notice for the epoch before cursorEnd, once the messages prove that the epoch of
// cursorEnd is lost: they continue after it without a message in it, or an earlier epoch has reused its sequence.
// isBacklogComplete takes the place of that proof.
func (s *stream) queueLostEpochNotice(isBacklogComplete bool) {
	end := s.cursorEnd
	if end == (message.Serial{}) {
		return
	}
	count := countRunsThrough(s.runs, message.Serial{Epoch: end.Epoch})
	if count < len(s.runs) {
		s.cursorEnd = message.Serial{}
		if next := s.runs[count]; next.Epoch == end.Epoch || next.Outcome == receipt.Skipped { // A gap can span the epoch.
			return
		}
	} else if count == 0 || s.runs[count-1].Last < end.Sequence && !isBacklogComplete || len(s.pending) > 0 {
		return
	}
	if count == 0 || s.runs[count-1].Detail == bypassedDetail || !s.runs[count-1].End().After(s.noticedThrough) {
		return
	}
	last := s.runs[count-1].End()
	first := getFirstSequenceAfter(s.noticedThrough, last.Epoch, 1)
	s.notices = append(s.notices, GapNotice{Sender: s.sender, Epoch: last.Epoch, First: first, Last: last.Sequence, Reason: GapPassed})
	s.noticedThrough = last
}

// advanceLostEpochs takes a sender's backlog for complete once the relay has added nothing to it for reofferTimeout.
// No message marks its end, so a relay that stalls for that long causes a notice that is too wide.
func (in *Inbox) advanceLostEpochs(now monotonic.Time) {
	in.lostEpochCheckAt = monotonic.Never
	for _, s := range in.streams.list {
		if s.cursorEnd == (message.Serial{}) || in.uplink.send == nil {
			continue
		}
		if dueAt := max(s.confirmedAt, in.uplink.attachedAt).Add(reofferTimeout); now < dueAt {
			in.lostEpochCheckAt = min(in.lostEpochCheckAt, dueAt)
		} else {
			s.queueLostEpochNotice(true)
			in.subscriber.markReady(s)
		}
	}
}

// dropDisprovedBypass forgets that the application has bypassed serial, if an offer shows that its next epoch is not lost.
func (s *stream) dropDisprovedBypass(serial message.Serial) {
	set := s.stated[bypassed]
	if !set.containsSerial(serial) {
		return
	}
	index := set.countBefore(serial)
	if start := set[index].last; hasEpoch(s.backlog, start.Epoch) || hasEpoch(s.pending, start.Epoch) {
		s.stated[bypassed] = slices.Delete(set, index, index+1)
	}
}

func hasEpoch(entries []*entry, epoch message.Epoch) bool {
	index := countThrough(entries, message.Serial{Epoch: epoch})
	return index < len(entries) && entries[index].serial.Epoch == epoch
}
