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
	requested := max(query.FirstSequence, 1)
	if query.Mark != (HistoryMark{}) {
		if s.containsMark(query.Mark) {
			return requested
		}
		return 1
	}
	origin := s.senders[query.Sender]
	if requested > origin.getNextSequence() {
		return 1 // No watch of this history has reported that sequence.
	}
	for _, reuse := range [...]*sequenceReuse{s.EarlierLoss, s.findLatestLoss()} {
		switch {
		case !s.isReuseObservable(reuse, query.Sender):
		case reuse == s.EarlierLoss || s.InheritedSequences != nil:
			requested = min(requested, reuse.LastSequences[query.Sender]+1)
		default: // The resumption inherited no sender, or preceded the revised rules.
			requested = min(requested, origin.findFirstSequenceAfter(s.History.PreviousEpoch))
		}
	}
	return requested
}

// sequenceReuse states that a lost history may have used the sequences after LastSequences. It is immutable.
type sequenceReuse struct {
	ResumedAt     lowerTime                 `cbor:"ResumedAt"`
	LastSequences map[message.Sender]uint64 `cbor:"LastSequences"`
}

// findLatestLoss returns nil unless a loss was detected since the last resumption.
func (s *stateCore) findLatestLoss() *sequenceReuse {
	if s.Epoch == 0 || s.History.LossEpoch != s.Epoch {
		return nil
	}
	return &sequenceReuse{ResumedAt: s.History.ResumedAt, LastSequences: s.InheritedSequences}
}

// isReuseObservable is true for the history period, and until the first reused sequence of name is purged.
// A watcher that stays away for longer misses purged messages anyway. reuse may be nil.
func (s *state) isReuseObservable(reuse *sequenceReuse, name message.Sender) bool {
	if reuse == nil {
		return false
	}
	origin, first := s.senders[name], reuse.LastSequences[name]+1
	if s.Stamp.Lower <= reuse.ResumedAt+lowerTime(s.getSettings().GetHistory()) || first >= origin.getNextSequence() {
		return true
	}
	_, isRecent := origin.searchSequence(first)
	return isRecent || origin.findSpan(first) != nil
}

// recordInheritedSequences precedes recordInheritance.
func (s *state) recordInheritedSequences() {
	if latest := s.findLatestLoss(); latest != nil {
		merged := &sequenceReuse{ResumedAt: latest.ResumedAt, LastSequences: map[message.Sender]uint64{}}
		for _, origin := range s.listSenders() {
			reuse := latest
			if s.isReuseObservable(s.EarlierLoss, origin.name) {
				reuse = s.EarlierLoss
			}
			merged.LastSequences[origin.name] = reuse.LastSequences[origin.name]
		}
		s.EarlierLoss = merged
	}
	s.InheritedSequences = nil
	if len(s.senders) > 0 {
		s.InheritedSequences = make(map[message.Sender]uint64, len(s.senders))
	}
	for name, origin := range s.senders {
		s.InheritedSequences[name] = origin.lastSequence
	}
}

// getNextSequence accepts a nil sender.
func (s *sender) getNextSequence() uint64 {
	if s == nil {
		return 1
	}
	return s.lastSequence + 1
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
