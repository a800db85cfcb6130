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
	// maxPurgeDelay bounds the batching of purges, each of which passes over the tables once.
	maxPurgeDelay = 10 * time.Second
)

// proposeTick commits ledger time when retention has to start or end, history to be purged, or inherited deadlines to change.
func (r *Replica) proposeTick(now monotonic.Time) monotonic.Time {
	lead := r.leadership
	isUrgent := r.awaitsFirstCommand()
	if lead.isTickInFlight || len(r.state.entries) == 0 && r.state.zones.Unpublished == nil && !isUrgent {
		return monotonic.Never
	}
	history := lowerTime(r.state.getSettings().GetHistory())
	due, purgeBefore := r.state.Stamp.Lower+lowerTime(idleTickInterval), lowerTime(0)
	if r.state.StartedThrough < r.state.LastNumber {
		due = r.state.Stamp.Lower + lowerTime(tickDelay)
	}
	if r.state.zones.Unpublished != nil {
		due = min(due, r.state.zones.NextBroadcastAt)
	}
	if len(r.state.expiries) > 0 {
		due = min(due, r.state.expiries[0].progress.expiresAt+lowerTime(tickDelay))
	}
	if len(r.state.expired) > 0 {
		purgeAt := r.state.expired[0].progress.expiresAt + history + min(history/8+1, lowerTime(maxPurgeDelay))
		if due = min(due, purgeAt); r.clock.getLower(now) >= purgeAt {
			purgeBefore = r.clock.getLower(now) - history
		}
	}
	if deadline := r.clock.toLocal(due); now < deadline && !isUrgent {
		return deadline
	}
	lead.isTickInFlight = r.proposeCommand(now, &command{PurgeBefore: purgeBefore}, func(monotonic.Time, result) { lead.isTickInFlight = false }) == nil
	return monotonic.Never
}
