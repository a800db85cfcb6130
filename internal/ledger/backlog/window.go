// Package backlog bounds the work that a ledger has accepted and its devices have not confirmed.
//
// It limits an amount and not a rate. A late stage of a site works in larger batches, so a lower rate would shrink
// the batches and remove no load. Each confirmation makes room at once.
// journal/decisions/admission-window.md and admission-by-queueing-delay.md have the measurements.
package backlog

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// The sizes are in messages to every member of a site, and in datagrams to targets for a small site.
const (
	// initialBroadcastCount may be unconfirmed before the site has confirmed anything.
	initialBroadcastCount, minInitialCost = 80, 6000
	// untestedBroadcastCount may start at once at an idle site.
	untestedBroadcastCount, minUntestedCost = 20, 600
	// usualBroadcastCount holds the usual traffic of a site, which equals 21 broadcasts a second.
	usualBroadcastCount = 12
	// minBroadcastRate per second is admitted while any targets are timely, since a fault of most of them must not delay the others.
	minBroadcastRate, minTargetRate = 19, 12_000
)

const (
	// A round without a queueing delay multiplies the limit by 1+gain, one at the target delay by 1, and none by less than minFactor.
	gain, minFactor = 0.25, 0.8
	// maxOverloadedFactor bounds the growth above the usual load in an overload with late closures. Relays then hold messages for up to a second before they cause a delay.
	maxOverloadedFactor = 1.04
	// minDelayLimit lets publishes to single devices share a commit.
	minDelayLimit = 32
	// The limit grows only to headroomFactor times the backlog, since no measured delay says anything about more.
	// Above that, each round multiplies it by idleFactor, so periodic bursts do not each start slowly.
	headroomFactor, idleFactor = 2, 0.98
)

// Window admits work while the backlog is below two limits. One is what the site has confirmed in the last MaxDelay: by Little's law,
// the backlog of an overloaded site then takes MaxDelay, whatever its capacity. The other keeps the site's queueing delay at its target.
// The first yields to a minimum rate, and the second only to a nearly empty backlog.
type Window struct {
	memberCount int
	// cost is the size of the backlog, and peakCost its maximum in this round.
	cost, peakCost int
	// confirmedCosts is a ring with the confirmed cost of each recent round, and confirmedCost its sum.
	confirmedCosts [MaxDelay / RoundDuration]int
	confirmedCost  int
	// round counts the RoundDurations since time 0.
	round int64
	// delayLimit follows delay, which is the last report.
	delayLimit float64
	delay      time.Duration
	// lateUntil is overloadMemory after the last report above TargetDelay.
	lateUntil monotonic.Time

	// The token bucket of the minimum rate is empty at emptyAt, and holds maxMinRateBurst.
	emptyAt monotonic.Time
	// isEveryTargetLate withdraws that rate.
	isEveryTargetLate bool

	// waitingSince is the start of the present period in which work waits without interruption, or 0.
	waitingSince    monotonic.Time
	overloadedUntil monotonic.Time
}

// NewWindow returns an empty window for a fleet whose largest site has memberCount members.
func NewWindow(now monotonic.Time, memberCount int) Window {
	w := Window{memberCount: max(memberCount, 1), round: getRound(now), emptyAt: now.Add(-maxMinRateBurst)}
	w.delayLimit = w.getUntestedCost()
	return w
}

func (w *Window) getUntestedCost() float64 {
	return float64(max(untestedBroadcastCount*w.memberCount, minUntestedCost))
}

func getRound(now monotonic.Time) int64 { return int64(now) / int64(RoundDuration) }

// advanceRounds forgets old confirmations, and adapts delayLimit.
func (w *Window) advanceRounds(now monotonic.Time) {
	round := getRound(now)
	for w.round = max(w.round, round-int64(len(w.confirmedCosts))); w.round < round; {
		w.round++
		oldest := w.getConfirmedCost()
		w.confirmedCost, *oldest = w.confirmedCost-*oldest, 0
		usualCost := float64(usualBroadcastCount * w.memberCount)
		limit := w.computeDelayLimit(TargetDelay, usualCost)
		if w.IsOverloaded(now) && now < w.lateUntil {
			limit = min(limit, maxOverloadedFactor*w.delayLimit)
		}
		w.delayLimit = max(limit, min(w.computeDelayLimit(maxTargetDelay, usualCost), usualCost), minDelayLimit)
		w.peakCost = w.cost
	}
}

// computeDelayLimit changes delayLimit in proportion to the distance of delay from target.
func (w *Window) computeDelayLimit(target time.Duration, usualCost float64) float64 {
	factor := max(1+gain*float64(target-w.delay)/float64(target), minFactor)
	if factor < 1 {
		return factor * min(w.delayLimit, max(float64(w.cost), usualCost))
	}
	return min(factor*max(w.delayLimit, float64(w.memberCount)), max(float64(headroomFactor*w.peakCost), idleFactor*w.delayLimit, w.getUntestedCost()))
}

func (w *Window) getConfirmedCost() *int {
	return &w.confirmedCosts[w.round%int64(len(w.confirmedCosts))]
}

// GetCapacityLimit returns the limit that follows the confirmations.
func (w *Window) GetCapacityLimit(now monotonic.Time) int {
	if w.advanceRounds(now); w.IsOverloaded(now) {
		return w.confirmedCost
	}
	return max(w.confirmedCost, initialBroadcastCount*w.memberCount, minInitialCost)
}

// HasRoom reports whether more work may start.
func (w *Window) HasRoom(now monotonic.Time) bool {
	return (w.cost < w.GetCapacityLimit(now) || w.emptyAt <= now && !w.isEveryTargetLate) && !w.IsRestricted(now)
}

// ChargeMinRate counts a started publish toward the minimum rate. Work beyond that rate builds no debt.
func (w *Window) ChargeMinRate(now monotonic.Time, targetCount int) {
	if w.emptyAt <= now {
		minRate := max(minBroadcastRate*w.memberCount, minTargetRate)
		w.emptyAt = max(w.emptyAt, now.Add(-maxMinRateBurst)).Add(time.Duration(targetCount) * time.Second / time.Duration(minRate))
	}
}

// SetEveryTargetLate is told whether even the fastest targets need over MaxDelay. The minimum rate would then serve nobody, and exceeds the site's capacity.
func (w *Window) SetEveryTargetLate(isLate bool) { w.isEveryTargetLate = isLate }

// Cost returns the size of the backlog.
func (w *Window) Cost() int { return w.cost }

// AddWork adds cost to the backlog.
func (w *Window) AddWork(cost int) { w.cost, w.peakCost = w.cost+cost, max(w.peakCost, w.cost+cost) }

// RemoveWork removes cost from the backlog.
func (w *Window) RemoveWork(cost int) { w.cost -= cost }

// RecordConfirmation counts cost that the site has delivered.
func (w *Window) RecordConfirmation(now monotonic.Time, cost int) {
	w.advanceRounds(now)
	*w.getConfirmedCost() += cost
	w.confirmedCost += cost
}

// ReportDelay gives the time for which closures now queue, or 0 if that is unknown. They overtake the backlog in every queue of a node, but share processors, disks and the radio with it.
func (w *Window) ReportDelay(now monotonic.Time, delay time.Duration) {
	w.advanceRounds(now)
	if w.delay = delay; delay > TargetDelay {
		w.lateUntil = now.Add(overloadMemory)
	}
}

// IsRestricted reports whether the queueing delay allows no more work, whatever the site confirms.
func (w *Window) IsRestricted(now monotonic.Time) bool {
	w.advanceRounds(now)
	return float64(w.cost) >= w.delayLimit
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
