package ledger

import (
	"github.com/kernwick/kernwick/internal/model/message"
)

// Devices confirm a message by its ID alone, so no ID may name two contents. A recovery, or a cold start from
// old disks, can commit the tail of a deposed leader after its successor has used the same sequences. Each leader
// therefore numbers its messages in an epoch of its own, counted up from the ledger's. See journal/decisions/message-epochs.md.

// maxUnseenElectionCount bounds the elections that a deposed leader misses while it still receives receipts.
const maxUnseenElectionCount = 16

func (m machine) ApplyElection() { m.state.applyElection() }

// applyElection gives the messages of the new leader an epoch of their own.
func (s *stateCore) applyElection() {
	if s.hasEpoch() {
		s.History.ElectionCount++
	}
}

// getMessageEpoch returns the epoch of the next message.
func (s *stateCore) getMessageEpoch() message.Epoch { return s.Epoch + s.History.ElectionCount }

// isCurrentEpoch reports whether a leader since the last resumption may have used epoch for messages.
func (s *stateCore) isCurrentEpoch(epoch message.Epoch) bool {
	return s.Epoch <= epoch && epoch <= s.getMessageEpoch()+maxUnseenElectionCount
}

// applyResumption records that committed entries may be missing, so that the history needs a new epoch.
func (s *messageStore) applyResumption() {
	s.contestUnprovenFreezes()
	if !s.NeedsEpoch {
		s.InterruptedAt = s.Stamp.Wall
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
	s.setEpoch(max(s.getMessageEpoch()+1, proposed))
	s.NeedsEpoch = false
	s.finishFounding()
	s.reconcileDuplicates()
	s.evictRefusedMachines()
}

func (s *state) setEpoch(epoch message.Epoch) {
	s.Epoch, s.History.ElectionCount = epoch, 0
	s.recordEpoch()
	// A robot may hold a later state from a history that is lost.
	s.repeatState()
	for _, target := range s.sites {
		target.feed.SetEpoch(s.Epoch)
		s.observer.handleFeedChange(target.name)
	}
}
