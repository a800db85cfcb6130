// Package backlog bounds the work that a ledger has accepted and its devices have not confirmed.
//
// It limits an amount and not a rate. A late stage of a site works in larger batches, so a lower rate would shrink
// the batches and remove no load. Each confirmation makes room at once, so a stall leaves no limit behind.
// journal/decisions/admission-window.md has the measurements.
package backlog

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// The sizes are in messages to every member of a site, and in datagrams to targets for a small site.
const (
	// initialBroadcastCount may be unconfirmed before anything is known about the site's capacity.
	initialBroadcastCount, minInitialCost = 80, 6000
	// minBroadcastRate per second is admitted whatever the backlog, except during a suspension. The usual traffic of a site equals 11.
	minBroadcastRate, minTargetRate = 19, 12_000
)

const (
	// A late closure multiplies the limit by closureDecrease, once in a round.
	closureDecrease = 0.7
	// After each other round the limit grows by closureGrowth, or by overloadedClosureGrowth while the site is overloaded.
	closureGrowth, overloadedClosureGrowth = 1.1, 1.02
	// While closures are timely, the limit stays within slowStartFactor times the backlog, or a slowStartDivisor of the
	// initial one. It then grows by slowStartGrowth, so closures can report an overload before a whole window has started.
	slowStartFactor, slowStartDivisor, slowStartGrowth = 2, 4, 1.2
)

// Window admits work while the backlog is below what the site has confirmed in the last MaxDelay.
// By Little's law, the backlog of an overloaded site then takes MaxDelay, whatever the site's capacity.
type Window struct {
	initialCost int
	// cost is the size of the backlog.
	cost int
	// confirmedCosts is a ring with the confirmed cost of each recent round, and confirmedCost its sum.
	confirmedCosts [MaxDelay / RoundDuration]int
	confirmedCost  int
	// round counts the RoundDurations since time 0.
	round int64
	// closureLimit is infinite until there is a closure. isSlowStart means that a timely one has set it.
	closureLimit                float64
	hasLateClosure, isSlowStart bool

	// minRate is in targets per second. Its token bucket is empty at emptyAt, and holds maxMinRateBurst.
	minRate int
	emptyAt monotonic.Time

	suspendedUntil monotonic.Time
	// waitingSince is the start of the present period in which work waits without interruption, or 0.
	waitingSince    monotonic.Time
	overloadedUntil monotonic.Time
}

// NewWindow returns an empty window for a fleet whose largest site has memberCount members.
func NewWindow(now monotonic.Time, memberCount int) Window {
	return Window{
		initialCost: max(initialBroadcastCount*memberCount, minInitialCost), minRate: max(minBroadcastRate*memberCount, minTargetRate),
		round: getRound(now), closureLimit: math.Inf(1), emptyAt: now.Add(-maxMinRateBurst),
	}
}

func getRound(now monotonic.Time) int64 { return int64(now) / int64(RoundDuration) }

// advanceRounds forgets old confirmations, and raises closureLimit.
func (w *Window) advanceRounds(now monotonic.Time) {
	growth, round := closureGrowth, getRound(now)
	if w.IsOverloaded(now) {
		growth = overloadedClosureGrowth
	} else if w.isSlowStart {
		growth = slowStartGrowth
	}
	if round <= w.round {
		return
	}
	w.closureLimit, w.hasLateClosure = w.closureLimit*math.Pow(growth, float64(round-w.round)), false
	for w.round = max(w.round, round-int64(len(w.confirmedCosts))); w.round < round; {
		w.round++
		oldest := w.getConfirmedCost()
		w.confirmedCost, *oldest = w.confirmedCost-*oldest, 0
	}
}

func (w *Window) getConfirmedCost() *int {
	return &w.confirmedCosts[w.round%int64(len(w.confirmedCosts))]
}

