package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/message"
)

// Devices confirm a message by its ID alone, so no ID may name two contents. A recovery, or a cold start from
// old disks, can commit the tail of a deposed leader after its successor has used the same sequences. Each leader
// therefore numbers its messages in an epoch of its own, counted up from the ledger's. See journal/message-epochs.md.
const (
	// skippedEpochCount separates a new ledger epoch from the message epochs of leaders whose elections are lost.
	skippedEpochCount = 1 << epochRandomBits
	// maxUnseenElectionCount bounds the elections that a deposed leader misses while it still receives receipts.
	maxUnseenElectionCount = 16
)

func (m machine) ApplyElection() {
	if m.state.hasEpoch() {
		m.state.History.ElectionCount++
	}
}

// getMessageEpoch returns the epoch of the next message.
func (s *stateCore) getMessageEpoch() message.Epoch { return s.Epoch + s.History.ElectionCount }

// isCurrentEpoch reports whether a leader since the last resumption may have used epoch for messages.
func (s *stateCore) isCurrentEpoch(epoch message.Epoch) bool {
	return s.Epoch <= epoch && epoch <= s.getMessageEpoch()+maxUnseenElectionCount
}

// getEpochAfter returns an epoch above lostEpoch and the message epochs that follow it, with the low bits of random.
func (s *siteTable) getEpochAfter(lostEpoch, random message.Epoch) message.Epoch {
	const randomMask = 1<<epochRandomBits - 1
	lostEpoch += skippedEpochCount
	return (lostEpoch | randomMask) + 1 + random&randomMask
}

// applyResumption records that committed entries may be missing, so that the history needs a new epoch.
func (s *stateCore) applyResumption() {
	if !s.NeedsEpoch {
		s.InterruptedAt = s.Stamp.Wall - wallTime(s.History.QuorumAge)
		s.History.recordInterruption(s.Epoch, s.InterruptedAt)
		s.Losses = s.correctLossEnd(s.Losses, s.Stamp.Wall, s.Stamp.Lower)
	}
	s.NeedsEpoch = true
}

func (s *stateCore) hasEpoch() bool { return s.Epoch != 0 && !s.NeedsEpoch }

func (s *state) beginEpoch(proposed message.Epoch) {
	if s.hasEpoch() {
		return
	}
	s.recordInheritance()
	// A voter that kept running has measured the outage, but may lack the entry that ended a statement.
	s.lapseDeadlines()
	if last := s.getMessageEpoch(); last != 0 && proposed < last+skippedEpochCount {
		proposed = s.getEpochAfter(last, proposed)
	}
	s.setEpoch(max(s.Epoch+1, proposed))
	s.History.FirstEpoch, s.NeedsEpoch = cmp.Or(s.History.FirstEpoch, s.Epoch), false
	s.finishFounding()
}

func (s *state) setEpoch(epoch message.Epoch) {
	s.Epoch, s.History.ElectionCount = epoch, 0
	s.recordEpoch()
	// A robot may hold a later state from a history that is lost.
	s.zones.State.Sent = nil
	s.requestZoneBroadcast()
	for _, target := range s.sites {
		target.feed.SetEpoch(s.Epoch)
		s.observer.handleFeedChange(target.name)
	}
}
