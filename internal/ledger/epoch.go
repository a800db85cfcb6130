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

// applyResumption records that committed entries may be missing, so that the history needs a new epoch.
func (s *state) applyResumption(resumption consensus.Resumption) {
	s.NeedsEpoch = true
	if resumption.IsForced {
		s.RecoveredVoters, s.LeavingVoters = nil, nil
		for _, voter := range resumption.Voters {
			s.RecoveredVoters = append(s.RecoveredVoters, voter.Name)
		}
		s.observer.handleRosterChange()
	}
}

func (s *state) hasEpoch() bool { return s.Epoch != 0 && !s.NeedsEpoch }

func (s *state) beginEpoch(proposed message.Epoch, recoveryCaller string) {
	if s.hasEpoch() {
		return
	}
	s.recordInheritance()
	s.setEpoch(max(s.Epoch+1, proposed))
	s.History.FirstEpoch, s.NeedsEpoch = cmp.Or(s.History.FirstEpoch, s.Epoch), false
	if s.RecoveredVoters != nil {
		s.recordEvent(audit.Event{Kind: audit.KindRecovery, Caller: recoveryCaller, Detail: strings.Join(s.RecoveredVoters, " ")})
		s.finishForcedRecovery()
	}
	if s.IsRosterAhead {
		s.IsRosterAhead = false
		s.voidInheritance()
	}
}

func (s *state) setEpoch(epoch message.Epoch) {
	s.Epoch = epoch
	s.recordEpoch()
	// A robot may hold a later state from a history that is lost.
	s.zones.State.Sent = nil
	s.requestZoneBroadcast()
	for _, target := range s.sites {
		target.feed.Base.Epoch = s.Epoch
		s.observer.handleFeedChange(target.name)
	}
}

func (s *state) finishForcedRecovery() {
	next := s.own.getRoster().CloneNextVersion()
	next.Version += skippedVersionCount
	for range min(skippedIndexCount, int(roster.MaxMemberCount)-len(next.Members)) {
		next.Members = append(next.Members, roster.Member{Removed: true})
	}
	next.Voters = nil
	rosters := s.listRosters()
	for _, name := range s.RecoveredVoters {
		if home, index := roster.FindMember(name, rosters); home != nil {
			next.Voters = append(next.Voters, roster.Voter{Site: home.Site, Index: index})
		}
	}
	s.RecoveredVoters = nil
	s.installRoster(next)
	s.voidInheritance()
}