// GetLimit returns the cost below which the backlog admits more work.
func (w *Window) GetLimit(now monotonic.Time) int {
	w.advanceRounds(now)
	limit := w.confirmedCost
	if !w.IsOverloaded(now) {
		limit = max(limit, w.initialCost)
	}
	return int(min(float64(limit), w.closureLimit))
}

// GetStartTime returns when more work may start, unless a confirmation makes room earlier.
func (w *Window) GetStartTime(now monotonic.Time) monotonic.Time {
	startAt := max(now, w.suspendedUntil)
	if w.cost >= w.GetLimit(now) {
		startAt = max(startAt, w.emptyAt)
	}
	return startAt
}

// ChargeMinRate counts a started publish toward the minimum rate. Work beyond that rate builds no debt.
func (w *Window) ChargeMinRate(now monotonic.Time, targetCount int) {
	if w.emptyAt <= now {
		w.emptyAt = max(w.emptyAt, now.Add(-maxMinRateBurst)).Add(time.Duration(targetCount) * time.Second / time.Duration(w.minRate))
	}
}

// Cost returns the size of the backlog.
func (w *Window) Cost() int { return w.cost }

// AddWork adds cost to the backlog.
func (w *Window) AddWork(cost int) { w.cost += cost }

// RemoveWork removes cost from the backlog.
func (w *Window) RemoveWork(cost int) { w.cost -= cost }

// RecordConfirmation counts cost that the site has delivered.
func (w *Window) RecordConfirmation(now monotonic.Time, cost int) {
	w.advanceRounds(now)
	*w.getConfirmedCost() += cost
	w.confirmedCost += cost
}

// ReportLateClosure shrinks the backlog. Closures overtake it in every queue of a node, but share processors, disks and the radio with it.
func (w *Window) ReportLateClosure(now monotonic.Time) {
	if w.advanceRounds(now); !w.hasLateClosure {
		minLimit := float64(w.minRate) * maxMinRateBurst.Seconds()
		w.closureLimit, w.hasLateClosure = max(closureDecrease*min(w.closureLimit, float64(w.cost)), minLimit), true
		w.isSlowStart = false
	}
}

// ReportTimelyClosure takes back the part of the limit that the backlog does not use, and that no closure has therefore tested.
func (w *Window) ReportTimelyClosure(now monotonic.Time) {
	w.advanceRounds(now)
	if testedLimit := float64(max(slowStartFactor*w.cost, w.initialCost/slowStartDivisor)); testedLimit < w.closureLimit {
		w.closureLimit, w.isSlowStart = testedLimit, true
	}
}

// Suspend admits no work until the given time. It empties the token bucket, because a burst would cause the next suspension.
func (w *Window) Suspend(until monotonic.Time) {
	w.suspendedUntil, w.emptyAt = until, max(w.emptyAt, until)
}

// IsSuspended reports whether the time of the last Suspend is still ahead.
func (w *Window) IsSuspended(now monotonic.Time) bool { return now < w.suspendedUntil }

// IsRestricted reports whether a suspension or late closures allow no more work, whatever the site confirms.
func (w *Window) IsRestricted(now monotonic.Time) bool {
	w.advanceRounds(now)
	return w.IsSuspended(now) || float64(w.cost) >= w.closureLimit
}

// RecordWaiting is told, after each attempt to start work, whether some still waits.
func (w *Window) RecordWaiting(now monotonic.Time, isWaiting bool) {
	switch {
	case !isWaiting:
		w.waitingSince = 0
	case w.waitingSince == 0:
		w.waitingSince = now
	case now.Sub(w.waitingSince) >= maxStallDuration || w.IsOverloaded(now):
		w.overloadedUntil = now.Add(overloadMemory)
	}
}

// IsOverloaded reports whether work has waited for longer than a stall explains, and has kept waiting since. A further wait is then futile.
func (w *Window) IsOverloaded(now monotonic.Time) bool { return now < w.overloadedUntil }
