package core

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Devices confirm a message by its ID alone, so no ID may name two contents. A recovery, or a cold start from
// old disks, can commit the tail of a deposed leader after its successor has used the same sequences. Each leader
// therefore numbers its messages in an epoch of its own, counted up from the ledger's. See journal/decisions/message-epochs.md.

// maxUnseenElectionCount bounds the elections that a deposed leader misses while it still receives receipts.
const maxUnseenElectionCount = 16

// ApplyElection gives the messages of the new leader an epoch of their own.
func (s *StateCore) ApplyElection() {
	if s.HasEpoch() {
		s.History.ElectionCount++
	}
}

// GetMessageEpoch returns the epoch of the next message.
func (s *StateCore) GetMessageEpoch() message.Epoch { return s.Epoch + s.History.ElectionCount }

// isCurrentEpoch reports whether a leader since the last resumption may have used epoch for messages.
func (s *StateCore) isCurrentEpoch(epoch message.Epoch) bool {
	return s.Epoch <= epoch && epoch <= s.GetMessageEpoch()+maxUnseenElectionCount
}

// HasEpoch is false before the first epoch, and from a resumption until the next one.
func (s *StateCore) HasEpoch() bool { return s.Epoch != 0 && !s.NeedsEpoch }

// After a cold start, the idle tick interval is the uptime divided by idleTickDivisor, so that the losses of frequent ones stay small.
const idleTickDivisor = 16

// GetIdleTickInterval returns the longest time without a command while messages exist.
func (s *StateCore) GetIdleTickInterval() ledgertime.Lower {
	if s.History.InheritedNumber == 0 {
		return ledgertime.Lower(idleTickInterval)
	}
	return min(max((s.Stamp.Lower-s.History.ResumedAt)/idleTickDivisor, ledgertime.Lower(minIdleTickInterval)), ledgertime.Lower(idleTickInterval))
}
