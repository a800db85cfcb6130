package core

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The answer of a site can select members whose enrollment this ledger has not imported, and never will if that site loses it.
// The ledger therefore keeps their fingerprints until an imported roster has their indexes.

// AnsweredMembers belongs to one other site. It is immutable.
type AnsweredMembers struct {
	// Fingerprints is for the indexes that follow those of the imported roster.
	Fingerprints []uint32 `cbor:"Fingerprints,omitempty"`
	// ExtensionCount is the number of times that Fingerprints has grown.
	ExtensionCount uint64 `cbor:"ExtensionCount"`
}

// FindFingerprint returns that of the member which index names in the messages to target.
func (s *StateCore) FindFingerprint(target *Site, index int) (fingerprint uint32, found bool) {
	members := target.GetRoster().Members
	if index < len(members) {
		return members[index].GetFingerprint(), true
	}
	if answered := s.AnsweredMembers[target.Name].Fingerprints; index-len(members) < len(answered) {
		return answered[index-len(members)], true
	}
	return 0, false
}

// CountKnownMembers counts the members of target in its imported roster and in its later answers.
func (s *StateCore) CountKnownMembers(target *Site) int {
	return len(target.GetRoster().Members) + len(s.AnsweredMembers[target.Name].Fingerprints)
}

// hasOtherMembers reports whether an index may name another member in answer than in the messages to target.
func (s *StateCore) hasOtherMembers(target *Site, answer protocol.SiteTargets) bool {
	if answer.FirstNewIndex < 0 || answer.FirstNewIndex > s.CountKnownMembers(target) {
		return true
	}
	for offset, fingerprint := range answer.NewFingerprints {
		if known, found := s.FindFingerprint(target, answer.FirstNewIndex+offset); found && known != fingerprint {
			return true
		}
	}
	hasOtherSum := func(members memberset.Set, answeredSum uint64) bool {
		if answeredSum == 0 {
			return false
		}
		sum := uint64(1)
		for index := range members.All() {
			fingerprint, found := s.FindFingerprint(target, int(index))
			if offset := int(index) - answer.FirstNewIndex; !found && offset >= len(answer.NewFingerprints) {
				return false
			} else if !found {
				fingerprint = answer.NewFingerprints[offset]
			}
			sum += uint64(fingerprint)
		}
		return sum != answeredSum
	}
	return hasOtherSum(answer.Required, answer.RequiredKeySum) || hasOtherSum(answer.Targets, answer.TargetKeySum)
}

// RecordAnsweredMembers precedes the announcement of targets from answer, which is not outdated.
func (s *SiteTable) RecordAnsweredMembers(target *Site, answer protocol.SiteTargets) {
	if len(answer.NewFingerprints) == 0 {
		return
	}
	if offset := s.CountKnownMembers(target) - answer.FirstNewIndex; offset < len(answer.NewFingerprints) {
		known := s.AnsweredMembers[target.Name]
		s.SetAnsweredMembers(target, AnsweredMembers{slices.Concat(known.Fingerprints, answer.NewFingerprints[offset:]), known.ExtensionCount + 1})
	}
}

// SetAnsweredMembers replaces the record of target without modifying the map, which a snapshot may share.
func (s *StateCore) SetAnsweredMembers(target *Site, members AnsweredMembers) {
	bySite := map[string]AnsweredMembers{}
	maps.Copy(bySite, s.AnsweredMembers)
	bySite[target.Name], s.AnsweredMembers = members, bySite
}

// SelectReplaced returns the indexes that name another member in next than in the messages to target.
func (s *StateCore) SelectReplaced(target *Site, next *roster.Roster) memberset.Set {
	imported := target.GetRoster()
	replaced := imported.SelectReplaced(next)
	for offset, fingerprint := range s.AnsweredMembers[target.Name].Fingerprints {
		index := memberset.Index(len(imported.Members) + offset)
		if member := next.GetMember(index); len(next.Members) < len(imported.Members) || member != nil && member.GetFingerprint() != fingerprint {
			replaced.Add(index)
		}
	}
	return replaced
}

// DropAnsweredMembers precedes the import of next, and keeps the members that a later roster may still have.
func (s *StateCore) DropAnsweredMembers(target *Site, next *roster.Roster) {
	known, addedCount := s.AnsweredMembers[target.Name], len(next.Members)-len(target.GetRoster().Members)
	if len(known.Fingerprints) == 0 {
		return
	}
	if addedCount < 0 || addedCount >= len(known.Fingerprints) {
		known.Fingerprints = nil
	} else {
		known.Fingerprints = known.Fingerprints[addedCount:]
	}
	s.SetAnsweredMembers(target, known)
}

// GetMemberName returns SITE#INDEX for a member that the roster lacks.
func (s *Site) GetMemberName(index memberset.Index) string {
	if member := s.GetRoster().GetMember(index); member != nil {
		return member.Name
	}
	return protocol.FormatUnknownName(s.Name, index)
}
