package monotonic

import "time"

// PeriodicTimer spaces a recurring task. The zero value is due.
type PeriodicTimer struct{ dueAt Time }

// IsDue reports whether the timer has elapsed, and restarts it if so.
func (t *PeriodicTimer) IsDue(now Time, interval time.Duration) bool {
	if now < t.dueAt {
		return false
	}
	t.dueAt = now.Add(interval)
	return true
}

// Deadline returns when the timer is next due.
func (t *PeriodicTimer) Deadline() Time { return t.dueAt }

// HoldTimer measures for how long a condition has been true without interruption.
type HoldTimer struct{ since Time }

// Update records the condition and reports whether it has held for duration.
func (h *HoldTimer) Update(now Time, condition bool, duration time.Duration) bool {
	if !condition {
		h.since = 0
		return false
	}
	if h.since == 0 {
		h.since = now
	}
	return now.Sub(h.since) >= duration
}
