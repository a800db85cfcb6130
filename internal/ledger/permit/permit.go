// Package permit decides when a robot no longer blocks a closed zone. A permit is the time for which a robot may move
// on one lease. Permit says in which periods and under which limits a member could get one, CommitLog says when those
// ended, and Judge applies the rules to one robot. The package reads no clock. journal/decisions/permits.md and
// ended-permits.md have the safety argument.
package permit

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
)

// maxPeriodCount bounds Permit.Periods. Beyond it the two oldest merge.
const maxPeriodCount = 8

// State is the state of a Permit.
type State uint8

const (
	// NeverIssued means that no start of the member has been allowed a lease, in this history or an earlier one.
	NeverIssued State = iota
	// Issued means that the site's feed allows a lease.
	Issued
	// Revoked means that it allows none.
	Revoked
)

// Limits bound the motion that one lease allows.
type Limits struct {
	MaxStaleness time.Duration `cbor:"1,keyasint,omitempty"`
	BrakingTime  time.Duration `cbor:"2,keyasint,omitempty"`
}

// MergeWith returns the longer of each limit.
func (l Limits) MergeWith(other Limits) Limits {
	return Limits{MaxStaleness: max(l.MaxStaleness, other.MaxStaleness), BrakingTime: max(l.BrakingTime, other.BrakingTime)}
}

// ComputeStopTime returns the time, on a voter's clock, from the age of a lease until the robot stands still.
func (l Limits) ComputeStopTime() time.Duration {
	return ledgertime.AddClockMargin(l.MaxStaleness + l.BrakingTime)
}

// Announcement is the commit since which a closure has existed in a form that a robot can read.
type Announcement struct {
	Mark Mark
	// CommittedAt is on this replica's clock.
	CommittedAt monotonic.Time
}

// Unannounced stands for a closure that no lease proves.
var Unannounced = Announcement{Mark: math.MaxUint64, CommittedAt: monotonic.Never}

// leasePeriod stands for the leases whose ages lie between the commits of IssuedAt and EndedAt.
type leasePeriod struct {
	_                 struct{} `cbor:",toarray"`
	IssuedAt, EndedAt Mark
	Limits            Limits
	// IsOfFormerStart means that another start has got the key since.
	IsOfFormerStart bool
}

// hasStopped depends only on replicated state.
func (p leasePeriod) hasStopped(log *CommitLog) bool {
	return log.GetMinAge(p.EndedAt) >= p.Limits.ComputeStopTime()
}

// Permit follows whether the site's feed allows one member a lease. It is an immutable value, and its zero value is NeverIssued.
//
// Invariant: each lease that can still allow motion belongs to one of Periods or, if State is Issued, has an age from
// after the commit of IssuedAt and obeys Limits. Relays enforce the ages, see package feed. The caller enforces the
// limits, by FindLongerLimitDelay.
type Permit struct {
	State State `cbor:"1,keyasint,omitempty"`
	// RevokedAt is the last revocation, or 0 if no lease precedes IssuedAt.
	RevokedAt Mark `cbor:"2,keyasint,omitempty"`
	// IssuedAt is the last change to Issued.
	IssuedAt Mark   `cbor:"3,keyasint,omitempty"`
	Limits   Limits `cbor:"7,keyasint,omitzero"`
	// Periods have ended with a revocation or a shorter limit, oldest first.
	Periods []leasePeriod `cbor:"8,keyasint,omitempty"`
	// LostLimits may have applied in a replaced history. The next AssumeLostLeases counts them.
	LostLimits Limits `cbor:"9,keyasint,omitzero"`
}

// Update returns the permit after a command that leaves the feed allowing a lease under limits, or none.
func (p Permit) Update(isAllowed bool, limits Limits, log *CommitLog) (next Permit, isChanged bool) {
	next = p
	switch merged := p.Limits.MergeWith(limits); {
	case p.State != Issued:
		if isAllowed {
			next.State, next.IssuedAt = Issued, log.TakeMark()
		}
	case !isAllowed:
		next.State, next.RevokedAt = Revoked, log.RecordCommit()
		next = next.addPeriod(leasePeriod{IssuedAt: p.IssuedAt, EndedAt: next.RevokedAt, Limits: p.Limits}, log)
	case merged != limits:
		// If the other limit has become longer, it applies to these leases too.
		next = next.addPeriod(leasePeriod{IssuedAt: p.IssuedAt, EndedAt: log.RecordCommit(), Limits: merged}, log)
	}
	if limits.BrakingTime > p.Limits.BrakingTime {
		// It describes the machine, which may be braking already.
		next = next.changePeriods(func(period *leasePeriod) {
			period.Limits.BrakingTime = max(period.Limits.BrakingTime, limits.BrakingTime)
		})
	}
	next.Limits = limits
	return next, next.State != p.State || limits != p.Limits
}

