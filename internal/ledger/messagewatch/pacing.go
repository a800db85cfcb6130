package messagewatch

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/readgate"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Each receipt is reported once at most one in lastTargetsDivisor targets is pending, since the rest may be offline.
const lastTargetsDivisor = 8

// lateBatchLength bounds the reports of one lateProgressInterval. Each device that returns confirms thousands of messages. A report
// for each would keep the leader from serving those devices, whereas a message that waits gets one report for all of them.
const lateBatchLength = 8

// NotifyChanged reports the changes that are due, and returns when the others will be. It passes long pages to gate.
func (m *Table) NotifyChanged(now monotonic.Time, gate *readgate.Gate) monotonic.Time {
	deadline := m.senders.notifyChanged(now, gate)
	m.classifyChanges(now)
	return min(deadline, m.notifyPostponed(now), m.notifyLate(now))
}

// classifyChanges reports the urgent changes, and queues the others.
func (m *Table) classifyChanges(now monotonic.Time) {
	changed := m.changed
	m.changed = nil
	for _, watched := range changed {
		watched.isChanged = false
		if watched.notifiedAt == 0 {
			watched.firstChangedAt, watched.notifiedAt = now, now.Add(FirstProgressDelay-ProgressInterval)
			watched.outcomes = outcomes{delivered: protocol.OutcomePending, applied: protocol.OutcomePending, hasPending: true}
		}
		switch {
		case watched.hasLateProgress(now):
			if !watched.isLate {
				watched.isLate = true
				m.late.Push(watched)
			}
		case watched.isUrgent(now):
			watched.notifyWatches(now)
		case !watched.isPostponed:
			if len(m.postponed) == 0 {
				m.postponedUntil = now.Add(ProgressInterval)
			}
			watched.isPostponed, m.postponed = true, append(m.postponed, watched)
		}
	}
}

func (m *Table) notifyLate(now monotonic.Time) monotonic.Time {
	if m.late.Len() > 0 && m.lateTimer.IsDue(now, lateProgressInterval) {
		for range min(m.late.Len(), lateBatchLength) {
			watched := m.late.Pop()
			watched.isLate = false
			watched.notifyWatches(now)
		}
	}
	if m.late.Len() == 0 {
		return monotonic.Never
	}
	return m.lateTimer.Deadline()
}

func (m *Table) notifyPostponed(now monotonic.Time) monotonic.Time {
	if len(m.postponed) > 0 && now < m.postponedUntil {
		return m.postponedUntil
	}
	postponed, deadline := m.postponed, monotonic.Never
	m.postponed, m.postponedUntil = nil, now.Add(ProgressInterval)
	for _, watched := range postponed {
		if watched.isPostponed && now < watched.notifiedAt {
			m.postponed, deadline = append(m.postponed, watched), m.postponedUntil
		} else if watched.isPostponed {
			watched.notifyWatches(now)
		}
	}
	return deadline
}

// hasLateProgress reports whether the change is the progress of an old ordinary message, and changes no outcome.
func (w *watchedMessage) hasLateProgress(now monotonic.Time) bool {
	e := w.entry
	return now.Sub(w.firstChangedAt) >= LateProgressAge && e.Header.Priority != message.Safety && !e.IsPurged() && summarizeOutcomes(e) == w.outcomes
}

// isUrgent is false only for the progress of an ordinary message that was reported recently.
func (w *watchedMessage) isUrgent(now monotonic.Time) bool {
	e := w.entry
	return e.Header.Priority == message.Safety || e.IsPurged() || now.Sub(w.notifiedAt) >= ProgressInterval ||
		summarizeOutcomes(e) != w.outcomes || hasFewPendingTargets(e)
}

func hasFewPendingTargets(e *messages.Entry) bool {
	pendingCount, targetCount := 0, 0
	for _, d := range e.AllDeliveries {
		pendingCount, targetCount = pendingCount+d.Receipts.GetPending().Len(), targetCount+d.Record.Targets.Len()
	}
	return pendingCount > 0 && pendingCount <= (targetCount+lastTargetsDivisor-1)/lastTargetsDivisor
}
