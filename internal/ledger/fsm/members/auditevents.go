package members

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// RecordEpoch also records the positions with which the epoch begins.
func (s *MemberRegistry) RecordEpoch() {
	event := audit.Event{Kind: audit.KindEpoch}
	if s.InterruptedAt != 0 {
		// The ledger has stopped at some time since its last command.
		event.Duration = max(time.Duration(s.Stamp.Wall-s.InterruptedAt).Round(time.Millisecond), time.Millisecond)
	}
	s.RecordEvent(event)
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
