package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// tickDelay is how long a due change of ledger time waits for a command that would carry it anyway.
	tickDelay = 25 * time.Millisecond
	// idleTickInterval bounds the ledger time that a cold start loses while messages exist.
	idleTickInterval = 30 * time.Second
	// After a cold start, the interval is the uptime divided by idleTickDivisor, so that the losses of frequent ones stay small.
	idleTickDivisor     = 16
	minIdleTickInterval = time.Second
	// maxPurgeDelay bounds the batching of purges. At 150 messages a second to 60 sites, each occupies the core for about a millisecond.
	maxPurgeDelay = 250 * time.Millisecond
	// maxPurgedPeriod bounds the period of expiries that one command purges.
	maxPurgedPeriod = 2 * time.Second
)

func (s *stateCore) getIdleTickInterval() lowerTime {
	if s.History.InheritedNumber == 0 {
		return lowerTime(idleTickInterval)
	}
	return min(max((s.Stamp.Lower-s.History.ResumedAt)/idleTickDivisor, lowerTime(minIdleTickInterval)), lowerTime(idleTickInterval))
}

// proposeTick commits ledger time when retention has to start or end, history to be purged, inherited deadlines to change,
// or a late freeze to be proven.
func (r *Replica) proposeTick(now monotonic.Time) monotonic.Time {
	lead := r.leadership
	isUrgent := r.awaitsFirstCommand() || r.clock.isGapPending(&r.state.Stamp) || len(r.state.History.Freezes.Unproven) > 0
	if lead.isTickInFlight || r.state.countMessages() == 0 && r.state.zones.Unpublished == nil && !r.state.Phase.Hold.IsWaiting && !isUrgent {
		return monotonic.Never
	}
	history := lowerTime(r.state.getSettings().GetHistory())
	due, purgeBefore := r.state.Stamp.Lower+r.state.getIdleTickInterval(), lowerTime(0)
	if r.state.StartedThrough < r.state.LastNumber {
		due = r.state.Stamp.Lower + lowerTime(tickDelay)
	}
	if r.state.zones.Unpublished != nil {
		due = min(due, r.state.zones.NextBroadcastAt)
	}
	if hold := &r.state.Phase.Hold; hold.IsWaiting {
		due = min(due, hold.WaitEndsAt)
	}
	if expiresAt := r.state.getNextExpiry(); expiresAt != neverDue {
		due = min(due, expiresAt+lowerTime(tickDelay))
	}
	if startedAt := r.state.getOldestHistoryStart(); startedAt != neverDue {
		purgeAt := startedAt + history + min(history/8+1, lowerTime(maxPurgeDelay))
		due = min(due, purgeAt)
		if r.clock.getLower(now) >= purgeAt {
			// After the history was shortened, several commands share the work.
			purgeBefore = min(r.clock.getLower(now)-history, startedAt+lowerTime(maxPurgedPeriod))
		}
	}
	if deadline := r.clock.toLocal(due); now < deadline && !isUrgent {
		return deadline
	}
	lead.isTickInFlight = r.proposeCommand(now, &command{PurgeBefore: purgeBefore}, func(monotonic.Time, result) { lead.isTickInFlight = false }) == nil
	return monotonic.Never
}
