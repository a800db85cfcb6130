package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
)

// proposeTick commits ledger time when retention has to start or end, history to be purged, inherited deadlines to change,
// a late freeze to be proven, a commit to be dated, or the terms of a lease to change.
func (r *Replica) proposeTick(now monotonic.Time) monotonic.Time {
	lead := r.leadership
	isUrgent := r.awaitsFirstCommand() || r.clock.IsGapPending(&r.state.Stamp) || len(r.state.History.Freezes.Unproven) > 0
	needsDate := r.state.Commits.HasUndated()
	isUrgent = isUrgent || r.state.HasInheritedPayload(r.clock.GetClockID()) || needsDate && lead.locks.hasWaitingStart
	termsAt := r.computeNextTermsTime(now)
	isIdle := r.state.CountMessages() == 0 && r.state.Zones.Unpublished == nil && !r.state.Phase.Hold.IsWaiting && termsAt == ledgertime.NeverDue
	if lead.isTickInFlight || isIdle && !needsDate && !isUrgent {
		return monotonic.Never
	}
	history := ledgertime.Lower(r.state.GetSettings().GetHistory())
	due, purgeBefore := r.state.Stamp.Lower+r.state.GetIdleTickInterval(), ledgertime.Lower(0)
	if r.state.StartedThrough < r.state.LastNumber || needsDate {
		due = r.state.Stamp.Lower + ledgertime.Lower(core.TickDelay)
	}
	due = min(due, termsAt)
	if r.state.Zones.Unpublished != nil {
		due = min(due, r.state.Zones.GetNextPublicationTime())
	}
	if hold := &r.state.Phase.Hold; hold.IsWaiting {
		due = min(due, hold.WaitEndsAt)
	}
	if expiresAt := r.state.GetNextExpiry(); expiresAt != ledgertime.NeverDue {
		due = min(due, expiresAt+ledgertime.Lower(core.TickDelay))
	}
	if startedAt := r.state.GetOldestHistoryStart(); startedAt != ledgertime.NeverDue {
		purgeAt := startedAt + history + min(history/8+1, ledgertime.Lower(maxPurgeDelay))
		due = min(due, purgeAt)
		if r.clock.GetLower(now) >= purgeAt {
			// After the history was shortened, several commands share the work.
			purgeBefore = min(r.clock.GetLower(now)-history, startedAt+ledgertime.Lower(maxPurgedPeriod))
		}
	}
	if deadline := r.clock.ToLocal(due); now < deadline && !isUrgent {
		return deadline
	}
	lead.isTickInFlight = r.proposeCommand(now, &fsm.Command{PurgeBefore: purgeBefore}, func(monotonic.Time, fsm.Result) { lead.isTickInFlight = false }) == nil
	return monotonic.Never
}
