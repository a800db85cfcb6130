package members

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// RecordEpoch also records the positions with which the epoch begins.
func (s *MemberRegistry) RecordEpoch() {
	s.RecordEvent(audit.Event{Kind: audit.KindEpoch})
	for index := range s.Members.Positioned.All() {
		s.recordPosition(index, "")
	}
}

func (s *MemberRegistry) recordPosition(index memberset.Index, caller string) {
	s.RecordEvent(audit.Event{Kind: audit.KindPosition, Caller: caller, Members: memberset.Of(index), Zones: s.Members.States[index].Zones})
}

// ListAuditReplacements returns Replacements, and one for the own site if it has withdrawn enrollments. Its events have no Site.
func (s *MemberRegistry) ListAuditReplacements() []protocol.Replacement {
	withdrawn := protocol.Replacement{AuditHead: s.AuditHead, Names: map[memberset.Index]string{}}
	for index := range s.Own.Index.Removed().All() {
		if name := s.Members.States[index].WithdrawnName; name != "" {
			withdrawn.Names[index] = name
		}
	}
	if len(withdrawn.Names) == 0 {
		return s.Replacements
	}
	return append(slices.Clip(s.Replacements), withdrawn)
}
