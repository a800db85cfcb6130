package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

// progressInterval is the longest that watches wait for a change that decides nothing, unless the message has the priority safety.
const progressInterval = 50 * time.Millisecond

// notifyChanged reports the changes that are due, and returns when the others will be.
func (m *messageWatches) notifyChanged(now monotonic.Time) monotonic.Time {
	deadline := m.senders.notifyChanged(now)
	changed := m.changed
	m.changed = nil
	for _, watched := range changed {
		watched.isChanged = false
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
	m.postponed = nil
	for _, watched := range postponed {
		if watched.isPostponed {
			watched.notifyWatches(now)
		}
	}
	return deadline
}

// isUrgent is false only for the progress of an ordinary message that was reported recently.
func (w *watchedMessage) isUrgent(now monotonic.Time) bool {
	e := w.entry
	return e.header.Priority == message.Safety || e.isPurged() || w.notifiedAt == 0 || now.Sub(w.notifiedAt) >= progressInterval || summarizeOutcomes(e) != w.outcomes
}
