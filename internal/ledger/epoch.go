package ledger

import (
	"cmp"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A forced recovery skips what the lost part of the history may have assigned.
const (
	skippedIndexCount   = 256
	skippedVersionCount = 1 << 20
)

// Devices confirm a message by its ID alone, so no ID may name two contents. A forced recovery, or a cold start from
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
func (s *stateCore) applyResumption(resumption consensus.Resumption) {
	if !s.NeedsEpoch {
		s.InterruptedAt = s.Stamp.Wall - wallTime(s.History.QuorumAge)
		s.History.recordInterruption(s.Epoch, s.InterruptedAt)
		s.Losses = s.correctLossEnd(s.Losses, s.Stamp.Wall, s.Stamp.Lower)
	}
	s.NeedsEpoch = true
	if s.History.LossEpoch == 0 {
		s.RosterEdits.Labeled, s.RosterEdits.HasSettings = nil, false
	}
	if resumption.IsForced {
		s.RecoveredVoters, s.LeavingVoters = nil, nil
		for _, voter := range resumption.Voters {
			s.RecoveredVoters = append(s.RecoveredVoters, voter.Name)
		}
		s.observer.handleRosterChange()
	}
}

func (s *stateCore) hasEpoch() bool { return s.Epoch != 0 && !s.NeedsEpoch }

func (s *state) beginEpoch(proposed message.Epoch, recoveryCaller string) {
	if s.hasEpoch() {
		return
	}
	s.recordInheritance()
	// A voter that kept running has measured the outage, but may lack the entry that ended a statement.
	s.lapseDeadlines()
	s.History.InheritedChangeCount = s.countChanges()
	if last := s.getMessageEpoch(); last != 0 && proposed < last+skippedEpochCount {
		proposed = s.getEpochAfter(last, proposed)
	}
	s.setEpoch(max(s.Epoch+1, proposed))
	s.History.FirstEpoch, s.NeedsEpoch = cmp.Or(s.History.FirstEpoch, s.Epoch), false
	if s.RecoveredVoters != nil {
		s.recordEvent(audit.Event{Kind: audit.KindRecovery, Caller: recoveryCaller, Detail: strings.Join(s.RecoveredVoters, " ")})
		s.finishForcedRecovery()
	}
	if s.IsRosterAhead {
		s.IsRosterAhead = false
		s.invalidateInheritedState()
	}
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

func (s *state) finishForcedRecovery() {
	next := s.own.getRoster().CloneNextVersion()
	next.Version += skippedVersionCount
	for range min(skippedIndexCount, int(roster.MaxMemberCount)-len(next.Members)) {
		next.Members = append(next.Members, roster.Member{Removed: true})
	}
	// The lost history may have switched lapsing on.
	next.Settings.PositionsNeverLapse = false
	next.Voters = nil
	rosters := s.listRosters()
	for _, name := range s.RecoveredVoters {
		if home, index := roster.FindMember(name, rosters); home != nil {
			next.Voters = append(next.Voters, roster.Voter{Site: home.Site, Index: index})
		}
	}
	s.RecoveredVoters = nil
	s.Order.VotersIndex = s.Tickets.Index + 1
	s.installRoster(next)
	s.invalidateInheritedState()
}
