package ledger

import (
	"fmt"
	"sort"

	"github.com/kernwick/kernwick/internal/model/message"
)

// HistoryMark identifies the history in which a watch has reported sequences. After a loss of history they name other messages.
type HistoryMark struct {
	_     struct{} `cbor:",toarray"`
	Epoch message.Epoch
	// LastNumber is the last message that the ledger had accepted.
	LastNumber uint64
}

func (m HistoryMark) String() string {
	if m == (HistoryMark{}) {
		return ""
	}
	return fmt.Sprintf("%x.%x", uint64(m.Epoch), m.LastNumber)
}

// ParseHistoryMark is the inverse of HistoryMark.String.
func ParseHistoryMark(text string) (mark HistoryMark, err error) {
	_, _ = fmt.Sscanf(text, "%x.%x", &mark.Epoch, &mark.LastNumber)
	if mark.String() != text {
		return HistoryMark{}, fmt.Errorf("%q must be the resume_token of an event", text)
	}
	return mark, nil
}

// containsMark reports whether the state has every message that the ledger had at mark. It knows only its latest resumption.
func (s *state) containsMark(mark HistoryMark) bool {
	if s.Epoch <= mark.Epoch && mark.Epoch <= s.getMessageEpoch() {
		return mark.LastNumber <= s.LastNumber
	}
	return s.History.PreviousEpoch.Continues(mark.Epoch) && mark.LastNumber <= s.History.InheritedNumber
}

// findWatchStart returns the first sequence of a watch, which is below the requested one if that may belong to a lost history.
func (s *state) findWatchStart(query *SenderQuery) uint64 {
	requested, h := max(query.FirstSequence, 1), &s.History
	if query.Mark != (HistoryMark{}) {
		if s.containsMark(query.Mark) {
			return requested
		}
		return 1
	}
	// A watcher that stays away for longer than the history period misses purged messages anyway.
	if h.LossEpoch != s.Epoch || s.Stamp.Lower > h.ResumedAt+lowerTime(s.getSettings().GetHistory()) {
		return requested
	}
	return min(requested, s.senders[query.Sender].findFirstSequenceAfter(h.PreviousEpoch))
}

// findFirstSequenceAfter returns the first sequence in a later epoch that is not purged, or else the next one. s may be nil.
func (s *sender) findFirstSequenceAfter(epoch message.Epoch) uint64 {
	if s == nil {
		return 1
	}
	first := s.lastSequence + 1
	if i := sort.Search(len(s.entries), func(i int) bool { return s.entries[i].getSerial().Epoch > epoch }); i < len(s.entries) {
		first = s.entries[i].header.Sequence
	}
	if i := sort.Search(len(s.spans), func(i int) bool { return s.spans[i].epoch > epoch }); i < len(s.spans) {
		first = min(first, s.spans[i].first)
	}
	return first
}
