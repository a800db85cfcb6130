package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The events that every voter derives from the commands that it applies. Their numbers are
// replicated state, so which events exist, and their order, must be the same on all voters.

// RecordEvent numbers event, and gives it the time of the current command.
func (s *StateCore) RecordEvent(event audit.Event) {
	if s.Epoch == 0 {
		return
	}
	// A recovery can commit the tail of a deposed leader after its successor has recorded other events.
	epoch := s.GetMessageEpoch()
	if s.AuditHead.Epoch != epoch {
		event.Previous, s.AuditHead = s.AuditHead, audit.Position{Epoch: epoch}
	}
	s.AuditHead.Number++
	event.Position, event.Time = s.AuditHead, audit.ConvertTime(s.Stamp.Wall.ToTime())
	s.lastEvent = event
	s.Observer.HandleAuditEvent(&s.lastEvent)
}

// RecordRegistration audits a new start of a member.
func (s *StateCore) RecordRegistration(index memberset.Index) {
	s.RecordEvent(audit.Event{Kind: audit.KindRegister, Members: memberset.Of(index)})
}

// RecordLoss accompanies a KindHistoryLost. What has halted a ledger may have been lost at any earlier resumption.
func (s *SiteTable) RecordLoss() {
	loss := audit.Loss{Until: audit.ConvertTime(s.Stamp.Wall.ToTime()), Epoch: s.Epoch}
	if s.Phase.Current != protocol.PhaseHalted {
		loss.Since = audit.ConvertTime(s.InterruptedAt.ToTime())
	}
	s.Losses = append(slices.Clip(s.Losses), loss)
}
