package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// IsAnswerOutdated reports whether the indexes of answer may name other members than in the imported roster.
// A target that this roster has removed either precedes the removal, or has the index of a member of a lost history.
func (s *SiteTable) IsAnswerOutdated(answer protocol.SiteTargets) bool {
	if home := s.FindSite(answer.Site); home != nil {
		if answer.Targets.Intersects(home.Index.Removed()) || s.hasOtherMembers(home, answer) {
			return true
		}
	}
	return slices.ContainsFunc(s.Replacements, func(r protocol.Replacement) bool {
		return r.Site == answer.Site && answer.RosterVersion <= r.RosterVersion
	})
}

// OmitReplaced returns members, which were selected on rosterVersion of target, without those that were replaced since.
func (s *StateCore) OmitReplaced(target *Site, rosterVersion uint64, members memberset.Set) memberset.Set {
	for index := range s.FindFormerNames(target, members, func(r *protocol.Replacement) bool { return rosterVersion <= r.RosterVersion }) {
		members = members.Difference(memberset.Of(index))
	}
	return members
}

// FindFormerNames returns the former names of those of members that a replacement has replaced for which followsSelection is true.
func (s *StateCore) FindFormerNames(target *Site, members memberset.Set, followsSelection func(*protocol.Replacement) bool) (names map[memberset.Index]string) {
	for _, replacement := range slices.Backward(s.Replacements) {
		if replacement.Site != target.Name || !followsSelection(&replacement) {
			continue
		}
		for index, name := range replacement.Names {
			if !members.Contains(index) {
				continue
			} else if names == nil {
				names = map[memberset.Index]string{}
			}
			names[index] = name
		}
	}
	return names
}

// SplitAtReplacements removes from fact the members that may claim a message for the
// former member with their index, and returns their claims of the later messages.
func (s *StateCore) SplitAtReplacements(target *Site, fact *receipt.Fact) (later []receipt.Fact) {
	for _, replacement := range slices.Backward(s.Replacements) {
		last := replacement.LastSequences[fact.Sender]
		if replacement.Site != target.Name || last < fact.First {
			continue
		}
		lateSequences := replacement.LateSequences[fact.Sender]
		lateIndex, isLate := slices.BinarySearch(lateSequences, fact.First)
		if isLate && fact.First == fact.Last {
			continue
		}
		var successors memberset.Set
		for index := range fact.Members.All() {
			if replacement.Names[index] != "" {
				successors.Add(index)
			}
		}
		if clipped := fact.SelectMembers(successors); !successors.IsEmpty() && last < fact.Last {
			clipped.First = last + 1
			later = append(later, clipped)
		}
		for ; !successors.IsEmpty() && lateIndex < len(lateSequences) && lateSequences[lateIndex] <= fact.Last; lateIndex++ {
			single := fact.SelectMembers(successors)
			single.First, single.Last = lateSequences[lateIndex], lateSequences[lateIndex]
			later = append(later, single)
		}
		*fact = fact.SelectMembers(fact.Members.Difference(successors))
	}
	return later
}

// RosterComparison caches the members of committed that gossiped replaces.
type RosterComparison struct {
	Committed, Gossiped *roster.Roster
	KnownCount          int
	Replaced            memberset.Set
}
