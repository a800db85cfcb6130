package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// VoidInheritedMessages follows a resumption at which entries may have been lost.
func (s *Store) VoidInheritedMessages() {
	s.RecordEvent(audit.Event{Kind: audit.KindHistoryLost})
	s.RecordLoss()
	s.History.VoidNumber = s.History.InheritedNumber
	s.failLateTargets()
}

// failLateTargets ends the void messages whose pending targets may have been frozen after the acceptance. The lost
// history may have frozen others, and a device that was no target there has claimed a range that spans the message.
func (s *Store) failLateTargets() {
	end, _ := SearchNumber(s.Entries, s.History.VoidNumber+1)
	for _, e := range s.Entries[:end] {
		if !s.mayHaveOtherTargets(e) {
			continue
		}
		for _, d := range e.AllDeliveries {
			if d.Site != s.Own && !d.Receipts.GetPending().IsEmpty() {
				s.endResolution(e, protocol.FailureHistoryLost)
				s.markUnconfirmable(e)
				break
			}
		}
	}
}

// A lost history may have frozen other targets for a message that was accepted with an unresolved site. A device that was no target
// there has claimed a range that spans the message. Such a message is still delivered, but its open targets in other sites cannot confirm it.
// That needs a freeze in the uncommitted tail of a deposed leader. One that was committed is in the log of every later leader.

// contestUnprovenFreezes follows a resumption, which commits the tail of the log. It also forgets purged messages.
func (s *Store) contestUnprovenFreezes() {
	f := &s.History.Freezes
	contested := slices.DeleteFunc(slices.Concat(f.Contested, f.Unproven), func(number uint64) bool {
		_, isRetained := SearchNumber(s.Entries, number)
		return !isRetained
	})
	slices.Sort(contested)
	f.MarkProven(f.GetCountToProve())
	f.Contested = slices.Compact(contested)
}

// mayHaveOtherTargets reports whether a lost history can have frozen other targets for e.
func (s *RecentMessages) mayHaveOtherTargets(e *Entry) bool {
	r := e.Progress.GetResolution()
	if e.Number > s.History.VoidNumber || !r.FreezesLate() {
		return false
	}
	_, isContested := slices.BinarySearch(s.History.Freezes.Contested, e.Number)
	return isContested || len(r.Unresolved) > 0
}

// SelectUnconfirmable returns the targets of item, a delivery to target, whose claims do not count.
func (s *RecentMessages) SelectUnconfirmable(target *core.Site, item StreamItem) memberset.Set {
	if target == s.Own || !s.mayHaveOtherTargets(item.Entry) {
		return nil
	}
	return item.GetReceipts().Awaited[protocol.LevelDelivered]
}

// markUnconfirmable lets e fail at once if it needs such a target.
func (s *Store) markUnconfirmable(e *Entry) {
	if current := e.Progress.GetResolution(); current.EndCause == "" {
		defer s.recordOutcomeChange(e, e.getDeliveredOutcome())
		s.editProgress(e).otherSites.resolution = current.WithEndCause(protocol.FailureHistoryLost)
		s.messageObserver.HandleMessageChange(e)
	}
}

// needsUnconfirmable reports whether the other targets of e are too few for its threshold.
func (e *Entry) needsUnconfirmable() bool {
	if r := e.Progress.GetResolution(); !r.FreezesLate() || r.EndCause != protocol.FailureHistoryLost {
		return false
	}
	required, thresholdCount := e.countRequired()
	possibleCount, hasUnconfirmable := required.Total-required.Refused, false
	for _, d := range e.AllDeliveries {
		// The first slot of a message with a resolution names the own site.
		if d.Site != e.firstSite && d.Receipts.Awaited[protocol.LevelDelivered].Intersects(d.Record.Required) {
			possibleCount, hasUnconfirmable = possibleCount-d.Receipts.CountStates(d.Record.Required).Pending, true
		}
	}
	return hasUnconfirmable && possibleCount < thresholdCount
}
