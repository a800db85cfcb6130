package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Each receipt is reported once at most one in lastTargetsDivisor targets is pending, since the rest may be offline.
const lastTargetsDivisor = 8

// notifyChanged reports the changes that are due, and returns when the others will be.
func (m *messageWatches) notifyChanged(now monotonic.Time) monotonic.Time {
	deadline := m.senders.notifyChanged(now)
	changed := m.changed
	m.changed = nil
	for _, watched := range changed {
		watched.isChanged = false
		if watched.notifiedAt == 0 {
			watched.notifiedAt = now.Add(firstProgressDelay - progressInterval)
			watched.outcomes = outcomes{delivered: protocol.OutcomePending, applied: protocol.OutcomePending, hasPending: true}
		}
		switch {
		case watched.isUrgent(now):
			watched.notifyWatches(now)
		case !watched.isPostponed:
			if len(m.postponed) == 0 {
				m.postponedUntil = now.Add(progressInterval)
			}
			watched.isPostponed, m.postponed = true, append(m.postponed, watched)
		}
	}
	if len(m.postponed) > 0 && now < m.postponedUntil {
		return min(deadline, m.postponedUntil)
	}
	postponed := m.postponed
	m.postponed, m.postponedUntil = nil, now.Add(progressInterval)
	for _, watched := range postponed {
		if watched.isPostponed && now < watched.notifiedAt {
			m.postponed, deadline = append(m.postponed, watched), min(deadline, m.postponedUntil)
		} else if watched.isPostponed {
			watched.notifyWatches(now)
		}
	}
	return deadline
}

// isUrgent is false only for the progress of an ordinary message that was reported recently.
func (w *watchedMessage) isUrgent(now monotonic.Time) bool {
	e := w.entry
	return e.Header.Priority == message.Safety || e.IsPurged() || now.Sub(w.notifiedAt) >= progressInterval ||
		summarizeOutcomes(e) != w.outcomes || hasFewPendingTargets(e)
}

func hasFewPendingTargets(e *messages.Entry) bool {
	pendingCount, targetCount := 0, 0
	for _, d := range e.AllDeliveries {
		pendingCount, targetCount = pendingCount+d.Receipts.GetPending().Len(), targetCount+d.Record.Targets.Len()
	}
	return pendingCount > 0 && pendingCount <= (targetCount+lastTargetsDivisor-1)/lastTargetsDivisor
}