func (p Permit) addPeriod(added leasePeriod, log *CommitLog) Permit {
	periods := slices.Concat(p.DeleteStoppedPeriods(log).Periods, []leasePeriod{added})
	if len(periods) > maxPeriodCount {
		oldest, merged := periods[0], &periods[1]
		merged.IssuedAt, merged.Limits = min(oldest.IssuedAt, merged.IssuedAt), oldest.Limits.MergeWith(merged.Limits)
		merged.IsOfFormerStart, periods = oldest.IsOfFormerStart, periods[1:]
	}
	p.Periods = periods
	return p
}

func (p Permit) changePeriods(change func(*leasePeriod)) Permit {
	p.Periods = slices.Clone(p.Periods)
	for i := range p.Periods {
		change(&p.Periods[i])
	}
	return p
}

// DeleteStoppedPeriods returns the permit without the leases that allow no more motion. It must precede CommitLog.RestartWaits,
// or their limits count again.
func (p Permit) DeleteStoppedPeriods(log *CommitLog) Permit {
	p.Periods = slices.DeleteFunc(slices.Clone(p.Periods), func(period leasePeriod) bool { return period.hasStopped(log) })
	return p
}

// RecordNewHolder returns the permit after another start has got the key.
func (p Permit) RecordNewHolder() Permit {
	return p.changePeriods(func(period *leasePeriod) { period.IsOfFormerStart = true })
}

// AssumeLostLeases returns the permit after a loss of history, in which the member may have had a lease until lostAt.
func (p Permit) AssumeLostLeases(lostAt Mark, log *CommitLog) Permit {
	p = p.addPeriod(leasePeriod{EndedAt: lostAt, Limits: p.Limits.MergeWith(p.LostLimits)}, log)
	if p.RevokedAt, p.LostLimits = lostAt, (Limits{}); p.State == NeverIssued {
		p.State = Revoked
	}
	return p
}

// ComputeMotionEnd returns the latest time, on this replica's clock, at which a lease of any start that lacks closure
// can allow motion, braking included. Every excuse of a robot waits for it. It may be monotonic.Never.
func (p Permit) ComputeMotionEnd(closure Announcement, log *CommitLog) (end monotonic.Time) {
	if p.State == Issued && closure.Mark >= p.IssuedAt {
		if closure.CommittedAt == monotonic.Never {
			return monotonic.Never
		}
		end = closure.CommittedAt.Add(p.Limits.ComputeStopTime())
	}
	for _, period := range p.Periods {
		if closure.Mark >= period.IssuedAt {
			end = max(end, min(closure.CommittedAt, log.GetCommitTime(period.EndedAt)).Add(period.Limits.ComputeStopTime()))
		}
	}
	return end
}

// ComputeFormerMotionEnd is ComputeMotionEnd for every lease of the starts before the key's holder.
func (p Permit) ComputeFormerMotionEnd(log *CommitLog) (end monotonic.Time) {
	for _, period := range p.Periods {
		if period.IsOfFormerStart {
			end = max(end, log.GetCommitTime(period.EndedAt).Add(period.Limits.ComputeStopTime()))
		}
	}
	return end
}

// MayFormerStartMove is ComputeFormerMotionEnd for the command in progress. Every voter gets the same result.
func (p Permit) MayFormerStartMove(log *CommitLog) bool {
	return slices.ContainsFunc(p.Periods, func(period leasePeriod) bool { return period.IsOfFormerStart && !period.hasStopped(log) })
}

// FindLongerLimitDelay returns how long after the command in progress the member can at the earliest be sent a longer
// maxStaleness. A node applies that to the lease which it has, so it would revive a revoked one that is younger.
func (p Permit) FindLongerLimitDelay(maxStaleness time.Duration, log *CommitLog) (delay time.Duration, isFound bool) {
	if p.RevokedAt != 0 {
		delay = max(ledgertime.AddClockMargin(maxStaleness)-log.GetMinAge(p.RevokedAt), 0)
	}
	return delay, p.State == Issued
}

// ComputeFormerLimits returns the limits that a next history must count beside those of the member's class and guarantee.
func (p Permit) ComputeFormerLimits(log *CommitLog) Limits {
	limits := p.LostLimits
	for _, period := range p.Periods {
		if p.Limits.MergeWith(period.Limits) != p.Limits && !period.hasStopped(log) {
			limits = limits.MergeWith(period.Limits)
		}
	}
	return limits
}
