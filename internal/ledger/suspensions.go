package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The leader suspends the lease of a silent robot, so that later closures need not wait for it. Safety rests on the
// commit alone: a wrong suspension stops a robot until a relay next reports it, and a missing one costs a wait.

// getHeardAt returns when a relay last told this leader of a member, by either kind of report, or 0.
func (r *Replica) getHeardAt(index memberset.Index) monotonic.Time {
	return max(r.leadership.locks.editKey(index).heardAt, r.presence.getMember(index).seenAt)
}

// isHeard reports whether a robot still uses the relays of this ledger. A leader that has taken over without a gap
// relies on the suspensions of its predecessor until the reports can have arrived.
func (r *Replica) isHeard(now monotonic.Time, robot memberset.Index) bool {
	if r.leadership == nil {
		return false
	}
	if heardAt := r.getHeardAt(robot); heardAt != 0 && now.Sub(heardAt) < protocol.SilenceTimeout {
		return true
	}
	return !r.clock.FollowsGap && now.Sub(r.leadership.startedAt) < protocol.SilenceTimeout
}

// proposeSuspensions returns when the next one can be due.
func (r *Replica) proposeSuspensions(now monotonic.Time) monotonic.Time {
	monitor := &r.leadership.locks
	if now < monitor.nextSuspensionAt {
		return monitor.nextSuspensionAt
	}
	var silent memberset.Set
	// No timeout is shorter, so a robot that gets its key later is not due before the next scan.
	nextAt, listenedSince := now.Add(protocol.SilenceTimeout), r.getUptimeStart(now)
	for index := range r.state.SelectRobots().Intersection(r.state.Own.Index.Live()).All() {
		member := &r.state.Members.States[index]
		if member.IsSuspended || member.Lock.GetHolder() == 0 {
			continue
		}
		registeredAt := now.Add(time.Duration(member.RegisteredAt - r.clock.GetUpper(now)))
		if dueAt := max(r.getHeardAt(index), listenedSince, registeredAt).Add(r.state.ComputeSuspensionTimeout(index)); now < dueAt {
			nextAt = min(nextAt, dueAt)
		} else {
			silent.Add(index)
		}
	}
	if !silent.IsEmpty() {
		// The next scan repeats a proposal that fails.
		_, nextAt = r.proposeCommand(now, &fsm.Command{Locks: &fsm.LockChanges{Silent: silent}}, nil), now
	}
	monitor.nextSuspensionAt = max(nextAt, now.Add(suspensionScanInterval))
	return monitor.nextSuspensionAt
}

// computeNextTermsTime returns when time alone next changes the terms or the limits of a lease, which takes a command, or NeverDue.
func (r *Replica) computeNextTermsTime(now monotonic.Time) ledgertime.Lower {
	if !r.state.HasEpoch() {
		return ledgertime.NeverDue
	}
	dueAt := r.state.Zones.GetNextTermsTime()
	if deadline, isFound := r.state.FindImmobilizationEnd(); isFound {
		return min(dueAt, r.clock.GetLower(now)+ledgertime.Lower(deadline-r.clock.GetUpper(now)))
	}
	return dueAt
}
