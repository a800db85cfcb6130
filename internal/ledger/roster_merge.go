package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// rosterEdits has the changes of the own roster that a lost roster with a higher version must not undo.
type rosterEdits struct {
	// Until the first known loss of history a resumption clears Labeled and HasSettings, because a lost roster may then continue them.
	// Labeled is replaced, never modified.
	Labeled     memberset.Set `cbor:"Labeled,omitempty"`
	HasSettings bool          `cbor:"HasSettings,omitempty"`
	// LabeledByEpoch has each member under the epoch of its last edit. It is replaced, never modified. Like
	// SettingsEpoch it is never cleared: a lost roster without an edit in that epoch cannot continue it.
	LabeledByEpoch map[message.Epoch]memberset.Set `cbor:"LabeledByEpoch,omitempty"`
	SettingsEpoch  message.Epoch                   `cbor:"SettingsEpoch,omitempty"`
}

func (s *siteTable) recordLabelEdit(next *roster.Roster, index memberset.Index) {
	edits, edited := &s.RosterEdits, memberset.Of(index)
	edits.Labeled = edits.Labeled.Clone()
	edits.Labeled.Add(index)
	current := edits.LabeledByEpoch[s.Epoch].Clone()
	current.Add(index)
	byEpoch := map[message.Epoch]memberset.Set{s.Epoch: current}
	for epoch, members := range edits.LabeledByEpoch {
		if remaining := members.Difference(edited); epoch != s.Epoch && !remaining.IsEmpty() {
			byEpoch[epoch] = remaining
		}
	}
	edits.LabeledByEpoch = byEpoch
	s.addEdit(next)
}

func (s *siteTable) recordSettingsEdit() {
	s.RosterEdits.HasSettings, s.RosterEdits.SettingsEpoch = true, s.Epoch
}

func (s *siteTable) addEdit(next *roster.Roster) {
	next.AddEdits(roster.Edit{Epoch: uint64(s.Epoch), Version: next.Version})
}

// selectKeptLabels returns the members whose labels lost must not replace.
func (e *rosterEdits) selectKeptLabels(lost *roster.Roster) memberset.Set {
	kept := e.Labeled.Clone()
	for epoch, members := range e.LabeledByEpoch {
		if lost.Edits.LacksEdit(roster.Edit{Epoch: uint64(epoch)}) {
			kept.AddAll(members)
		}
	}
	return kept
}

// mergeOwnRoster returns a roster that supersedes both the own one and lost, or nil if the own one does.
func (s *memberRegistry) mergeOwnRoster(lost *roster.Roster) *roster.Roster {
	own := s.own.getRoster()
	unexpired := *lost
	if lost.Version < own.Version {
		// revokeToken may have dropped the others.
		unexpired.RevokedTokens = slices.DeleteFunc(slices.Clone(lost.RevokedTokens), s.isTokenExpired)
	}
	if own.Supersedes(&unexpired) {
		return nil
	}
	merged, _ := own.MergeLost(&unexpired)
	if lost.Version > own.Version || own.LacksEditsOf(lost) {
		s.adoptLostEdits(merged, lost)
		merged.AddEdits(lost.Edits...)
	}
	merged.Voters = slices.DeleteFunc(merged.Voters, func(voter roster.Voter) bool {
		member := merged.GetMember(voter.Index)
		return voter.Site == s.siteName && member != nil && member.Removed
	})
	if checkRosterSize(merged) != nil {
		merged.Members = merged.Members[:len(own.Members)]
	}
	merged.Version = lost.Version
	if lost.Version > own.Version && merged.IsEqual(lost) {
		return lost
	}
	merged.Version = own.Version
	if lost.Version < own.Version && merged.IsEqual(own) {
		return nil
	}
	merged.Version = max(own.Version, lost.Version) + 1
	return merged
}

// adoptLostEdits gives merged the labels and settings of lost, and from a higher version also the voters and duplicates.
func (s *memberRegistry) adoptLostEdits(merged, lost *roster.Roster) {
	replaced, kept := lost.SelectReplaced(merged), s.RosterEdits.selectKeptLabels(lost)
	for i := range lost.Members {
		if index := memberset.Index(i); !replaced.Contains(index) && lost.Members[i].Name != "" && !kept.Contains(index) {
			merged.Members[i].Labels = lost.Members[i].Labels
		}
	}
	if !lost.Settings.IsZero() {
		merged.Settings = s.mergeSettings(&lost.Settings, lost.Edits)
	}
	if lost.Version <= s.own.getRoster().Version {
		return
	}
	if !slices.ContainsFunc(lost.Voters, func(voter roster.Voter) bool { return voter.Site == s.siteName && replaced.Contains(voter.Index) }) {
		merged.Voters = slices.Clone(lost.Voters)
	}
	merged.Duplicates = lost.Duplicates.Difference(replaced)
	for i := range s.members.states {
		if s.members.states[i].Duplicate != nil {
			merged.Duplicates.Add(memberset.Index(i))
		}
	}
}

// mergeSettings lets neither history make clearance weaker than the other may have: it keeps the robot classes of both, and lapsing if either has it.
func (s *siteTable) mergeSettings(lost *roster.Settings, lostEdits roster.Edits) roster.Settings {
	own, merged := s.getSettings(), *lost
	if epoch := s.RosterEdits.SettingsEpoch; s.RosterEdits.HasSettings || epoch != 0 && lostEdits.LacksEdit(roster.Edit{Epoch: uint64(epoch)}) {
		merged = *own
	}
	merged.PositionsNeverLapse = own.PositionsNeverLapse && lost.PositionsNeverLapse
	if s.own.getRoster().IsGenesis() {
		return merged
	}
	for _, class := range slices.Concat(own.RobotClasses, lost.RobotClasses) {
		if !slices.Contains(merged.RobotClasses, class) {
			merged.RobotClasses = append(slices.Clip(merged.RobotClasses), class)
		}
	}
	return merged
}

// applyLostRoster merges a roster of the own site that this history never had.
func (s *state) applyLostRoster(lost *roster.Roster) {
	own, merged := s.own.getRoster(), s.mergeOwnRoster(lost)
	if merged == nil {
		return
	}
	s.installRoster(s.observer.shareRoster(merged))
	s.weakenGuarantees()
	s.assumeLostLimit(max(merged.FormerStopTime, own.Settings.FindShortenedStopTime(&merged.Settings), lost.Settings.FindShortenedStopTime(&merged.Settings)))
	switch {
	case !s.hasEpoch():
		s.IsRosterAhead = true
	case lost.Version > own.Version || own.LacksEditsOf(lost) || s.History.LossEpoch != s.Epoch || len(merged.Zones) > len(own.Zones):
		s.invalidateInheritedState()
	}
}

// MergeLostRoster makes the leader merge lost, a roster of its own site that the gossiped one does not supersede.
func (r *Replica) MergeLostRoster(now monotonic.Time, lost *roster.Roster) {
	if !r.IsLeader() || r.leadership.lostRoster == lost {
		return
	}
	if r.state.mergeOwnRoster(lost) == nil || r.proposeCommand(now, &command{Roster: lost}, nil) == nil {
		r.leadership.lostRoster = lost
	}
}
